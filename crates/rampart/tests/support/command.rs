//! Runs the `rampart` binary as a user does.

use super::{PROGRAM, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
};
use tempfile::NamedTempFile;

/// What a finished command printed, and its exit code.
#[derive(Debug)]
pub struct CommandResult {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandResult {
    /// Asserts `exit_code`, and returns the one JSON object on stdout.
    #[track_caller]
    pub fn expect_json(&self, exit_code: i32) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        let value: Value = serde_json::from_str(&self.stdout).expect(&self.stdout);
        assert!(value.is_object(), "{self:?}");
        value
    }

    /// Asserts exit code 0, and returns stdout.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    /// Asserts `exit_code`, and that stderr names `cause`.
    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, cause: &str) {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        assert!(self.stderr.contains(cause), "expected {cause:?} in {self:?}");
    }
}

/// A running command. Dropping it terminates the process.
pub struct RunningCommand {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl RunningCommand {
    /// Starts `rampart` in `directory`, which is also its `TMPDIR`. Spaces separate `arguments`.
    #[allow(unsafe_code)]
    pub fn start(directory: &Path, arguments: &str) -> Self {
        let (stdout, stderr) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
        let mut command = Command::new(PROGRAM);
        // A background job of a shell inherits these as ignored, which `submit` respects.
        let reset_signals = || {
            for signal in [libc::SIGINT, libc::SIGHUP] {
                // SAFETY: the default action runs no code of this process.
                unsafe { libc::signal(signal, libc::SIG_DFL) };
            }
            Ok(())
        };
        // SAFETY: `signal` is async-signal-safe.
        let child =
            unsafe { std::os::unix::process::CommandExt::pre_exec(&mut command, reset_signals) }
                .args(arguments.split(' '))
                .current_dir(directory)
                .env("TMPDIR", directory)
                .stdin(Stdio::null())
                .stdout(stdout.reopen().unwrap())
                .stderr(stderr.reopen().unwrap())
                .spawn()
                .unwrap();
        Self { child, stdout, stderr }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Waits until stdout contains `text`. Panics if the command exits without printing it.
    pub fn wait_for_output(&mut self, text: &str) {
        wait_until(&format!("the command prints {text:?}"), || {
            let has_exited = self.child.try_wait().unwrap().is_some();
            let has_printed = fs::read_to_string(&self.stdout).unwrap().contains(text);
            assert!(has_printed || !has_exited, "{:?}", self.wait_for_result());
            has_printed
        });
    }

    /// Signals the command's process alone, unless it has exited.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.child.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.child), signal).unwrap();
        }
    }

    pub fn wait_for_result(&mut self) -> CommandResult {
        wait_until("the command exits", || self.child.try_wait().unwrap().is_some());
        CommandResult {
            exit_code: self.child.wait().unwrap().code(),
            stdout: fs::read_to_string(&self.stdout).unwrap(),
            stderr: fs::read_to_string(&self.stderr).unwrap(),
        }
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.send_signal(Signal::TERM);
        // A test can fail while the process is paused.
        self.send_signal(Signal::CONT);
        self.child.wait().unwrap();
    }
}

/// Runs `rampart` in `directory` until it exits. Spaces separate `arguments`.
pub fn run_rampart(directory: &Path, arguments: &str) -> CommandResult {
    RunningCommand::start(directory, arguments).wait_for_result()
}
