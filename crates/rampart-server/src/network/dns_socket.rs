//! The sockets of DNS queries. A connected UDP socket learns at once that a name server's port is closed.

use hickory_resolver::net::runtime::{
    DnsUdpSocket, RuntimeProvider, TokioRuntimeProvider, TokioTime,
};
use std::task::{Context, Poll, ready};
use std::{io, net::SocketAddr, pin::Pin, time::Duration};
use tokio::{io::ReadBuf, net::UdpSocket};

type SocketFuture<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

/// Differs from [`TokioRuntimeProvider`] only in its UDP sockets.
#[derive(Clone, Default)]
pub(super) struct ConnectedSocketProvider(TokioRuntimeProvider);

impl RuntimeProvider for ConnectedSocketProvider {
    type Handle = <TokioRuntimeProvider as RuntimeProvider>::Handle;
    type Timer = TokioTime;
    type Udp = ConnectedSocket;
    type Tcp = <TokioRuntimeProvider as RuntimeProvider>::Tcp;

    fn create_handle(&self) -> Self::Handle {
        self.0.create_handle()
    }

    fn connect_tcp(
        &self,
        server_address: SocketAddr,
        local_address: Option<SocketAddr>,
        timeout: Option<Duration>,
    ) -> SocketFuture<Self::Tcp> {
        self.0.connect_tcp(server_address, local_address, timeout)
    }

    fn bind_udp(
        &self,
        local_address: SocketAddr,
        server_address: SocketAddr,
    ) -> SocketFuture<Self::Udp> {
        Box::pin(async move {
            let socket = UdpSocket::bind(local_address).await?;
            socket.connect(server_address).await?;
            Ok(ConnectedSocket(socket))
        })
    }
}

pub(super) struct ConnectedSocket(UdpSocket);

#[async_trait::async_trait]
impl DnsUdpSocket for ConnectedSocket {
    type Time = TokioTime;

    fn poll_recv_from(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let mut buffer = ReadBuf::new(buffer);
        let source = ready!(self.0.poll_recv_from(context, &mut buffer))?;
        Poll::Ready(Ok((buffer.filled().len(), source)))
    }

    /// Unlike `poll_recv_from`, it also wakes for an ICMP error.
    async fn recv_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        self.0.recv_from(buffer).await
    }

    fn poll_send_to(
        &self,
        context: &mut Context<'_>,
        buffer: &[u8],
        _server_address: SocketAddr,
    ) -> Poll<io::Result<usize>> {
        self.0.poll_send(context, buffer)
    }
}
