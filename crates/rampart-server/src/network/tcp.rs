//! The options and statistics of a link's TCP socket.

use rampart_core::{Timestamp, link::ReadRates};
use std::{io, time::Duration};

/// The kernel takes no more data while this much is unsent, so a slow link's backlog stays in the
/// send queue, where other messages can overtake payload.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 32 << 10;
/// The link rate for each peer up to which lossy sockets use Reno. That would limit
/// faster connections: Reno reaches about 190 KB/s at 0.1% loss and a round trip of 290 ms.
const MAX_LIMITED_BYTES_PER_SECOND: f64 = 256e3;
/// A connection is lossy once it has retransmitted [`LOSS_BURST_BYTES`] beyond one in this many bytes.
const BYTES_PER_TOLERATED_LOSS: usize = 50;
const LOSS_BURST_BYTES: usize = 16 << 10;
/// The time for which a lossy connection keeps Reno, under which it may no longer be lossy.
const RENO_DURATION: Duration = Duration::from_secs(60);
/// The receive buffers of a flooder and of a former one, in seconds of the link rate for each peer.
/// Linux doubles them, so the windows of `f` flooders together hold under 70 ms of the downlink.
const RECEIVE_BUFFER_SECONDS: [f64; 2] = [0.1, 2.0];
/// The rate for each peer below which those buffers do not shrink further.
const MIN_BUFFERED_BYTES_PER_SECOND: f64 = 62_500.0;
/// In a smaller committee, a busy honest origin can exceed its guaranteed rate for long.
const MIN_RESIZING_SERVER_COUNT: usize = 24;

/// Shrinks or restores the TCP window of a peer. A limit on reads bounds only the mean rate, and
/// flooders that fill their windows at the same moment overflow the downlink's queue (U5).
pub(super) fn resize_receive_buffer(
    socket: socket2::SockRef<'_>,
    rates: ReadRates,
    is_flooding: bool,
) -> io::Result<()> {
    let peer_rate = rates.download_bytes_per_second / rates.server_count as f64;
    if !has_limited_rate(rates) || rates.server_count < MIN_RESIZING_SERVER_COUNT {
        return Ok(());
    }
    let seconds = RECEIVE_BUFFER_SECONDS[usize::from(!is_flooding)];
    let byte_count = (peer_rate.max(MIN_BUFFERED_BYTES_PER_SECOND) * seconds) as usize;
    // A buffer below one segment drops segments, and the link then pauses for retransmission timeouts.
    socket.set_recv_buffer_size(byte_count.max(read_tcp_info(&socket)?.max_segment_bytes))
}

/// Sets the options of a connected `socket`.
pub(super) fn configure_socket(socket: socket2::SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
    socket.set_tcp_nodelay(true)
}

/// Replaces the host's congestion control of a lossy connection with Reno (U1). BBR would keep a flooder's
/// full downlink at 30% loss, but Reno slows bursts and downloads; see `journal/congestion-control.md`.
#[derive(Default)]
pub(super) struct CongestionSelector {
    /// The retransmitted bytes above the tolerated share.
    excess_bytes: usize,
    /// While the socket uses Reno: the end of that time, and the name of the host's algorithm.
    replaced: Option<(Timestamp, Vec<u8>)>,
}

impl CongestionSelector {
    pub fn count_write(&mut self, byte_count: usize) {
        self.excess_bytes = self.excess_bytes.saturating_sub(byte_count / BYTES_PER_TOLERATED_LOSS);
    }

    /// Counts further `retransmitted_bytes`, and selects the algorithm of `socket`.
    pub fn update_socket(
        &mut self,
        socket: socket2::SockRef<'_>,
        rates: ReadRates,
        retransmitted_bytes: usize,
        now: Timestamp,
    ) -> io::Result<()> {
        self.excess_bytes += retransmitted_bytes;
        if self.excess_bytes > LOSS_BURST_BYTES && has_limited_rate(rates) {
            let name = match self.replaced.take() {
                Some((_, name)) => name,
                // Linux allows every process this loss-based algorithm and the host's, and no other.
                None => replace_congestion_control(&socket, b"reno")?,
            };
            (self.excess_bytes, self.replaced) = (0, Some((now + RENO_DURATION, name)));
        } else if let Some((_, name)) = self.replaced.take_if(|(end, _)| now >= *end) {
            replace_congestion_control(&socket, &name)?;
        }
        Ok(())
    }
}

fn has_limited_rate(rates: ReadRates) -> bool {
    rates.download_bytes_per_second / rates.server_count as f64 <= MAX_LIMITED_BYTES_PER_SECOND
}

/// Returns the name of the previous algorithm.
#[cfg(target_os = "linux")]
fn replace_congestion_control(socket: &socket2::Socket, name: &[u8]) -> io::Result<Vec<u8>> {
    let previous_name = socket.tcp_congestion()?;
    socket.set_tcp_congestion(name).map(|()| previous_name)
}

#[cfg(not(target_os = "linux"))]
fn replace_congestion_control(_: &socket2::Socket, _: &[u8]) -> io::Result<Vec<u8>> {
    Ok(Vec::new())
}

/// The kernel's values for one connection.
#[derive(Default)]
pub(super) struct TcpInfo {
    /// The payload bytes that it has retransmitted.
    pub retransmitted_bytes: u64,
    /// The largest segment that the peer may send.
    max_segment_bytes: usize,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn read_tcp_info(socket: &socket2::Socket) -> io::Result<TcpInfo> {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length) {
            0 => Ok(TcpInfo {
                retransmitted_bytes: info.tcpi_bytes_retrans,
                max_segment_bytes: info.tcpi_advmss as usize,
            }),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Returns zeros, because only Linux reports these values in this way.
#[cfg(not(target_os = "linux"))]
pub(super) fn read_tcp_info(_: &socket2::Socket) -> io::Result<TcpInfo> {
    Ok(TcpInfo::default())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use socket2::{Domain, Socket, Type};

    fn build_rates(server_count: usize) -> ReadRates {
        let round_interval = Duration::from_millis(200);
        ReadRates {
            server_count,
            download_bytes_per_second: 25e6,
            author_bytes_per_second: 0.0,
            round_interval,
            shortest_round: round_interval,
        }
    }

    #[test]
    fn the_receive_buffer_of_a_flooder_is_small_but_holds_one_segment() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let [small_bytes, large_bytes] = [1460, 30_000].map(|segment_bytes| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.set_tcp_mss(segment_bytes).unwrap();
            socket.connect(&listener.local_addr().unwrap().into()).unwrap();
            resize_receive_buffer((&socket).into(), build_rates(400), true).unwrap();
            socket.recv_buffer_size().unwrap()
        });
        assert!(small_bytes == 12_500 && large_bytes > 59_000, "{small_bytes}, {large_bytes}");
    }

    #[test]
    fn only_lossy_sockets_use_reno_for_a_minute_unless_each_peer_has_a_high_rate() {
        for (server_count, lost_bytes, expects_reno) in
            [(400, 100, false), (400, 500, true), (4, 500, false)]
        {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let host_name = socket.tcp_congestion().unwrap();
            configure_socket((&socket).into()).unwrap();
            let mut selector = CongestionSelector::default();
            let mut write_bytes = |lost_bytes, seconds| {
                selector.count_write(10_000);
                let (rates, now) = (build_rates(server_count), Duration::from_secs(seconds));
                selector.update_socket((&socket).into(), rates, lost_bytes, now).unwrap();
                socket.tcp_congestion().unwrap()
            };
            (0..1000).for_each(|_| _ = write_bytes(lost_bytes, 0));
            let name = write_bytes(0, 59);
            assert!(if expects_reno { name.starts_with(b"reno") } else { name == host_name });
            assert_eq!(write_bytes(0, 60), host_name);
        }
    }
}
