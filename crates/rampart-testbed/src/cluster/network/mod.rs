//! Emulated links between the servers of one machine, which carry the packets of real TCP.
//!
//! All servers share one private network namespace. Each dials its peers at an address of its own,
//! which is routed to a TUN device. A thread reads each packet there, applies [`links`], and writes
//! it back with its two addresses swapped, which changes no checksum. So a packet's address names
//! the dialling server, and its port names the listening one.

mod forwarder;
mod links;
#[cfg_attr(not(target_os = "linux"), path = "unsupported.rs")]
mod namespace;
mod options;

pub(super) use links::{Direction, Links, QueueCounts};
pub(super) use namespace::enter_namespace;
pub(super) use options::{NetworkOptions, validate_loss_fraction};

use anyhow::{Context, Result, ensure};
use forwarder::Forwarder;
use rampart_types::ServerIndex;
use std::io::{Seek, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::{process::Command, sync::Arc};

/// The address on which all servers listen for peers.
const LISTEN_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// One thread forwards about 100,000 packets a second, including the kernel's TCP input path.
const SERVERS_PER_DEVICE: usize = 8;
const MAX_DEVICE_COUNT: usize = 16;

/// The devices and their threads, which run until the process exits.
pub(super) struct Network {
    pub links: Arc<Links>,
    device_count: usize,
    base_port: u16,
}

impl Network {
    /// Creates the links in the namespace of [`enter_namespace`]. Server `i` must listen on port
    /// `base_port + 2i`, below the ephemeral ports.
    pub fn start(options: &NetworkOptions, server_count: usize, base_port: u16) -> Result<Self> {
        let links = Arc::new(Links::new(options.clone(), server_count));
        let device_count = server_count.div_ceil(SERVERS_PER_DEVICE).min(MAX_DEVICE_COUNT);
        let NetworkOptions { mtu, congestion_control, .. } = options;
        for index in 0..device_count {
            let device = namespace::create_device(&format!("tun{index}"))?;
            run_ip_commands(&format!(
                "link set tun{index} mtu {mtu} txqueuelen 20000 up
                 address add {LISTEN_ADDRESS}/32 dev tun{index}
                 route add 10.{}.0.0/16 dev tun{index} congctl {congestion_control}",
                index + 1
            ))?;
            let forwarder = Forwarder::new(device, links.clone(), base_port);
            std::thread::Builder::new()
                .name("forwarder".into())
                .spawn(move || forwarder.run().expect("the TUN device is usable"))?;
        }
        Ok(Self { links, device_count, base_port })
    }

    /// Returns the address on which `server` must listen for peers.
    pub fn get_listen_address(&self, server: ServerIndex) -> SocketAddr {
        (LISTEN_ADDRESS, self.base_port + 2 * server.0).into()
    }

    /// Returns the address at which `dialler` reaches `peer`.
    pub fn get_dial_address(&self, dialler: ServerIndex, peer: ServerIndex) -> SocketAddr {
        let [high, low] = dialler.0.to_be_bytes();
        let subnet = (dialler.as_usize() % self.device_count + 1) as u8;
        ([10, subnet, high, low], self.get_listen_address(peer).port()).into()
    }

    /// Returns the number of TCP segments that the namespace has retransmitted.
    pub fn read_retransmission_count(&self) -> Result<u64> {
        let text = std::fs::read_to_string("/proc/net/snmp")?;
        let mut rows = text.lines().filter(|line| line.starts_with("Tcp:"));
        let (names, values) = rows.next().zip(rows.next()).unwrap_or_default();
        let field = names.split(' ').zip(values.split(' ')).find(|field| field.0 == "RetransSegs");
        Ok(field.context("/proc/net/snmp has no RetransSegs")?.1.parse()?)
    }
}

/// Runs one `ip` command for each line of `commands`.
fn run_ip_commands(commands: &str) -> Result<()> {
    let mut input = tempfile::tempfile()?;
    writeln!(input, "{commands}").and(input.rewind())?;
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let output = (Command::new("ip").env("PATH", path).args(["-batch", "-"]).stdin(input).output())
        .context("cannot run `ip`; emulated links need iproute2")?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip` failed on `{commands}`: {}", error.trim());
    Ok(())
}
