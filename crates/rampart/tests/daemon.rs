//! Tests of what supervisors, log rotation and operators expect of a server process.
#![cfg(target_os = "linux")]

mod support;

use rampart::cluster::{
    LOG_FILE_NAME, ServerProcess, Signal, calibrate_day_iterations, find_free_ports,
};
use rampart_server::{Doubt, Home, PEER_PROTOCOL_VERSION, RollbackDetector};
use rampart_types::api::{CauseCode, JsonEvent, ServerState};
use rampart_types::{EventKind, Nonce, Position, crypto::AccountSigner};
use rustix::fs::{CWD, Mode, OFlags, fcntl_setfl, mkfifoat};
use rustix::process::{Pid, Resource, Rlimit, kill_process, prlimit};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::{fs, net::TcpStream, thread, time::Duration};
use support::command::{RunningCommand, run_rampart};
use support::{PROGRAM, TIMEOUT, TestCluster, probe::Probe, wait_until};

/// A server process with a customized command. Dropping it kills the process.
struct CustomServer(Child);

impl CustomServer {
    fn replace(
        cluster: &mut TestCluster,
        index: usize,
        customize: impl FnOnce(&mut Command),
    ) -> Self {
        cluster.kill(index);
        let mut command = ServerProcess::build_command(PROGRAM.as_ref(), &cluster.get_home(index));
        command.stderr(fs::File::create(cluster.get_home(index).join(LOG_FILE_NAME)).unwrap());
        customize(&mut command);
        Self(command.spawn().unwrap())
    }

    fn assert_clean_termination(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        wait_until("the server exits", || self.0.try_wait().unwrap().is_some());
        assert_eq!(self.0.wait().unwrap().code(), Some(0));
    }
}

impl Drop for CustomServer {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Returns a pipe whose next write blocks.
fn create_full_pipe() -> (io::PipeReader, io::PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn a_blocked_log_pipe_is_reported_and_stops_neither_commits_nor_a_shutdown() {
    let mut cluster = TestCluster::start(1, 0);
    let (_reader, writer) = create_full_pipe();
    let mut server = CustomServer::replace(&mut cluster, 0, |command| _ = command.stderr(writer));
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_cause(CauseCode::LogOutputBlocked);
    probe.wait_for_state(ServerState::Current);
    assert_eq!(probe.fetch_http_status("/livez"), 200);
    server.assert_clean_termination();
}

#[test]
fn a_failed_start_exits_beside_a_blocked_log_pipe() {
    let mut cluster = TestCluster::start(1, 0);
    fs::remove_file(Home::new(cluster.get_home(0)).get_genesis_path()).unwrap();
    let (_reader, writer) = create_full_pipe();
    let mut server = CustomServer::replace(&mut cluster, 0, |command| _ = command.stderr(writer));
    wait_until("the server exits", || server.0.try_wait().unwrap().is_some());
    assert_eq!(server.0.wait().unwrap().code(), Some(1));
}

#[test]
fn a_server_needs_no_new_thread_after_a_long_pause() {
    let mut cluster = TestCluster::start(1, 0);
    let server = CustomServer::replace(&mut cluster, 0, |_| {});
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_state(ServerState::Current);
    let tasks = fs::read_dir(format!("/proc/{}/task", server.0.id())).unwrap();
    let mut paths: Vec<_> = tasks.map(|task| task.unwrap().path().join("comm")).collect();
    paths.retain(|path| fs::read(path).is_ok_and(|name| name == b"blocking\n"));
    for (signal, seconds) in [(Signal::STOP, 11), (Signal::CONT, 1)] {
        kill_process(Pid::from_child(&server.0), signal).unwrap();
        thread::sleep(Duration::from_secs(seconds));
    }
    assert!(!paths.is_empty() && paths.iter().all(|path| path.exists()), "{paths:?}");
}

#[test]
fn every_peer_reserves_descriptors_for_a_lookup() {
    let mut cluster = TestCluster::start(1, 0);
    cluster.kill(0);
    let home = Home::new(cluster.get_home(0));
    for (address, expected) in [("127.0.0.1:1", "at least 836"), ("localhost:1", "at least 836")] {
        let mut config = home.read_config().unwrap();
        config.peers = vec![address.parse().unwrap()];
        fs::write(home.get_config_path(), config.to_toml()).unwrap();
        let script = r#"ulimit -n 500; exec "$0" run --home "$1""#;
        let output =
            Command::new("sh").args(["-c", script, PROGRAM]).arg(home.get_directory()).output();
        let message = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_server_refuses_the_data_directory_of_another_member() {
    let mut cluster = TestCluster::start(2, 0);
    (0..2).for_each(|index| cluster.kill(index));
    let [own_path, other_path] = [0, 1].map(|index| cluster.get_home(index).join("data"));
    fs::remove_dir_all(&own_path).unwrap();
    std::os::unix::fs::symlink(&other_path, &own_path).unwrap();
    let home = Home::new(cluster.get_home(0));
    let (secrets, config) = (home.read_secrets().unwrap(), home.read_config().unwrap());
    let open_storage = || home.open_storage(&cluster.federation, &secrets, &config).map(drop);
    let message = format!("{:#}", open_storage().unwrap_err());
    assert!(message.contains("belongs to server 1"), "{message}");
    fs::write(own_path.join("owner"), "corrupt").unwrap();
    open_storage().unwrap();
    let owner = Home::new(cluster.get_home(1));
    owner.open_storage(&cluster.federation, &owner.read_secrets().unwrap(), &config).unwrap();
}

#[test]
fn a_server_is_found_although_its_starter_has_not_written_the_pid() {
    let cluster = TestCluster::start(1, 0);
    let find_pid =
        || ServerProcess::find(&cluster.get_home(0)).ok().flatten().map(|it| it.get_pid());
    let pid = find_pid().unwrap();
    fs::write(cluster.get_home(0).join("server.pid"), "").unwrap();
    assert_eq!(find_pid(), Some(pid));
}

#[test]
fn a_server_marks_an_adopted_data_directory_once_it_has_recovered() {
    let mut cluster = TestCluster::start(4, 0);
    cluster.kill(0);
    let directory = cluster.get_home(0).join("data");
    for entry in fs::read_dir(&directory).unwrap().flatten() {
        if ["owner", "wal-"].iter().any(|it| entry.file_name().to_str().unwrap().starts_with(it)) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.restart(0);
    wait_until("the directory is marked", || directory.join("owner").exists());
}

/// Starts a moved home once on an empty `data/`. Then `restore_volume` puts back the
/// volume, given its path and that of `data/`. Returns the doubt about it.
fn find_doubt_after_an_empty_start(restore_volume: impl FnOnce(&Path, &Path)) -> Option<Doubt> {
    let mut cluster = TestCluster::start(1, 0);
    cluster.kill(0);
    let home = Home::new(cluster.get_home(0));
    let (data_path, volume_path) =
        (home.get_data_directory(), cluster.get_directory().join("volume"));
    RollbackDetector::confirm_intact(&home).unwrap();
    fs::rename(&data_path, &volume_path).unwrap();
    let mut server = CustomServer::replace(&mut cluster, 0, |_| {});
    Probe::new(&cluster, 0).wait_for_cause(CauseCode::RecoveringDisk);
    server.assert_clean_termination();
    fs::remove_dir_all(&data_path).unwrap();
    restore_volume(&volume_path, &data_path);
    RollbackDetector::read(&home).get_doubt()
}

#[test]
fn a_first_start_without_the_data_volume_does_not_make_that_volume_a_copy() {
    let doubt = find_doubt_after_an_empty_start(|volume, data| fs::rename(volume, data).unwrap());
    assert_eq!(doubt, None);
}

#[test]
fn a_backup_is_detected_after_a_start_on_an_empty_disk() {
    let doubt = find_doubt_after_an_empty_start(|volume, data| {
        assert!(Command::new("cp").arg("-a").args([volume, data]).status().unwrap().success());
    });
    assert_eq!(doubt, Some(Doubt::Copied));
}

#[test]
fn a_snapshot_of_data_from_before_a_stop_is_detected() {
    let mut cluster = TestCluster::start(1, 0);
    let mut server = CustomServer::replace(&mut cluster, 0, |_| {});
    Probe::new(&cluster, 0).wait_for_state(ServerState::Current);
    let home = Home::new(cluster.get_home(0));
    let [path, snapshot_path] =
        ["data/stamp.json", "snapshot"].map(|it| home.get_directory().join(it));
    // A hard link keeps the creation time, as a volume snapshot does.
    fs::hard_link(&path, &snapshot_path).unwrap();
    server.assert_clean_termination();
    fs::rename(snapshot_path, path).unwrap();
    assert_eq!(RollbackDetector::read(&home).get_doubt(), Some(Doubt::RolledBack));
}

#[test]
fn a_server_writes_no_core_dump_and_has_a_latency_bucket_at_5_seconds() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Core);
    setrlimit(Resource::Core, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut cluster = TestCluster::start(1, 0);
    let server = CustomServer::replace(&mut cluster, 0, |_| {});
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_state(ServerState::Current);
    let limits = fs::read_to_string(format!("/proc/{}/limits", server.0.id())).unwrap();
    let line = limits.lines().find_map(|it| it.strip_prefix("Max core file size")).unwrap();
    assert_eq!(line.split_whitespace().next(), Some("0"));
    assert!(probe.fetch_metrics().contains("api_submit_seconds_bucket{le=\"5.0\"}"));
}

/// Tests the mechanism, because the delay itself depends on the kernel and on the host's load.
#[test]
#[should_panic(expected = "known issue fixtest24-01")]
fn the_exit_of_a_server_waits_for_no_thread_of_idle_priority() {
    const SCHED_IDLE: &str = "5";
    /// Counted from the field after the thread's name in `/proc/PID/stat`.
    const POLICY_FIELD_INDEX: usize = 38;
    let mut cluster = TestCluster::start(1, 0);
    let server = CustomServer::replace(&mut cluster, 0, |_| {});
    Probe::new(&cluster, 0).wait_for_state(ServerState::Current);
    for task in fs::read_dir(format!("/proc/{}/task", server.0.id())).unwrap() {
        let Ok(stat) = fs::read_to_string(task.unwrap().path().join("stat")) else { continue };
        let (name, fields) = stat.rsplit_once(')').unwrap();
        let policy = fields.split_whitespace().nth(POLICY_FIELD_INDEX).unwrap();
        assert_ne!(policy, SCHED_IDLE, "known issue fixtest24-01: {name}) needs idle CPU time");
    }
}

#[test]
fn log_lines_beyond_the_queue_limit_are_dropped_and_counted() {
    let mut cluster = TestCluster::start_with(1, |spec| spec.set_config("log_level", "debug"));
    let (reader, writer) = create_full_pipe();
    let mut server = CustomServer::replace(&mut cluster, 0, |command| _ = command.stderr(writer));
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_state(ServerState::Current);
    let config = Home::new(cluster.get_home(0)).read_config().unwrap();
    // Each connection that closes without a handshake causes one line.
    wait_until("the lines exceed the queue limit", || {
        (0..200).for_each(|_| drop(std::net::TcpStream::connect(config.peer_listen_address)));
        probe.read_metric("peer_failed_handshakes_total") > 6000.0
    });
    let reading = thread::spawn(|| {
        BufReader::new(reader).lines().any(|line| line.unwrap().contains("dropped log lines"))
    });
    wait_until("the dropped lines are reported", || reading.is_finished());
    assert!(reading.join().unwrap());
    // The pipe is now closed.
    server.assert_clean_termination();
}

fn compile_library(cluster: &TestCluster, name: &str) -> PathBuf {
    let library = cluster.get_directory().join(format!("{name}.so"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("tests/support/{name}.c"), "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());
    library
}

#[test]
fn a_start_without_threads_exits_with_1() {
    let mut cluster = TestCluster::start_with(1, |spec| spec.set_config("worker_thread_count", 8));
    let library = compile_library(&cluster, "thread_limit");
    let url = cluster.get_url(0);
    let fetch_liveness = || {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(b"GET /livez HTTP/1.0\r\n\r\n")?;
        io::read_to_string(stream)
    };
    for thread_count in 0..100 {
        let mut server = CustomServer::replace(&mut cluster, 0, |command| {
            command.env("LD_PRELOAD", &library).env("MAX_THREAD_COUNT", thread_count.to_string());
        });
        wait_until("the server exits or replies", || {
            server.0.try_wait().unwrap().is_some()
                || fetch_liveness().is_ok_and(|it| !it.is_empty())
        });
        let Some(status) = server.0.try_wait().unwrap() else {
            return assert!(thread_count > 5, "{thread_count} threads suffice");
        };
        let log = fs::read_to_string(cluster.get_home(0).join(LOG_FILE_NAME)).unwrap();
        assert_eq!(status.code(), Some(1), "{thread_count} threads: {log}");
        assert!(log.contains("error: "), "{thread_count} threads: {log}");
    }
    panic!("the server does not start with 99 threads");
}

#[test]
fn a_start_without_threads_exits_beside_a_blocked_log_pipe() {
    let mut cluster = TestCluster::start(1, 0);
    let library = compile_library(&cluster, "thread_limit");
    let servers = ["0", "1"].map(|thread_count| {
        let (reader, writer) = create_full_pipe();
        let server = CustomServer::replace(&mut cluster, 0, |command| {
            command
                .env("LD_PRELOAD", &library)
                .env("MAX_THREAD_COUNT", thread_count)
                .stderr(writer);
        });
        (server, reader)
    });
    for (mut server, _reader) in servers {
        wait_until("the server exits", || server.0.try_wait().unwrap().is_some());
        assert_eq!(server.0.wait().unwrap().code(), Some(1));
    }
}

/// Starts one server whose fsyncs block while the returned path exists.
fn start_with_blockable_disk() -> (TestCluster, CustomServer, PathBuf) {
    let mut cluster =
        TestCluster::start_with(1, |spec| spec.set_config("freshness_bound_ms", 1000));
    let library = compile_library(&cluster, "blocked_disk");
    let marker = cluster.get_directory().join("marker");
    let server = CustomServer::replace(&mut cluster, 0, |command| {
        command.env("LD_PRELOAD", &library).env("BLOCK_MARKER_PATH", &marker);
    });
    (cluster, server, marker)
}

#[test]
fn a_retry_gets_its_position_while_a_shutdown_waits_for_a_blocked_disk() {
    let (cluster, mut server, marker) = start_with_blockable_disk();
    let (probe, url) = (Probe::new(&cluster, 0), cluster.get_url(0));
    let connect = || TcpStream::connect(url.trim_start_matches("http://"));
    let post_event = |mut stream: TcpStream, nonce: u64| {
        let (account, nonce) = (AccountSigner::for_test_account(0), Nonce(nonce.to_le_bytes()));
        let event =
            account.sign_event(&cluster.federation.id, EventKind::Vote, Position(1000), nonce, b"");
        let body = serde_json::to_string(&JsonEvent::from(&event.unwrap())).unwrap();
        let head = "POST /v1/events?wait_ms=60000 HTTP/1.0\r\nContent-Type: application/json";
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let reply = stream.write_all(request.as_bytes()).and_then(|()| io::read_to_string(stream));
        reply.unwrap_or_default()
    };
    wait_until("events are accepted", || probe.fetch_status().body.is_accepting_events);
    assert!(post_event(connect().unwrap(), 0).contains("\"receipt\""));
    fs::write(&marker, "").unwrap();
    probe.wait_for_cause(CauseCode::DiskStalled);

    let streams = [(); 2].map(|()| connect().unwrap());
    // Connections are accepted in order.
    probe.fetch_http_status("/livez");
    kill_process(Pid::from_child(&server.0), Signal::TERM).unwrap();
    wait_until("the listener is closed", || connect().is_err());
    for (nonce, (stream, expected)) in
        (0..).zip(streams.into_iter().zip(["receipt", "unavailable"]))
    {
        // On a loaded machine the server can exit first.
        let reply = post_event(stream, nonce);
        assert!(reply.is_empty() || reply.contains(&format!("\"{expected}\"")), "{reply}");
    }
    server.assert_clean_termination();
}

#[test]
fn a_blocked_disk_is_reported_and_stops_neither_the_api_nor_a_shutdown() {
    let (cluster, mut server, marker) = start_with_blockable_disk();
    let probe = Probe::new(&cluster, 0);
    let block_disk = || {
        wait_until("events are accepted", || probe.fetch_status().body.is_accepting_events);
        probe.wait_for_state(ServerState::Current);
        fs::write(&marker, "").unwrap();
        probe.wait_for_cause(CauseCode::DiskStalled);
        assert!(!probe.fetch_status().body.is_accepting_events);
    };
    block_disk();
    wait_until("the stall is logged", || cluster.read_log(0).contains("disk_stalled"));
    fs::remove_file(&marker).unwrap();
    block_disk();
    wait_until("the liveness check fails", || probe.fetch_http_status("/livez") == 503);
    server.assert_clean_termination();
}

#[test]
fn a_signal_ends_a_start_that_is_blocked_on_a_file() {
    let mut cluster = TestCluster::start(1, 0);
    let path = cluster.get_home(0).join("genesis.json");
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let mut server = CustomServer::replace(&mut cluster, 0, |_| {});
    // This returns once the server has opened the other end, which it then reads forever.
    let _writer = fs::File::options().write(true).open(&path).unwrap();
    server.assert_clean_termination();
}

#[test]
fn a_storage_error_fails_the_liveness_check_and_the_watchdog_expires_once_the_disk_is_writable() {
    let mut cluster = TestCluster::start(1, 0);
    let socket_path = cluster.get_directory().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    let receive_message = |timeout| {
        let mut buffer = [0; 64];
        socket.set_read_timeout(Some(timeout)).unwrap();
        let length = socket.recv(&mut buffer).ok()?;
        Some(String::from_utf8_lossy(&buffer[..length]).trim().to_owned())
    };
    let set_socket = |command: &mut Command| _ = command.env("NOTIFY_SOCKET", &socket_path);
    let server = CustomServer::replace(&mut cluster, 0, set_socket);
    for expected in ["READY=1", "WATCHDOG=1", "WATCHDOG=1"] {
        assert_eq!(receive_message(TIMEOUT).as_deref(), Some(expected));
    }
    let probe = Probe::new(&cluster, 0);
    assert_eq!(probe.fetch_http_status("/livez"), 200);

    let limit_file_size = |current| {
        let limit = Rlimit { current, maximum: None };
        prlimit(Some(Pid::from_child(&server.0)), Resource::Fsize, limit).unwrap()
    };
    limit_file_size(Some(4096));
    assert!(probe.wait_for_cause(CauseCode::StorageError).message.contains("File too large"));
    assert_eq!(probe.fetch_http_status("/livez"), 503);
    let absence_path = format!("/v1/proofs/absence?ids={}", "0".repeat(64));
    assert_eq!(probe.fetch_http_status(&absence_path), 503, "a halted server signs nothing");
    while receive_message(Duration::from_millis(1)).is_some() {}
    for _ in 0..3 {
        assert_eq!(receive_message(TIMEOUT).as_deref(), Some("WATCHDOG=1"), "a restart would fail");
    }
    assert_eq!(probe.fetch_http_status("/v1/entries"), 200);
    limit_file_size(None);
    wait_until("the notifications end", || receive_message(Duration::from_secs(3)).is_none());
}

#[test]
fn a_server_whose_key_a_second_process_has_used_reports_it_and_refuses_submissions() {
    let cluster = TestCluster::start(4, 1);
    let (home, directory) = (cluster.get_home(0), cluster.get_directory());
    let status = Command::new("cp").arg("-r").arg(&home).arg(directory.join("copy")).status();
    assert!(status.unwrap().success());
    let (copy, ports) = (Home::new(directory.join("copy")), find_free_ports(2).unwrap());
    fs::remove_dir_all(copy.get_data_directory()).unwrap();
    let mut config = copy.read_config().unwrap();
    config.peer_listen_address.set_port(ports.base_port);
    config.api_listen_address.set_port(ports.base_port + 1);
    copy.write_config(&config).unwrap();

    let second_process = RunningCommand::start(directory, "run --home copy");
    wait_until("a peer has the proof", || {
        !Probe::new(&cluster, 1).fetch_status().body.equivocators.is_empty()
    });
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_cause(CauseCode::DuplicateProcess);
    drop(second_process);
    probe.wait_for_cause(CauseCode::Excluded);
    wait_until("the cause is logged", || cluster.read_log(0).contains("cause=\"excluded\""));
    run_rampart(directory, "keygen --output key.json --test-account 0").expect_success();
    let arguments = format!(
        "submit --server {} --key key.json --kind vote --timeout-seconds 5 --json",
        cluster.get_url(0)
    );
    let refusal = run_rampart(directory, &arguments).expect_json(3);
    assert_eq!(refusal["code"], "unavailable");
    assert!(refusal["message"].as_str().unwrap().contains("excluded for"), "{refusal}");
    wait_until("the reports of the second process expire", || {
        let codes: Vec<_> = probe.fetch_status().body.causes.iter().map(|it| it.code).collect();
        let has_duplicate = codes.contains(&CauseCode::DuplicateProcess);
        assert!(!(has_duplicate && codes.contains(&CauseCode::TooFewPeers)), "{codes:?}");
        !has_duplicate
    });
}

#[test]
fn a_hangup_reopens_a_rotated_log_file() {
    let cluster = TestCluster::start(1, 0);
    let path = cluster.get_home(0).join(LOG_FILE_NAME);
    let mut process = ServerProcess::find(&cluster.get_home(0)).unwrap().unwrap();
    for signal in [Signal::HUP, Signal::USR1] {
        fs::rename(&path, path.with_extension("1")).unwrap();
        process.send_signal(signal).unwrap();
        wait_until("the server creates the file", || path.exists());
    }
    process.send_signal(Signal::TERM).unwrap();
    wait_until("the new file has the last line", || cluster.read_log(0).ends_with("stopped\n"));
}

#[test]
fn the_version_names_the_build_and_the_peer_protocol() {
    let cluster = TestCluster::start(1, 0);
    let status = Probe::new(&cluster, 0).fetch_status().body;
    let printed = run_rampart(cluster.get_directory(), "--version").expect_success();
    assert_eq!(printed, format!("rampart {}\n", status.version));
    let build = status.version.strip_prefix(concat!(env!("CARGO_PKG_VERSION"), "+")).unwrap();
    assert!(build[..12].bytes().all(|byte| byte.is_ascii_hexdigit()), "{printed}");
    assert!(build.ends_with(&format!("peer protocol {PEER_PROTOCOL_VERSION})")), "{printed}");
    assert_eq!(status.peer_protocol_version, PEER_PROTOCOL_VERSION);
    wait_until("the version is logged", || cluster.read_log(0).contains(&status.version));
}

#[test]
fn a_prover_that_is_too_slow_for_the_day_is_reported() {
    let cluster = TestCluster::start_with(1, |spec| spec.parameters.day_iterations = 1 << 45);
    let probe = Probe::new(&cluster, 0);
    assert!(probe.wait_for_cause(CauseCode::SlowProver).message.ends_with("is 1.0 h"));
    let progress = probe.fetch_status().body.day_progress;
    assert!(progress.chain_duration_ms > progress.day_min_duration_ms, "{progress:?}");
    wait_until("the cause is logged", || {
        cluster.read_log(0).contains("WARN the prover is too slow")
    });
}

/// In the idle scheduling class alone, these three days would take several times [`TIMEOUT`].
#[test]
fn days_pass_beside_busy_threads_on_the_core_of_the_prover() {
    support::cores::reserve_cores();
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    // Threads and processes inherit the affinity.
    sched_setaffinity(None, &cores).unwrap();
    let lifetime = Arc::new(());
    for _ in 0..2 {
        let lifetime = Arc::downgrade(&lifetime);
        thread::spawn(move || while lifetime.strong_count() > 0 {});
    }
    let cluster = TestCluster::start_with(1, |spec| {
        spec.parameters.day_min_duration_ms = 2000;
        spec.parameters.day_iterations = calibrate_day_iterations(Duration::from_millis(300));
    });
    let probe = Probe::new(&cluster, 0);
    wait_until("three days have passed", || probe.fetch_status().label.day.0 >= 3);
}
