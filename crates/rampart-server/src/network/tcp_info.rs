//! Reads the kernel's statistics of a TCP connection.

use mio::net::TcpStream;
use std::io;

/// Returns the payload bytes that the kernel has retransmitted on `socket`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn read_retransmitted_bytes(socket: &TcpStream) -> io::Result<u64> {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length) {
            0 => Ok(info.tcpi_bytes_retrans),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Returns 0, because only Linux reports retransmitted bytes in this way.
#[cfg(not(target_os = "linux"))]
pub(super) fn read_retransmitted_bytes(_: &TcpStream) -> io::Result<u64> {
    Ok(0)
}
