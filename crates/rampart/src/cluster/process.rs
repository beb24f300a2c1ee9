//! Starts, finds and stops server processes.
//!
//! A server's standard input is its locked PID file, so the kernel holds the lock exactly as long
//! as that process lives. A PID is signalled only while its file is locked, and therefore never
//! after the system has given it to another process.

use anyhow::{Context, Result, bail, ensure};
use rampart_storage::atomic_file::create_no_follow_options;
use rustix::{
    io::{Errno, retry_on_intr},
    process::{Pid, WaitId, WaitIdOptions, kill_process, waitid},
};
use std::{
    fs::{self, File, TryLockError},
    io::{ErrorKind, Read, Seek, SeekFrom, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

pub use rustix::process::Signal;

/// The file in a home that receives the server's stdout and stderr.
pub const LOG_FILE_NAME: &str = "server.log";
const PID_FILE_NAME: &str = "server.pid";
const PROCFS_PATH: &str = "/proc";
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(15);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_BYTES: u64 = 4096;

/// A server process. Dropping the value does not stop the process.
#[derive(Debug)]
pub struct ServerProcess {
    home: PathBuf,
    pid: Pid,
    /// Present if this process started the server and must therefore reap it.
    child: Option<Child>,
}

impl ServerProcess {
    /// Starts `program run --home HOME`.
    pub fn start(program: &Path, home: &Path) -> Result<Self> {
        Self::start_command(Self::build_command(program, home), home)
    }

    /// Returns the command that [`Self::start`] runs.
    pub fn build_command(program: &Path, home: &Path) -> Command {
        let mut command = Command::new(program);
        command.arg("run").arg("--home").arg(home);
        command
    }

    /// Starts `command` as the server of `home`, and appends its output to the home's log file.
    pub fn start_command(mut command: Command, home: &Path) -> Result<Self> {
        let mut start = || {
            ensure!(Self::find(home)?.is_none(), "it is running already");
            // A new file, because a forked process may still hold a lock on the old one.
            let pid_file = tempfile::NamedTempFile::new_in(home)?;
            pid_file.as_file().lock()?;
            let mut pid_file = (pid_file.persist(home.join(PID_FILE_NAME)))
                .with_context(|| format!("cannot write {PID_FILE_NAME}"))?;
            let log = create_no_follow_options()
                .create(true)
                .append(true)
                .open(home.join(LOG_FILE_NAME))
                .with_context(|| format!("cannot open {LOG_FILE_NAME}"))?;
            command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log);
            let mut child = command
                .spawn()
                .with_context(|| format!("cannot run {}", command.get_program().display()))?;
            if let Err(error) = writeln!(pid_file, "{}", child.id()) {
                // Without its PID file, nothing could stop the process later.
                child.kill()?;
                child.wait()?;
                bail!("cannot write {PID_FILE_NAME}: {error}");
            }
            Ok(Self { home: home.to_owned(), pid: Pid::from_child(&child), child: Some(child) })
        };
        start().with_context(|| format!("cannot start the server in {}", home.display()))
    }

    /// Returns the running process that [`Self::start_command`] started for `home`, if any.
    pub fn find(home: &Path) -> Result<Option<Self>> {
        let path = home.join(PID_FILE_NAME);
        let pid = read_locked_pid(&path).with_context(|| format!("cannot read {}", path.display()));
        Ok(pid?.map(|pid| Self { home: home.to_owned(), pid, child: None }))
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().cast_unsigned()
    }

    /// Returns whether the process has not exited. A paused process is running.
    pub fn is_running(&mut self) -> Result<bool> {
        match &mut self.child {
            Some(child) => Ok(child.try_wait()?.is_none()),
            None => Ok(Self::find(&self.home)?.is_some_and(|process| process.pid == self.pid)),
        }
    }

    /// Sends `signal`, unless the process has exited. If this process has started the server,
    /// `SIGSTOP` returns only once all its threads have stopped.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if !self.is_running()? {
            return Ok(());
        }
        let Some(pid) = self.find_local_pid()? else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => bail!("cannot signal process {}: {error}", pid.as_raw_pid()),
        }
        if signal == Signal::STOP && self.child.is_some() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(self.pid), options))
                .with_context(|| format!("cannot wait for process {}", self.get_pid()))?;
        }
        Ok(())
    }

    /// Returns the server's PID in this process's PID namespace, which may differ from that of its
    /// starter, or `None` if the server is not visible in it.
    fn find_local_pid(&self) -> Result<Option<Pid>> {
        let (procfs, path) = (Path::new(PROCFS_PATH), self.home.join(PID_FILE_NAME));
        let own_pid = PathBuf::from(std::process::id().to_string());
        let has_own_procfs = fs::read_link(procfs.join("self")).is_ok_and(|it| it == own_pid);
        if self.child.is_some() {
            return Ok(Some(self.pid));
        }
        if !has_own_procfs {
            return Ok(find_pid_in_foreign_procfs(procfs, &path, self.pid));
        }
        match has_standard_input(procfs, self.pid, &path) {
            Ok(true) => Ok(Some(self.pid)),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Ok(find_reader_pid(procfs, &path)?.or(Some(self.pid)))
            }
            _ => find_reader_pid(procfs, &path),
        }
    }

    /// Sends `SIGKILL` and waits for the exit.
    pub fn kill(&mut self) -> Result<()> {
        kill_servers(std::slice::from_mut(self))
    }

    /// Describes an exited process: its exit status, if known, and the last line of its log.
    pub fn describe_exit(&mut self) -> String {
        let status = self.child.as_mut().and_then(|child| child.try_wait().ok().flatten());
        let status = status.map_or("exit status unknown".into(), |status| status.to_string());
        let path = self.home.join(LOG_FILE_NAME);
        let line = read_last_line(&path).unwrap_or_else(|error| error.to_string());
        format!("{status}; last line of {}: {line}", path.display())
    }
}

/// Sends `SIGTERM` to all `processes`, then `SIGKILL` to those that outlast a timeout, and waits
/// for their exits.
pub fn stop_servers(processes: &mut [ServerProcess]) -> Result<()> {
    for process in processes.iter_mut() {
        process.send_signal(Signal::TERM)?;
        // A paused process handles no signal.
        process.send_signal(Signal::CONT)?;
    }
    match wait_for_exits(processes, TERMINATE_TIMEOUT)? {
        Some(_) => kill_servers(processes),
        None => Ok(()),
    }
}

fn kill_servers(processes: &mut [ServerProcess]) -> Result<()> {
    processes.iter_mut().try_for_each(|process| process.send_signal(Signal::KILL))?;
    match wait_for_exits(processes, KILL_TIMEOUT)? {
        Some(pid) => bail!("process {pid} is still running {KILL_TIMEOUT:?} after SIGKILL"),
        None => Ok(()),
    }
}

/// Returns the PID of a process that still runs after `timeout`, if there is one.
fn wait_for_exits(processes: &mut [ServerProcess], timeout: Duration) -> Result<Option<u32>> {
    let deadline = Instant::now() + timeout;
    for process in processes {
        while process.is_running()? {
            if Instant::now() >= deadline {
                return Ok(Some(process.get_pid()));
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(None)
}

fn read_locked_pid(path: &Path) -> Result<Option<Pid>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error.into()),
        Err(TryLockError::WouldBlock) => {
            let text = std::io::read_to_string(file)?;
            // The starter may have been killed before it wrote the PID.
            if text.is_empty() {
                return find_reader_pid(Path::new(PROCFS_PATH), path);
            }
            let pid: i32 = text.trim().parse()?;
            ensure!(pid > 0, "PID {pid} is not positive");
            Ok(Pid::from_raw(pid))
        }
    }
}

/// Returns the local PID of the server with the PID file at `path`, or `None` if that server is in
/// another PID namespace. `procfs` is missing or belongs to another namespace than this process's.
fn find_pid_in_foreign_procfs(procfs: &Path, path: &Path, stored_pid: Pid) -> Option<Pid> {
    let own_namespace = fs::read_link(procfs.join("self/ns/pid")).ok();
    let Ok(Some(pid)) = find_reader_pid(procfs, path) else {
        // A procfs that lists this process lists every process of its namespace.
        return own_namespace.is_none().then_some(stored_pid);
    };
    let directory = procfs.join(pid.as_raw_pid().to_string());
    if fs::read_link(directory.join("ns/pid")).ok()? != own_namespace? {
        return None;
    }
    let status = fs::read_to_string(directory.join("status")).ok()?;
    let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:"))?;
    Pid::from_raw(pids.split_whitespace().next_back()?.parse().ok()?)
}

/// Returns the process whose standard input is the PID file at `path`.
fn find_reader_pid(procfs: &Path, path: &Path) -> Result<Option<Pid>> {
    Ok(fs::read_dir(procfs)?
        .flatten()
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .find(|pid| has_standard_input(procfs, *pid, path).unwrap_or(false)))
}

/// Compares inodes, because the path differs in another mount namespace.
fn has_standard_input(procfs: &Path, pid: Pid, path: &Path) -> std::io::Result<bool> {
    let link = procfs.join(format!("{}/fd/0", pid.as_raw_pid()));
    let read_inode = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino()));
    Ok(fs::read_link(&link)?.ends_with(PID_FILE_NAME) && read_inode(&link)? == read_inode(path)?)
}

fn read_last_line(path: &Path) -> Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(fs::metadata(path)?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim_end().lines().last().unwrap_or("").to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_foreign_procfs_yields_a_pid_only_in_the_namespace_of_the_server() {
        for (own_namespace, is_server_listed, expected_pid) in [
            (Some("pid:[1]"), true, Some(7)),
            (Some("pid:[2]"), true, None),
            (Some("pid:[2]"), false, None),
            (None, true, None),
            (None, false, Some(7)),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let [procfs, path] = ["proc", PID_FILE_NAME].map(|name| directory.path().join(name));
            let create_link = |name: &str, target: &Path| {
                fs::create_dir_all(procfs.join(name).parent().unwrap()).unwrap();
                std::os::unix::fs::symlink(target, procfs.join(name)).unwrap();
            };
            fs::write(&path, "7").unwrap();
            if let Some(namespace) = own_namespace {
                create_link("self/ns/pid", Path::new(namespace));
            }
            if is_server_listed {
                create_link("900/ns/pid", Path::new("pid:[1]"));
                create_link("900/fd/0", &path);
                fs::write(procfs.join("900/status"), "Pid:\t900\nNSpid:\t900\t7\n").unwrap();
            }
            let pid = find_pid_in_foreign_procfs(&procfs, &path, Pid::from_raw(7).unwrap());
            assert_eq!(
                pid.map(Pid::as_raw_pid),
                expected_pid,
                "{own_namespace:?}, {is_server_listed}"
            );
        }
    }
}
