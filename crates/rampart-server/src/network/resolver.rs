//! Resolves the names of peers from `/etc/hosts` and the DNS, without a thread for each lookup.
//!
//! Lookups share no state, so a name that times out delays no other, and each sees the current files.

use crate::PeerAddress;
use crate::pool::{Priority, WorkerPool};
use hickory_resolver::config::{ResolveHosts, ResolverConfig, ResolverOpts};
use hickory_resolver::net::{NetError, runtime::TokioRuntimeProvider};
use hickory_resolver::proto::op::Query;
use hickory_resolver::proto::rr::{Name, RecordType};
use hickory_resolver::{Hosts, TokioResolver, lookup::Lookup, system_conf::read_system_conf};
use std::net::{IpAddr, SocketAddr};
use std::{io, sync::Arc};

/// The contents of `/etc/hosts` and `/etc/resolv.conf`.
type SystemFiles = (Hosts, Result<(ResolverConfig, ResolverOpts), NetError>);

pub(super) struct Resolver {
    file_reader: Arc<WorkerPool>,
    read_files: Arc<dyn Fn() -> SystemFiles + Send + Sync>,
}

impl Resolver {
    pub fn new() -> io::Result<Self> {
        let read_files = || (Hosts::from_system().unwrap_or_default(), read_system_conf());
        let file_reader = WorkerPool::new("resolver", Priority::Normal, 1)?;
        Ok(Self { file_reader, read_files: Arc::new(read_files) })
    }

    /// Returns the socket addresses of `address`, those of IPv4 first.
    pub async fn resolve_address(&self, address: &PeerAddress) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.as_str().parse() {
            return Ok(vec![address]);
        }
        let (host, port) = address.as_str().rsplit_once(':').expect("an address has a port");
        let port = port.parse().expect("an address has a valid port");
        let name = Name::from_ascii(host).map_err(io::Error::other)?;
        let read_files = self.read_files.clone();
        let (hosts, dns_settings) = self.file_reader.run_job(move || read_files()).await;
        let find_host = |kind| hosts.lookup_static_host(&Query::query(name.clone(), kind));
        let mut addresses = list_addresses([RecordType::A, RecordType::AAAA].map(find_host));
        if addresses.is_empty() {
            let (config, options) = dns_settings.map_err(io::Error::other)?;
            addresses =
                query_name_servers(&name, config, options).await.map_err(io::Error::other)?;
        }
        Ok(addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect())
    }
}

/// Asks the name servers in their configured order, until one gives addresses or denies the name.
///
/// One query is open at a time. With its retransmissions it holds up to three sockets.
async fn query_name_servers(
    name: &Name,
    config: ResolverConfig,
    mut options: ResolverOpts,
) -> Result<Vec<IpAddr>, NetError> {
    let attempt_count = std::mem::take(&mut options.attempts).max(1);
    (options.use_hosts_file, options.cache_size) = (ResolveHosts::Never, 0);
    let mut error = NetError::NoConnections;
    for server in (0..attempt_count).flat_map(|_| config.name_servers()) {
        // `domain` defaults to that of the host's name, and a `search` line overrides it.
        let domain = config.domain().filter(|_| config.search().is_empty()).cloned();
        let config =
            ResolverConfig::from_parts(domain, config.search().into(), vec![server.clone()]);
        let resolver = TokioResolver::builder_with_config(config, TokioRuntimeProvider::default())
            .with_options(options.clone())
            .build()?;
        let ipv4_result = resolver.lookup(name.clone(), RecordType::A).await;
        match ipv4_result {
            Err(ipv4_error) if !ipv4_error.is_no_records_found() => error = ipv4_error,
            _ => match resolver.lookup(name.clone(), RecordType::AAAA).await {
                Err(ipv6_error) if ipv4_result.is_err() => return Err(ipv6_error),
                ipv6_result => return Ok(list_addresses([ipv4_result.ok(), ipv6_result.ok()])),
            },
        }
    }
    Err(error)
}

fn list_addresses(lookups: [Option<Lookup>; 2]) -> Vec<IpAddr> {
    let records = lookups.iter().flatten().flat_map(Lookup::answers);
    records.filter_map(|record| record.data.ip_addr()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use hickory_resolver::config::NameServerConfig;
    use hickory_resolver::proto::op::Message;
    use hickory_resolver::proto::rr::{RData, Record};
    use std::time::Duration;
    use tokio::net::UdpSocket;

    const RECORDS: [(&str, &str); 4] = [
        ("dual.example.org.", "127.0.0.2"),
        ("dual.example.org.", "::1"),
        ("ipv6.example.org.", "::1"),
        ("server_1.example.org.", "127.0.0.3"),
    ];

    /// Starts a name server with [`RECORDS`], which ignores the names with `ignored_prefix`.
    async fn start_name_server(ignored_prefix: &'static str) -> NameServerConfig {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut config = NameServerConfig::udp(socket.local_addr().unwrap().ip());
        config.connections[0].port = socket.local_addr().unwrap().port();
        tokio::spawn(async move {
            let mut buffer = [0; 512];
            while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                let mut message = Message::from_vec(&buffer[..length]).unwrap().into_response();
                let query = message.queries[0].clone();
                for (name, address) in RECORDS {
                    let data = RData::from(address.parse::<IpAddr>().unwrap());
                    if query.name().to_ascii() == name && query.query_type() == data.record_type() {
                        message.add_answer(Record::from_rdata(query.name().clone(), 60, data));
                    }
                }
                if !query.name().to_ascii().starts_with(ignored_prefix) {
                    socket.send_to(&message.to_vec().unwrap(), source).await.unwrap();
                }
            }
        });
        config
    }

    fn create_resolver(name_servers: Vec<NameServerConfig>, timeout: Duration) -> Resolver {
        let read_files = move || {
            let (mut hosts, mut options) = (Hosts::default(), ResolverOpts::default());
            hosts.read_hosts_conf(&b"127.0.0.9 dead-static_1\n"[..]).unwrap();
            options.timeout = timeout;
            let search = vec![Name::from_ascii("example.org.").unwrap()];
            (hosts, Ok((ResolverConfig::from_parts(None, search, name_servers.clone()), options)))
        };
        Resolver { read_files: Arc::new(read_files), ..Resolver::new().unwrap() }
    }

    async fn resolve_host(resolver: &Resolver, host: &str) -> Option<String> {
        let addresses = resolver.resolve_address(&format!("{host}:7").parse().unwrap()).await;
        addresses.ok().map(|addresses| format!("{addresses:?}"))
    }

    #[tokio::test]
    async fn pending_lookups_delay_no_other_name_and_take_no_thread() {
        let name_servers = vec![start_name_server("dead").await];
        let resolver = &create_resolver(name_servers, Duration::from_secs(600));
        let resolve_dead = async |index| resolve_host(resolver, &format!("dead{index}")).await;
        let check_other_names = async {
            for (host, expected) in [
                ("dual.example.org", Some("[127.0.0.2:7, [::1]:7]")),
                ("ipv6.example.org.", Some("[[::1]:7]")),
                ("server_1", Some("[127.0.0.3:7]")),
                ("DEAD-static_1", Some("[127.0.0.9:7]")),
                ("localhost", Some("[127.0.0.1:7, [::1]:7]")),
                ("absent.example.org", None),
                ("empty..label", None),
            ] {
                assert_eq!(resolve_host(resolver, host).await.as_deref(), expected, "{host}");
            }
            #[cfg(target_os = "linux")]
            {
                let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
                let names = tasks.filter_map(|task| std::fs::read(task.path().join("comm")).ok());
                // Concurrent tests have resolvers too.
                assert!(names.filter(|name| name == b"resolver\n").count() < 200);
            }
        };
        tokio::select! {
            biased;
            _ = futures::future::select_all((0..200).map(|index| Box::pin(resolve_dead(index)))) => {
                panic!("an ignored lookup has ended")
            }
            () = check_other_names => {}
        }
    }

    #[tokio::test]
    async fn a_silent_name_server_is_followed_by_the_next_one() {
        let name_servers = vec![start_name_server("").await, start_name_server("dead").await];
        let resolver = create_resolver(name_servers, Duration::from_secs(2));
        let addresses = resolve_host(&resolver, "server_1.example.org.").await;
        assert_eq!(addresses.as_deref(), Some("[127.0.0.3:7]"));
    }
}
