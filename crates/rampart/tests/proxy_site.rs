//! `packaging/nginx.conf`, run by a real nginx in front of a real server.

mod support;

use rampart::cluster::{PortRange, find_free_ports};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Child, Command};
use std::{fs, io};
use support::{TIMEOUT, TestCluster, wait_until};

const SITE: &str = include_str!("../../../packaging/nginx.conf");
const EVENT_SOURCE_HEADER: &str = "Accept: text/event-stream\r\n";

/// The site with a limit of one open request for each client, whose address `X-Real-IP` sets.
struct ProxiedServer {
    cluster: TestCluster,
    nginx: Child,
    ports: PortRange,
}

impl ProxiedServer {
    fn start() -> Self {
        let (cluster, ports) = (TestCluster::start(1, 1), find_free_ports(1).unwrap());
        let directory = cluster.get_directory().to_owned();
        let site = SITE
            .replace("/run/rampart", directory.to_str().unwrap())
            .replace("127.0.0.1:7101", cluster.get_url(0).trim_start_matches("http://"))
            .replace(":8080", &format!(":{}", ports.base_port))
            .replace("rampart_clients 1024", "rampart_clients 1");
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|module| format!("{module}_temp_path temporary;"))
            .concat();
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}} \
             http {{ set_real_ip_from 127.0.0.1; {temporary_paths}\n{site} }}"
        );
        fs::write(directory.join("nginx.conf"), config).unwrap();
        let arguments = ["-e", "stderr", "-c", "nginx.conf", "-p"];
        let nginx = Command::new("nginx").args(arguments).arg(&directory).spawn().unwrap();
        let server = Self { cluster, nginx, ports };
        wait_until("nginx listens", || server.connect_proxy().is_ok());
        // A request for which nginx creates a temporary file now fails with 500.
        fs::remove_dir(directory.join("temporary")).unwrap();
        server
    }

    fn connect_proxy(&self) -> io::Result<TcpStream> {
        TcpStream::connect((Ipv4Addr::LOCALHOST, self.ports.base_port))
    }

    /// Returns the reply's status, and the connection with the rest of the reply.
    fn send_request(&self, request_line: &str, headers: &str, body: &[u8]) -> (u16, TcpStream) {
        let mut stream = self.connect_proxy().unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let head =
            format!("{request_line} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{headers}\r\n");
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        let mut status_line = *b"HTTP/1.1 000";
        stream.read_exact(&mut status_line).unwrap();
        (str::from_utf8(&status_line[9..]).unwrap().parse().unwrap(), stream)
    }

    fn fetch_reply(&self, request_line: &str, headers: &str, body: &[u8]) -> (u16, String) {
        let (status, stream) = self.send_request(request_line, headers, body);
        (status, io::read_to_string(stream).unwrap().to_lowercase())
    }
}

impl Drop for ProxiedServer {
    fn drop(&mut self) {
        _ = self.nginx.kill();
        _ = self.nginx.wait();
    }
}

#[test]
fn operator_paths_are_not_published() {
    let server = ProxiedServer::start();
    for path in ["/v1/status", "/v1/entries?from=1", "/livez", "/readyz"] {
        assert_eq!(server.fetch_reply(&format!("GET {path}"), "", b"").0, 200, "{path}");
    }
    for path in ["/", "/metrics", "/v1/diagnostics"] {
        for (prefix, suffix) in
            [("", ""), ("", "?a"), ("", "#/../../v1/status"), ("/v1/..", ""), ("http://a", "")]
        {
            let request_line = format!("GET {prefix}{path}{suffix}");
            for headers in ["", EVENT_SOURCE_HEADER, "Content-Length: 0\r\n"] {
                assert_eq!(
                    server.fetch_reply(&request_line, headers, b"").0,
                    404,
                    "{request_line}"
                );
            }
        }
    }
}

#[test]
fn request_bodies_reach_the_server_without_a_temporary_file() {
    let server = ProxiedServer::start();
    let media_type = rampart_types::api::BULK_EVENTS_MEDIA_TYPE;
    for length in [100, 59_999, 60_000, 65_537, 1 << 20] {
        let body = "x".repeat(length);
        let chunked_body = format!("{length:x}\r\n{body}\r\n0\r\n\r\n");
        for (header, body) in [
            (format!("Content-Length: {length}"), body),
            ("Transfer-Encoding: chunked".to_owned(), chunked_body),
        ] {
            let headers = format!("{header}\r\nContent-Type: {media_type}\r\n");
            let (status, reply) = server.fetch_reply("POST /v1/events", &headers, body.as_bytes());
            assert!(status == 400 && reply.contains("rampart-state"), "{header}: {status}{reply}");
        }
    }
}

#[test]
fn request_limit_applies_to_an_ipv4_address_and_an_ipv6_prefix() {
    let server = ProxiedServer::start();
    let build_header = |address| format!("X-Real-IP: {address}\r\n");
    for (address, same_client, other_client) in [
        ("192.0.2.10", "192.0.2.10", "192.0.2.11"),
        ("::ffff:192.0.2.20", "192.0.2.20", "::ffff:192.0.2.21"),
        ("2001:db8:a:41::1", "2001:db8:a:41:ffff::a", "2001:db8:a:61::1"),
    ] {
        let (status, _stream) = server.send_request("GET /v1/stream", &build_header(address), b"");
        assert_eq!(status, 200);
        for (client, expected) in [(same_client, 429), (other_client, 200)] {
            for extra_header in ["", "Content-Length: 0\r\n"] {
                let headers = build_header(client) + extra_header;
                let (status, reply) = server.fetch_reply("GET /livez", &headers, b"");
                assert_eq!((status, reply.contains("retry-after: 1")), (expected, expected == 429));
            }
        }
        assert_empty_stream(&server, &build_header(same_client));
    }
}

#[test]
fn event_source_gets_an_empty_stream_while_the_server_is_down() {
    let mut server = ProxiedServer::start();
    assert_eq!(server.fetch_reply("GET /v1/stream?from=x", EVENT_SOURCE_HEADER, b"").0, 400);
    server.cluster.kill(0);
    assert_empty_stream(&server, "");
    assert_eq!(server.fetch_reply("GET /v1/stream", "", b"").0, 502);
}

fn assert_empty_stream(server: &ProxiedServer, headers: &str) {
    let (status, reply) =
        server.fetch_reply("GET /v1/stream", &format!("{headers}{EVENT_SOURCE_HEADER}"), b"");
    assert!(status == 200 && reply.contains("content-type: text/event-stream"), "{status}{reply}");
    assert!(reply.contains("access-control-allow-origin: *"), "{reply}");
}

#[test]
fn a_mirror_downloads_and_relays_through_the_site() {
    use support::mirror::{TestMirror, save_event};
    let server = ProxiedServer::start();
    let receipt = save_event(&server.cluster, &server.cluster.get_url(0));
    let url = format!("http://127.0.0.1:{}", server.ports.base_port);
    let mirror = TestMirror::start(&server.cluster, &[url]);
    mirror.wait_for_state("current");
    mirror.expect_entry(&receipt);
    mirror.expect_entry(&save_event(&server.cluster, &mirror.url));
}
