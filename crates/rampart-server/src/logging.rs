//! Structured logs on standard error. One thread writes them, so a blocked reader blocks no other.

use crate::health::StallDetector;
use crate::{Config, LogFormat, LogLevel};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{fs, path::PathBuf, time::Duration};
use tracing::Level;

/// Further lines are dropped and counted.
const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Command {
    Write(Vec<u8>),
    Reopen,
    /// Signals that all earlier commands are done.
    Flush(mpsc::Sender<()>),
}

/// The queue of the thread that writes to standard error.
#[derive(Clone)]
pub(crate) struct LogOutput {
    commands: mpsc::SyncSender<Command>,
    dropped_line_count: Arc<AtomicU64>,
    pub stall_detector: Arc<StallDetector>,
}

impl LogOutput {
    /// Starts the thread. Installs the global subscriber, unless an embedding program has one.
    pub fn start(config: &Config) -> io::Result<Self> {
        let (commands, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let output =
            Self { commands, dropped_line_count: Arc::default(), stall_detector: Arc::default() };
        let writer = output.clone();
        std::thread::Builder::new()
            .name("log-output".into())
            .spawn(move || writer.run_commands(receiver))?;
        output.clone().install_subscriber(config);
        Ok(output)
    }

    /// If standard error was a regular file at the start, opens that file's path again.
    pub fn reopen_file(&self) {
        let _ = self.commands.try_send(Command::Reopen);
    }

    /// Waits up to [`FLUSH_TIMEOUT`] for the queued lines to be written.
    pub fn flush_queue(&self) {
        let (sender, receiver) = mpsc::channel();
        if self.commands.try_send(Command::Flush(sender)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }

    fn install_subscriber(self, config: &Config) {
        let level = match config.log_level.unwrap_or_default() {
            LogLevel::Error => Level::ERROR,
            LogLevel::Warn => Level::WARN,
            LogLevel::Info => Level::INFO,
            LogLevel::Debug => Level::DEBUG,
            LogLevel::Trace => Level::TRACE,
        };
        let builder = tracing_subscriber::fmt()
            .with_writer(move || self.clone())
            .with_max_level(level)
            .with_ansi(stderr().is_terminal());
        let _ = match config.log_format.unwrap_or_default() {
            LogFormat::Text => builder.with_target(false).try_init(),
            LogFormat::Json => builder.json().flatten_event(true).try_init(),
        };
    }

    fn run_commands(&self, commands: mpsc::Receiver<Command>) {
        let file_path = fs::read_link("/proc/self/fd/2").ok().filter(|path| path.is_file());
        let mut is_writable = true;
        while let Ok(command) = commands.try_recv().or_else(|_| {
            // The queue is empty, so it has room for the report.
            if is_writable {
                self.report_dropped_lines();
            }
            commands.recv()
        }) {
            match command {
                Command::Write(line) => {
                    let write_line = || stderr().write_all(&line).is_ok();
                    is_writable = self.stall_detector.watch_operation(write_line);
                    self.dropped_line_count.fetch_add(u64::from(!is_writable), Relaxed);
                }
                Command::Reopen => {
                    if let Err(error) = file_path.iter().try_for_each(redirect_standard_error) {
                        tracing::warn!(%error, "cannot reopen the log file");
                    }
                }
                Command::Flush(sender) => drop(sender.send(())),
            }
        }
    }

    fn report_dropped_lines(&self) {
        if let line_count @ 1.. = self.dropped_line_count.swap(0, Relaxed) {
            tracing::warn!(line_count, "dropped log lines that standard error did not accept");
        }
    }
}

/// The subscriber writes each line with one call.
impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.commands.try_send(Command::Write(line.to_vec())).is_err() {
            self.dropped_line_count.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn redirect_standard_error(path: &PathBuf) -> io::Result<()> {
    Ok(rustix::stdio::dup2_stderr(fs::File::options().create(true).append(true).open(path)?)?)
}
