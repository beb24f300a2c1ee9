//! The Linux calls that create the private network namespace and its devices.

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};
use std::fs;

pub(super) use tun_tap::Iface as Device;

/// Moves this process, which must have only one thread, into new user and network namespaces.
pub fn enter_namespace() -> Result<()> {
    let (user_id, group_id) = (geteuid().as_raw(), getegid().as_raw());
    let enter = || {
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))
    };
    enter().context(
        "cannot create a network namespace; emulated links need permission to create user \
         namespaces, which `unshare --map-root-user --net true` tests",
    )?;
    super::run_ip_commands("link set lo up")
}

/// Creates the non-blocking TUN device `name`.
pub(super) fn create_device(name: &str) -> Result<Device> {
    let device = Device::without_packet_info(name, tun_tap::Mode::Tun)
        .context("cannot create a TUN device; emulated links need access to /dev/net/tun")?;
    device.set_non_blocking()?;
    Ok(device)
}
