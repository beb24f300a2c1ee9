//! Confines all threads of a running process to a few cores.

use anyhow::Result;
use rustix::process::Pid;

/// Dropping the value restores the affinity.
///
/// A signal that stops or continues threads on many cores costs each of them up to a millisecond of
/// CPU time in a virtual machine, and microseconds on one core.
pub(super) struct NarrowedAffinity {
    #[cfg(target_os = "linux")]
    original: (Pid, rustix::thread::CpuSet),
}

#[cfg(target_os = "linux")]
impl NarrowedAffinity {
    /// Confines the process `pid` to `core_count` of its cores, which depend on `pid`.
    pub fn new(pid: Pid, core_count: usize) -> Result<Self> {
        use rustix::thread::{CpuSet, sched_getaffinity};
        let original = sched_getaffinity(Some(pid))?;
        let cores = (0..CpuSet::MAX_CPU).filter(|core| original.is_set(*core));
        let first_index = pid.as_raw_pid() as usize % original.count() as usize;
        let mut narrowed = CpuSet::new();
        cores.cycle().skip(first_index).take(core_count).for_each(|core| narrowed.set(core));
        set_affinity(pid, &narrowed)?;
        Ok(Self { original: (pid, original) })
    }
}

#[cfg(not(target_os = "linux"))]
impl NarrowedAffinity {
    pub fn new(_: Pid, _: usize) -> Result<Self> {
        anyhow::bail!("limit_cpu needs Linux")
    }
}

#[cfg(target_os = "linux")]
impl Drop for NarrowedAffinity {
    fn drop(&mut self) {
        // An error means that the process has exited.
        let _ = set_affinity(self.original.0, &self.original.1);
    }
}

/// Sets the affinity of each thread of the process `pid`. Later threads inherit it.
#[cfg(target_os = "linux")]
fn set_affinity(pid: Pid, cores: &rustix::thread::CpuSet) -> Result<()> {
    for entry in std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid()))? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        match rustix::thread::sched_setaffinity(Pid::from_raw(thread_id), cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
