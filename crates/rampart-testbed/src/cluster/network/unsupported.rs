//! Replaces `namespace` on systems other than Linux.

use anyhow::{Result, bail};
use std::io;

const MESSAGE: &str = "emulated links need the network namespaces of Linux";

pub(super) enum Device {}

impl Device {
    pub fn recv(&self, _: &mut [u8]) -> io::Result<usize> {
        match *self {}
    }

    pub fn send(&self, _: &[u8]) -> io::Result<usize> {
        match *self {}
    }
}

pub fn enter_namespace() -> Result<()> {
    bail!(MESSAGE)
}

pub(super) fn create_device(_: &str) -> Result<Device> {
    bail!(MESSAGE)
}
