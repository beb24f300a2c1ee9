//! The process's interface to its supervisor: signals, and the notifications of systemd.

use crate::{ServerHandle, logging::LogOutput};
use rustix::process::Signal;
use sd_notify::NotifyState;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);
/// With less free space, a restarted server would fail its start or halt again within a minute.
const MIN_RESTART_FREE_BYTES: u64 = 256 << 20;
const TEST_WRITE_BYTES: usize = 64 << 10;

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
///
/// After a storage error it does so until `data_directory` is writable. A restart before that would
/// fail, and end the reads that the halted server serves.
pub(crate) async fn notify_systemd(handle: ServerHandle, data_directory: PathBuf) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let send_state = async |state: NotifyState<'static>| {
        if let Ok(Err(error)) = tokio::task::spawn_blocking(|| sd_notify::notify(&[state])).await {
            tracing::debug!(%error, "cannot write to NOTIFY_SOCKET");
        }
    };
    send_state(NotifyState::Ready).await;
    let is_disk_failing = async || {
        let directory = data_directory.clone();
        let result = tokio::task::spawn_blocking(move || check_writability(&directory)).await;
        matches!(result, Ok(Err(_)))
    };
    loop {
        if !handle.needs_restart() || handle.0.health.has_storage_error() && is_disk_failing().await
        {
            send_state(NotifyState::Watchdog).await;
        }
        tokio::time::sleep(WATCHDOG_INTERVAL).await;
    }
}

/// Checks the free space of `directory`, and makes an unnamed file in it durable.
fn check_writability(directory: &Path) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(directory)?;
    if statistics.f_bavail * statistics.f_frsize < MIN_RESTART_FREE_BYTES {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&vec![0; TEST_WRITE_BYTES])?;
    file.sync_data()
}
