//! Real servers on unusual networks and disks, each in a private namespace that has only loopback
//! addresses.

#![cfg(target_os = "linux")]

mod support;

use rampart_server::Home;
use rampart_types::api::{CauseCode, ServerState};
use std::time::{Duration, Instant};
use std::{fs, net::SocketAddr, path::Path, process::Command, sync::Arc, sync::mpsc, thread};
use support::command::{RunningCommand, run_rampart};
use support::{TestCluster, probe::Probe, wait_until};

const NAMESPACE_VARIABLE: &str = "RAMPART_TEST_NAMESPACE";

fn run_shell(script: &str) {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {script}");
    assert!(Command::new("sh").args(["-ec", &script]).status().unwrap().success(), "{script}");
}

/// Runs `test` in a copy of this process that has its own network and mounts.
fn run_in_namespace(test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        run_shell("ip link set lo up");
        return test();
    }
    support::cores::reserve_cores();
    let status = Command::new("unshare")
        .args(["--map-root-user", "--net", "--mount"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success(), "the test failed, or lacks user namespaces or iproute2");
}

/// Returns every packet for 127.1.0.2 to 127.1.0.1 after `delay`. Unlike a proxy, that also delays
/// the TCP handshake.
fn start_packet_reflector(delay: Duration) {
    let device = Arc::new(tun_tap::Iface::without_packet_info("tun0", tun_tap::Mode::Tun).unwrap());
    run_shell(
        "ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo
         echo 1 > /proc/sys/net/ipv4/conf/tun0/route_localnet
         ip address add 127.1.0.1 peer 127.1.0.2 dev tun0 scope global; ip link set tun0 up",
    );
    let (reader, (sender, receiver)) = (device.clone(), mpsc::channel());
    thread::spawn(move || {
        let mut packet = [0; 1500];
        while let Ok(length) = reader.recv(&mut packet) {
            // Swapping the two IPv4 addresses changes no checksum.
            packet[12..20].rotate_left(4);
            sender.send((Instant::now() + delay, packet[..length].to_vec())).unwrap();
        }
    });
    thread::spawn(move || {
        for (due_at, packet) in receiver {
            thread::sleep(due_at - Instant::now());
            device.send(&packet).unwrap();
        }
    });
}

/// Starts four servers. Each dials a peer through the reflector if `is_delayed` holds for their indexes.
fn start_delayed_cluster(is_delayed: fn(usize, usize) -> bool) -> TestCluster {
    let mut cluster = TestCluster::start(4, 1);
    (0..4).for_each(|index| cluster.kill(index));
    for index in 0..4 {
        let home = Home::new(cluster.get_home(index));
        let mut config = home.read_config().unwrap();
        config.peer_listen_address.set_ip([127, 1, 0, 1].into());
        for (peer_index, peer) in config.peers.iter_mut().enumerate() {
            let port = peer.as_str().parse::<SocketAddr>().unwrap().port();
            let host = 1 + u8::from(is_delayed(index, peer_index));
            *peer = SocketAddr::from(([127, 1, 0, host], port)).into();
        }
        home.write_config(&config).unwrap();
        cluster.restart(index);
    }
    cluster
}

fn read_status(directory: &Path, url: &str) -> serde_json::Value {
    let result = run_rampart(directory, &format!("status --server {url} --json"));
    serde_json::from_str(&result.stdout).unwrap()
}

#[test]
fn servers_restart_and_commit_with_a_one_way_delay_of_1600_ms() {
    run_in_namespace(|| {
        start_packet_reflector(Duration::from_millis(1600));
        let cluster = start_delayed_cluster(|_, _| true);
        let (directory, url) = (cluster.get_directory(), cluster.get_url(0));
        run_rampart(directory, "keygen --output key.json --test-account 0").expect_success();
        wait_until("an event is saved", || {
            let arguments = format!("submit --server {url} --key key.json --kind vote");
            run_rampart(directory, &arguments).exit_code == Some(0)
                || read_status(directory, &url)["committed_position"].as_u64() > Some(0)
        });
    });
}

#[test]
fn the_status_names_a_distant_server_once_the_quorum_needs_it() {
    run_in_namespace(|| {
        start_packet_reflector(Duration::from_millis(600));
        let mut cluster =
            start_delayed_cluster(|index, peer_index| (index == 3) != (peer_index == 3));
        let (probe, url) = (Probe::new(&cluster, 0), cluster.get_url(0));
        let read_servers = |directory: &Path| {
            let arguments = format!("status --server {url} --peers --json");
            run_rampart(directory, &arguments).expect_json(0)["servers"].take()
        };
        probe.wait_for_state(ServerState::Current);
        wait_until("server 3 is late", || {
            read_servers(cluster.get_directory())[3]["lateness_ms"].as_f64() > Some(600.0)
        });
        let status = probe.fetch_status().body;
        assert!(status.causes.iter().all(|cause| cause.code != CauseCode::SlowServers));
        let servers = read_servers(cluster.get_directory());
        assert!(servers[3]["round_trip_ms"].as_f64() >= Some(1200.0), "{servers}");
        assert!(status.version.starts_with(servers[3]["version"].as_str().unwrap()), "{servers}");
        assert!(probe.read_metric(r#"peer_round_trip_seconds{server="3"}"#) >= 1.2);

        cluster.kill(2);
        let message = probe.wait_for_cause(CauseCode::SlowServers).message;
        assert!(message.ends_with("late servers: 3 (server-3)"), "{message}");
    });
}

#[test]
fn servers_whose_names_have_only_ipv6_addresses_become_current() {
    run_in_namespace(|| {
        let directory = tempfile::tempdir().unwrap();
        let (directory, hosts_path) = (directory.path(), directory.path().join("hosts"));
        fs::write(&hosts_path, "::1 ipv6.test\n127.0.0.1 ipv4.test\n").unwrap();
        run_shell(&format!("mount --bind {} /etc/hosts", hosts_path.display()));
        let run_command = |arguments: String| run_rampart(directory, &arguments).expect_success();
        for (index, host) in ["ipv6.test", "ipv6.test", "ipv4.test", "ipv4.test"].iter().enumerate()
        {
            run_command(format!(
                "init --home {index} --name s{index} --address {host}:710{index} \
                 --api-listen-address 127.0.0.1:720{index}"
            ));
        }
        let descriptors = [0, 1, 2, 3].map(|index| format!("{index}/descriptor.json")).join(" ");
        run_command(format!("genesis plan --dir ceremony --day-iterations 1000 {descriptors}"));
        for (step, index) in ["deal", "review", "finish"]
            .iter()
            .flat_map(|step| (0..4).map(move |index| (step, index)))
        {
            run_command(format!("genesis {step} --home {index} --dir ceremony"));
        }
        let _servers = [0, 1, 2, 3]
            .map(|index| RunningCommand::start(directory, &format!("run --home {index}")));
        for index in 0..4 {
            wait_until("the server is current and has a link to every peer", || {
                let status = read_status(directory, &format!("http://127.0.0.1:720{index}"));
                status["state"] == "current" && status["peers"]["connected_count"] == 3
            });
        }
    });
}

#[test]
fn a_nearly_full_disk_is_reported_while_the_server_still_works() {
    run_in_namespace(|| {
        let mut cluster = TestCluster::start(4, 0);
        cluster.kill(0);
        let data_directory = Home::new(cluster.get_home(0)).get_data_directory();
        run_shell(&format!("mount -t tmpfs -o size=500m tmpfs {}", data_directory.display()));
        cluster.restart(0);
        cluster.wait_until_current(&[0]);
        let probe = Probe::new(&cluster, 0);
        assert!(probe.wait_for_cause(CauseCode::LowDiskSpace).message.contains("of 0.52 GB"));
        assert!((4e8..5.25e8).contains(&probe.read_metric("disk_free_bytes")));
        wait_until("the cause is logged", || cluster.read_log(0).contains("low_disk_space"));
        cluster.kill(0);
        run_shell(&format!("umount {}", data_directory.display()));
    });
}
