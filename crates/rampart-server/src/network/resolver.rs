//! Resolves the names of peers from `/etc/hosts` and the DNS, without a thread for each lookup.
//!
//! Lookups share only the parsed files, so a name that times out delays no other, and each sees the current files.

use super::dns_socket::ConnectedSocketProvider;
use crate::PeerAddress;
use crate::pool::{Priority, WorkerPool};
use hickory_resolver::config::{ResolveHosts, ResolverConfig, ResolverOpts};
use hickory_resolver::net::NetError;
use hickory_resolver::proto::op::Query;
use hickory_resolver::proto::rr::{Name, RecordType};
use hickory_resolver::{Hosts, lookup::Lookup, system_conf::parse_resolv_conf};
use parking_lot::Mutex;
use std::net::{IpAddr, SocketAddr};
use std::{fs, io, sync::Arc, time::Duration};
use tracing::subscriber::{NoSubscriber, set_default};

/// What `resolv.conf(5)` specifies for a file without a name server.
const DEFAULT_NAME_SERVER_LINE: &[u8] = b"\nnameserver 127.0.0.1\n";
/// The C library treats `options timeout:0` as this.
const MIN_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The contents of `/etc/hosts` and `/etc/resolv.conf`.
type SystemFiles = (Hosts, Result<(ResolverConfig, ResolverOpts), NetError>);

/// The latest contents of both files, and their parsed form. Parsing takes 20 µs for each host, and
/// the loss of `f` peers causes `f` lookups at once.
#[derive(Default)]
struct FileCache(Option<([Vec<u8>; 2], Arc<SystemFiles>)>);

impl FileCache {
    /// Parses the `contents` of `/etc/hosts` and `/etc/resolv.conf`, unless they are unchanged.
    fn parse_files(&mut self, contents: [Vec<u8>; 2]) -> Arc<SystemFiles> {
        self.0.take_if(|(cached_contents, _)| *cached_contents != contents);
        let (_, files) = self.0.get_or_insert_with(|| {
            let files = parse_system_files(&contents[0], &contents[1]);
            (contents, Arc::new(files))
        });
        files.clone()
    }
}

pub(super) struct Resolver {
    file_reader: Arc<WorkerPool>,
    read_files: Arc<dyn Fn() -> Arc<SystemFiles> + Send + Sync>,
}

impl Resolver {
    pub fn new() -> io::Result<Self> {
        let cache = Mutex::new(FileCache::default());
        let read_files = move || {
            let read_file = |path| fs::read(path).unwrap_or_default();
            cache.lock().parse_files(["/etc/hosts", "/etc/resolv.conf"].map(read_file))
        };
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
        let (hosts, dns_settings) = &*self.file_reader.run_job(move || read_files()).await;
        let find_host = |kind| hosts.lookup_static_host(&Query::query(name.clone(), kind));
        let mut addresses = list_addresses([RecordType::A, RecordType::AAAA].map(find_host));
        if addresses.is_empty() {
            let (config, options) = dns_settings.clone().map_err(io::Error::other)?;
            addresses =
                query_name_servers(&name, config, options).await.map_err(io::Error::other)?;
        }
        Ok(addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect())
    }
}

/// Accepts the files as the C library does, and skips their invalid lines.
fn parse_system_files(hosts_file: &[u8], resolv_conf: &[u8]) -> SystemFiles {
    // The parsers would repeat their warnings for each lookup.
    let _guard = set_default(NoSubscriber::new());
    let mut hosts = Hosts::default();
    let hosts_text = String::from_utf8_lossy(hosts_file);
    hosts.read_hosts_conf(hosts_text.as_bytes()).expect("reading UTF-8 from memory cannot fail");
    let mut dns_settings = parse_resolv_conf(resolv_conf)
        .or_else(|_| parse_resolv_conf([resolv_conf, DEFAULT_NAME_SERVER_LINE].concat()));
    if let Ok((_, options)) = &mut dns_settings {
        options.timeout = options.timeout.max(MIN_QUERY_TIMEOUT);
    }
    (hosts, dns_settings)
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
        let resolver = hickory_resolver::Resolver::builder_with_config(
            config,
            ConnectedSocketProvider::default(),
        )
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
            let config = ResolverConfig::from_parts(None, search, name_servers.clone());
            Arc::new((hosts, Ok((config, options))))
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
    async fn a_hosts_file_with_a_latin1_comment_resolves_its_names() {
        let read_files = || parse_system_files(b"# M\xfcnchen\n127.0.0.9 static\n", b"").0;
        let read_files = Arc::new(move || Arc::new((read_files(), Err(NetError::NoConnections))));
        let resolver = Resolver { read_files, ..Resolver::new().unwrap() };
        assert_eq!(resolve_host(&resolver, "static").await.as_deref(), Some("[127.0.0.9:7]"));
    }

    #[test]
    fn the_files_are_parsed_again_only_after_a_change() {
        let mut cache = FileCache::default();
        let [first, repeated, changed] = ["127.0.0.8 peer", "127.0.0.8 peer", "127.0.0.9 peer"]
            .map(|hosts| cache.parse_files([hosts.into(), Vec::new()]));
        assert!(Arc::ptr_eq(&first, &repeated));
        let query = Query::query(Name::from_ascii("peer").unwrap(), RecordType::A);
        let addresses = list_addresses([changed.0.lookup_static_host(&query), None]);
        assert_eq!(addresses, [IpAddr::from([127, 0, 0, 9])]);
    }

    #[test]
    fn resolv_conf_has_the_defaults_of_the_c_library() {
        for (text, expected_address, expected_search_count, expected_timeout_seconds) in [
            ("", "127.0.0.1", 0, 5),
            ("search example.org", "127.0.0.1", 1, 5),
            ("nameserver 127.0.0.53\noptions timeout:0\n", "127.0.0.53", 0, 1),
        ] {
            let (config, options) = parse_system_files(b"", text.as_bytes()).1.unwrap();
            let addresses: Vec<_> =
                config.name_servers().iter().map(|it| it.ip.to_string()).collect();
            assert_eq!(addresses, [expected_address], "{text}");
            assert_eq!(config.search().len(), expected_search_count, "{text}");
            assert_eq!(options.timeout.as_secs(), expected_timeout_seconds, "{text}");
        }
    }

    #[tokio::test]
    async fn a_name_server_with_a_closed_port_is_skipped_at_once() {
        const QUERY_TIMEOUT: Duration = Duration::from_secs(120);
        // A connected socket reserves its port, and the kernel refuses datagrams from other sources.
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        socket.connect(address).await.unwrap();
        let mut closed_server = NameServerConfig::udp(address.ip());
        closed_server.connections[0].port = address.port();
        let resolver =
            create_resolver(vec![closed_server, start_name_server("dead").await], QUERY_TIMEOUT);
        let lookup = resolve_host(&resolver, "server_1.example.org.");
        let addresses = tokio::time::timeout(QUERY_TIMEOUT / 4, lookup).await.unwrap();
        assert_eq!(addresses.as_deref(), Some("[127.0.0.3:7]"));
    }

    #[tokio::test]
    async fn a_silent_name_server_is_followed_by_the_next_one() {
        let name_servers = vec![start_name_server("").await, start_name_server("dead").await];
        let resolver = create_resolver(name_servers, Duration::from_secs(2));
        let addresses = resolve_host(&resolver, "server_1.example.org.").await;
        assert_eq!(addresses.as_deref(), Some("[127.0.0.3:7]"));
    }
}
