//! The signals that ask a command to clean up and exit.

use anyhow::{Context, Result};
use std::{future::poll_fn, task::Poll};
use tokio::signal::unix::{Signal, SignalKind, signal};

const KINDS: [SignalKind; 3] =
    [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];

/// Receives `SIGINT`, `SIGTERM` and `SIGHUP`, which no longer end the process once this exists.
pub struct ShutdownSignals(Vec<Signal>);

impl ShutdownSignals {
    /// Installs the handlers, except for a `SIGHUP` that is ignored, as under `nohup`. Must be
    /// called within a Tokio runtime.
    pub fn install() -> Result<Self> {
        Self::install_kinds(
            KINDS.into_iter().filter(|kind| *kind != SignalKind::hangup() || !is_ignored(*kind)),
        )
    }

    /// Like [`Self::install`], but every signal that is ignored stays ignored.
    pub fn install_unless_ignored() -> Result<Self> {
        Self::install_kinds(KINDS.into_iter().filter(|kind| !is_ignored(*kind)))
    }

    fn install_kinds(kinds: impl IntoIterator<Item = SignalKind>) -> Result<Self> {
        let signals = kinds.into_iter().map(signal).collect::<Result<_, _>>();
        Ok(Self(signals.context("cannot install a signal handler")?))
    }

    /// Runs `future` to completion, or returns `None` as soon as a signal arrives.
    pub async fn run_until_signal<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        let any_signal = poll_fn(|context| {
            let is_received = self.0.iter_mut().any(|signal| signal.poll_recv(context).is_ready());
            if is_received { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::select! {
            // Ctrl-C also reaches child processes, whose exits must not be reported as failures.
            biased;
            () = any_signal => None,
            output = future => Some(output),
        }
    }
}

/// Exits with status 1 after `timeout_seconds`. It uses `SIGALRM`, and so needs no new thread.
#[allow(unsafe_code)]
pub fn schedule_exit(timeout_seconds: u32) {
    extern "C" fn exit_process(_signal: libc::c_int) {
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(1) }
    }
    // SAFETY: the handler calls only `_exit`, which is async-signal-safe.
    unsafe {
        libc::signal(libc::SIGALRM, exit_process as *const () as libc::sighandler_t);
        libc::alarm(timeout_seconds);
    }
}

#[allow(unsafe_code)]
fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only writes `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
