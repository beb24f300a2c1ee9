//! The process's interface to its supervisor: signals, and the notifications of systemd.

use crate::{ServerHandle, logging::LogOutput};
use rustix::process::Signal;
use sd_notify::NotifyState;
use std::io::{self, IsTerminal};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);

/// Installs the signal handlers. The returned future completes when the server should stop.
pub(crate) fn handle_signals(log_output: &LogOutput) -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let mut user_defined = signal(SignalKind::user_defined1())?;
    // With a handler, which stays installed, a file size limit fails the write like a full disk.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let has_terminal = io::stderr().is_terminal();
    Ok(async move {
        loop {
            tokio::select! {
                _ = terminate.recv() => return,
                _ = interrupt.recv() => return,
                _ = hangup.recv() => if has_terminal { return },
                _ = user_defined.recv() => {}
            }
            log_output.reopen_file();
            tracing::info!("received the signal to reopen the log file");
        }
    })
}

/// Tells systemd that the API listens, and then resets its watchdog timer as long as the server
/// needs no restart. Returns at once under another supervisor.
pub(crate) async fn notify_systemd(handle: ServerHandle) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let send_state = async |state: NotifyState<'static>| {
        if let Ok(Err(error)) = tokio::task::spawn_blocking(|| sd_notify::notify(&[state])).await {
            tracing::debug!(%error, "cannot write to NOTIFY_SOCKET");
        }
    };
    send_state(NotifyState::Ready).await;
    loop {
        if !handle.needs_restart() {
            send_state(NotifyState::Watchdog).await;
        }
        tokio::time::sleep(WATCHDOG_INTERVAL).await;
    }
}
