//! `demo`, `cluster up`, `cluster down` and `run` as processes, and the creation of federations.

mod support;

use rampart::cluster::{
    Cluster, FederationSpec, ServerProcess, Signal, create_federation, find_free_ports,
};
use rampart_types::ServerIndex;
use rustix::process::{Pid, kill_process, test_kill_process};
use std::{fs, net::TcpListener, os::unix::fs::MetadataExt, path::Path, time::Duration};
use support::{
    command::{CommandResult, RunningCommand, run_rampart},
    wait_until,
};
use tempfile::TempDir;

/// A working directory that stops the cluster in its subdirectory `dev` when it is dropped.
struct Workspace(TempDir);

impl Workspace {
    fn new() -> Self {
        support::cores::reserve_cores();
        Self(TempDir::new().unwrap())
    }

    fn run_command(&self, arguments: &str) -> CommandResult {
        run_rampart(self.0.path(), arguments)
    }

    fn read_cluster(&self) -> Cluster {
        Cluster::read(&self.0.path().join("dev")).unwrap()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.run_command("cluster down --dir dev");
    }
}

fn count_running_servers(cluster: &Cluster) -> usize {
    cluster.servers.iter().filter_map(|server| ServerProcess::find(&server.home).unwrap()).count()
}

/// Asserts that the servers of `cluster` have exited and their parent has reaped them.
fn assert_processes_absent(cluster: &Cluster) {
    for server in &cluster.servers {
        let pid = Pid::from_raw(server.pid.unwrap() as i32).unwrap();
        assert!(test_kill_process(pid).is_err(), "server {} is running", server.index);
    }
}

fn assert_directory_empty(directory: &Path) {
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

#[test]
fn detached_servers_keep_running_if_stdout_is_a_closed_pipe() {
    let workspace = Workspace::new();
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = std::process::Command::new(support::PROGRAM);
    command.args("cluster up --servers 1 --dir dev --detach".split(' '));
    let status = command.current_dir(&workspace.0).stdout(writer).status().unwrap();
    assert_eq!((status.code(), count_running_servers(&workspace.read_cluster())), (Some(0), 1));
}

#[test]
fn a_warning_does_not_fail_a_command_whose_stderr_is_a_closed_pipe() {
    let workspace = Workspace::new();
    workspace.run_command("cluster up --servers 1 --dir dev --detach").expect_success();
    workspace.run_command("cluster down --dir dev").expect_success();
    fs::write(workspace.read_cluster().servers[0].home.join("signed-plan.bin"), "x").unwrap();
    let arguments = "resume export --home dev/server-0 --dir resume";
    workspace.run_command(arguments).expect_failure(0, "is unreadable, and ignored");
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = std::process::Command::new(support::PROGRAM);
    command.args(arguments.split(' ')).current_dir(&workspace.0).stderr(writer);
    assert_eq!(command.output().unwrap().status.code(), Some(0));
}

#[test]
fn up_starts_a_server_that_exits_during_its_wait() {
    let workspace = Workspace::new();
    workspace.run_command("cluster up --servers 1 --dir dev --detach").expect_success();
    let home = &workspace.read_cluster().servers[0].home;
    let mut process = ServerProcess::find(home).unwrap().unwrap();
    process.kill().unwrap();
    // Like a killed process that is still exiting, this holds the lock and answers no request.
    fs::write(home.join("server.pid"), i32::MAX.to_string()).unwrap();
    let pid_file = fs::File::open(home.join("server.pid")).unwrap();
    pid_file.lock().unwrap();
    let mut up = RunningCommand::start(workspace.0.path(), "cluster up --dir dev --detach");
    wait_until("`up` has skipped the server", || {
        workspace.read_cluster().servers[0].pid == Some(i32::MAX as u32)
    });
    pid_file.unlock().unwrap();
    up.wait_for_result().expect_success();
    assert_eq!(count_running_servers(&workspace.read_cluster()), 1);
}

#[test]
fn down_also_stops_the_servers_that_a_waiting_up_restarts() {
    let workspace = Workspace::new();
    workspace.run_command("cluster up --servers 1 --dir dev --detach").expect_success();
    let home = &workspace.read_cluster().servers[0].home;
    ServerProcess::find(home).unwrap().unwrap().send_signal(Signal::STOP).unwrap();
    let manifest_path = workspace.0.path().join("dev/cluster.json");
    let read_write_time = || fs::metadata(&manifest_path).unwrap().modified().unwrap();
    let write_time = read_write_time();
    let mut up = RunningCommand::start(workspace.0.path(), "cluster up --dir dev --detach");
    wait_until("`up` has skipped the server", || read_write_time() != write_time);
    workspace.run_command("cluster down --dir dev").expect_success();
    up.wait_for_result();
    assert_eq!(count_running_servers(&workspace.read_cluster()), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn down_spares_a_process_that_has_the_pid_of_a_server_in_another_namespace() {
    let workspace = Workspace::new();
    workspace.run_command("cluster up --servers 1 --dir dev --detach").expect_success();
    let mut command = std::process::Command::new("cat");
    let mut unrelated_process = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let path = workspace.read_cluster().servers[0].home.join("server.pid");
    let original_pid = fs::read(&path).unwrap();
    fs::write(&path, unrelated_process.id().to_string()).unwrap();
    let mut down = RunningCommand::start(workspace.0.path(), "cluster down --dir dev");
    wait_until("a process exits", || {
        count_running_servers(&workspace.read_cluster()) == 0
            || unrelated_process.try_wait().unwrap().is_some()
    });
    fs::write(&path, original_pid).unwrap();
    // `wait` closes its standard input.
    assert_eq!(unrelated_process.wait().unwrap().code(), Some(0));
    down.wait_for_result().expect_success();
}

#[test]
#[cfg(target_os = "linux")]
fn up_ignores_sighup_under_nohup() {
    use std::io::BufRead;
    let workspace = Workspace::new();
    let mut command = std::process::Command::new("nohup");
    command.arg(support::PROGRAM).args("cluster up --servers 1 --dir dev".split(' '));
    command.current_dir(&workspace.0).stdout(std::process::Stdio::piped());
    let mut process = command.spawn().unwrap();
    let mut lines = std::io::BufReader::new(process.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Press Ctrl-C")));
    kill_process(Pid::from_child(&process), Signal::HUP).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let running_count = count_running_servers(&workspace.read_cluster());
    kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    assert_eq!((process.wait().unwrap().code(), running_count), (Some(0), 1));
}

#[test]
fn demo_shows_an_account_ageing_and_cleans_up() {
    support::cores::reserve_cores();
    let directory = TempDir::new().unwrap();
    let report = run_rampart(directory.path(), "demo --json").expect_json(0);
    let get_day = |name: &str| report[name]["entry"]["day"].as_u64().unwrap();
    assert_eq!(report["rejected_post"]["entry"]["verdict"], "account_too_young");
    assert_eq!(report["accepted_post"]["entry"]["verdict"], "accepted");
    assert!(get_day("accepted_post") >= get_day("registration") + 3);
    assert_eq!(
        report["mirror_roots"].as_array().unwrap()[..],
        vec![report["mirror_roots"][0].clone(); 4]
    );
    assert_directory_empty(directory.path());
}

#[test]
fn interrupted_demo_cleans_up() {
    support::cores::reserve_cores();
    let directory = TempDir::new().unwrap();
    let mut demo = RunningCommand::start(directory.path(), "demo");
    demo.wait_for_output("2. ");
    let cluster_directory = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let cluster = Cluster::read(&cluster_directory).unwrap();
    demo.send_signal(Signal::INT);
    demo.wait_for_result().expect_failure(1, "interrupted");
    assert_processes_absent(&cluster);
    assert_directory_empty(directory.path());
}

#[test]
fn detached_cluster_restarts_with_its_log() {
    let (workspace, ports) = (Workspace::new(), find_free_ports(8).unwrap());
    let options = format!("--base-port {} --day-seconds 600 --accounts 10", ports.base_port);
    let up = format!("cluster up --servers 4 --dir dev {options} --gc-depth 30 --detach --json");
    let manifest = workspace.run_command(&up).expect_json(0);
    let cluster = workspace.read_cluster();
    assert_eq!(manifest, serde_json::to_value(&cluster).unwrap());
    let url = &cluster.servers[3].api_url;
    assert_eq!(*url, format!("http://127.0.0.1:{}", ports.base_port + 7));
    let parameters = cluster.load_federation().unwrap().get_parameters().clone();
    assert_eq!((parameters.day_min_duration_ms, parameters.gc_depth), (600_000, 30));
    assert_eq!(fs::metadata(cluster.servers[0].home.join("accounts.bin")).unwrap().nlink(), 5);
    workspace.run_command("keygen --output key --test-account 9").expect_success();
    let submit = format!("submit --server {url} --key key --kind moderation --json");
    assert_eq!(workspace.run_command(&submit).expect_json(0)["entry"]["verdict"], "accepted");

    // A second `up` starts only the server that is down.
    ServerProcess::find(&cluster.servers[1].home).unwrap().unwrap().kill().unwrap();
    workspace.run_command(&up).expect_json(0);
    let servers = workspace.read_cluster().servers.into_iter().zip(&cluster.servers);
    let is_pid_kept: Vec<_> = servers.map(|(new, old)| new.pid == old.pid).collect();
    assert_eq!(is_pid_kept, [true, false, true, true]);

    let run_down = || workspace.run_command("cluster down --dir dev --json").expect_json(0);
    assert_eq!(run_down()["stopped_count"], 4);
    assert_eq!(run_down()["stopped_count"], 0);
    workspace
        .run_command("cluster up --servers 5 --dir dev --day-seconds 2 --accounts 10")
        .expect_failure(1, "has --servers 4, not 5 and --day-seconds 600, not 2;");
    workspace.run_command("cluster up --dir dev --detach").expect_success();
    assert_eq!(workspace.run_command(&submit).expect_json(0)["entry"]["position"], 2);
}

#[test]
fn foreground_cluster_survives_a_server_and_stops_on_interrupt() {
    let workspace = Workspace::new();
    let mut up = RunningCommand::start(workspace.0.path(), "cluster up --servers 4 --dir dev");
    up.wait_for_output("Ctrl-C");
    let cluster = workspace.read_cluster();
    ServerProcess::find(&cluster.servers[2].home).unwrap().unwrap().kill().unwrap();
    up.wait_for_output("server 2 exited");
    assert_eq!(count_running_servers(&cluster), 3);
    up.send_signal(Signal::INT);
    up.wait_for_result().expect_success();
    assert_processes_absent(&cluster);
    assert!(workspace.read_cluster().servers.iter().all(|server| server.pid.is_none()));
}

#[test]
fn down_spares_a_process_that_has_a_recorded_pid_but_was_not_started_by_up() {
    let (workspace, ports) = (Workspace::new(), find_free_ports(2).unwrap());
    let up = format!("cluster up --servers 1 --dir dev --base-port {} --detach", ports.base_port);
    workspace.run_command(&up).expect_success();
    let mut cluster = workspace.read_cluster();
    let server = &mut cluster.servers[0];
    ServerProcess::find(&server.home).unwrap().unwrap().kill().unwrap();

    let mut own_server = RunningCommand::start(&server.home, "run --home .");
    let status = format!("status --server {}", server.api_url);
    wait_until("the server answers", || workspace.run_command(&status).exit_code == Some(0));
    // The state after the system has given the dead server's PID to another process.
    server.pid = Some(own_server.get_pid());
    fs::write(server.home.join("server.pid"), own_server.get_pid().to_string()).unwrap();
    cluster.write().unwrap();

    let result = workspace.run_command("cluster down --dir dev --json").expect_json(0);
    assert_eq!(result["stopped_count"], 0);
    workspace.run_command(&status).expect_success();
    own_server.send_signal(Signal::TERM);
    own_server.wait_for_result().expect_success();
}

#[test]
fn failed_start_names_the_cause_and_leaves_no_process() {
    let (workspace, ports) = (Workspace::new(), find_free_ports(8).unwrap());
    let up = format!("cluster up --servers 4 --dir dev --base-port {} --detach", ports.base_port);
    let occupy_port = |offset| {
        let address = format!("127.0.0.1:{}", ports.base_port + offset);
        let listener = TcpListener::bind(&address).unwrap();
        workspace.run_command(&up).expect_failure(1, &format!("cannot listen on {address}"));
        assert_directory_empty(&workspace.0.path().join("dev"));
        (address, listener)
    };
    // The API port of server 2, and then its peer port.
    drop(occupy_port(5));
    let (address, _listener) = occupy_port(4);

    let spec = FederationSpec::for_loopback(4, ports.base_port, Duration::from_secs(20)).unwrap();
    let cluster = create_federation(&workspace.0.path().join("dev"), &spec).unwrap();
    let result = workspace.run_command(&up);
    result.expect_failure(1, "server 2 exited");
    result.expect_failure(1, &address);
    assert_eq!(count_running_servers(&cluster), 0);
}

#[test]
fn up_fails_while_another_cluster_answers_on_its_ports() {
    let (workspaces, ports) = ([Workspace::new(), Workspace::new()], find_free_ports(2).unwrap());
    let up = format!("cluster up --servers 1 --dir dev --base-port {} --detach", ports.base_port);
    workspaces[0].run_command(&up).expect_success();
    workspaces[0].run_command("cluster down --dir dev").expect_success();
    workspaces[1].run_command(&up).expect_success();
    let expected = format!("server 0 cannot listen on 127.0.0.1:{}", ports.base_port + 1);
    workspaces[0].run_command(&up).expect_failure(1, &expected);
}

#[test]
fn up_and_down_refuse_invalid_arguments() {
    let workspace = Workspace::new();
    // Like other clusters, these reservations leave no 2,048 consecutive ports for 1,024 servers.
    let reserve_block = |port| std::net::UdpSocket::bind(("127.0.0.1", port));
    let _reservations = Vec::from_iter((22_016..32_768).step_by(2016).map(reserve_block));
    let cases = [
        ("up", 1, "--servers is required"),
        ("up --servers 0", 2, "--servers"),
        ("up --servers 5000", 2, "--servers"),
        ("up --servers 4 --accounts 40000001", 2, "--accounts"),
        ("up --servers 4 --day-seconds 0", 2, "expected 0.001 to"),
        ("up --servers 4 --day-seconds NaN", 2, "expected 0.001 to"),
        ("up --servers 4 --base-port 65530", 1, "need ports 65530 to 65537"),
        ("up --servers 4 --gc-depth 1", 1, "gc_depth is 1"),
        ("up --servers 1024 --gc-depth 1000", 1, "need about 4636 GB of memory"),
        ("up --servers 1024 --gc-depth 1000 --accounts 12000000", 1, "need about 4845 GB"),
        ("up --servers 4 --round-interval-ms 0", 1, "round_interval_ms is 0"),
        ("down", 1, "cannot read dev/cluster.json"),
    ];
    for (arguments, exit_code, cause) in cases {
        let result = workspace.run_command(&format!("cluster {arguments} --dir dev"));
        result.expect_failure(exit_code, cause);
    }
    assert_directory_empty(&workspace.0.path().join("dev"));
}

#[test]
fn hosts_with_one_seed_create_their_own_homes_of_one_federation() {
    let directory = TempDir::new().unwrap();
    let mut spec = FederationSpec::for_loopback(3, 7100, Duration::from_secs(20)).unwrap();
    spec.test_account_count = 5000;
    let mut create = |name: &str, seed, index, cache_name: Option<&str>| {
        (spec.seed, spec.local_indexes) = (Some([seed; 32]), Some(vec![ServerIndex(index)]));
        spec.account_cache_directory = cache_name.map(|name| directory.path().join(name));
        let cluster = create_federation(&directory.path().join(name), &spec).unwrap();
        for server in &cluster.servers {
            assert_eq!(server.home.exists(), server.index.0 == index);
        }
        cluster.load_federation().unwrap().id
    };
    let federation_id = create("uncached", 1, 0, None);
    assert_eq!(create("cache-miss", 1, 1, Some("cache")), federation_id);
    assert_eq!(create("cache-hit", 1, 2, Some("cache")), federation_id);
    assert_ne!(create("other-seed", 2, 0, None), federation_id);
}

/// Returns a workspace whose `dev` is a copy of a stopped cluster of 4 servers, and its ports.
fn create_copied_cluster() -> (Workspace, impl Sized) {
    let workspace = Workspace::new();
    let ports = find_free_ports(8).unwrap();
    let options = format!("--servers 4 --base-port {} --detach", ports.base_port);
    workspace.run_command(&format!("cluster up --dir dev {options}")).expect_success();
    workspace.run_command("cluster down --dir dev").expect_success();
    let [directory, original] = ["dev", "original"].map(|name| workspace.0.path().join(name));
    fs::rename(&directory, &original).unwrap();
    let status = std::process::Command::new("cp").arg("-a").args([original, directory]).status();
    assert!(status.unwrap().success());
    (workspace, ports)
}

#[test]
fn a_copy_of_a_stopped_cluster_starts_only_after_its_confirmation() {
    let (workspace, _ports) = create_copied_cluster();
    for _ in 0..2 {
        let result = workspace.run_command("cluster up --dir dev --detach");
        result.expect_failure(1, "run `rampart confirm-intact --dir ");
    }
    let result = workspace.run_command("confirm-intact --dir dev --json");
    assert_eq!(result.expect_json(0)["confirmed_count"], 4);
    workspace.run_command("cluster up --dir dev --detach").expect_success();
    assert_eq!(count_running_servers(&workspace.read_cluster()), 4);
}

#[test]
fn a_copy_of_a_cluster_with_an_empty_data_directory_starts() {
    let (workspace, _ports) = create_copied_cluster();
    let data_directory = workspace.0.path().join("dev/server-3/data");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::create_dir(&data_directory).unwrap();
    workspace.run_command("confirm-intact --dir dev").expect_success();
    workspace.run_command("cluster up --dir dev --detach").expect_success();
    assert_eq!(count_running_servers(&workspace.read_cluster()), 4);
}

#[test]
fn a_copy_of_a_cluster_with_a_wiped_server_starts_after_a_failed_call() {
    let (workspace, _ports) = create_copied_cluster();
    let get_data_directory = |index| workspace.0.path().join(format!("dev/server-{index}/data"));
    fs::remove_dir_all(get_data_directory(3)).unwrap();
    let lock = rampart_storage::FileDisk::open(&get_data_directory(1)).unwrap();
    workspace.run_command("confirm-intact --dir dev").expect_failure(1, "cannot lock");
    drop(lock);
    workspace.run_command("confirm-intact --dir dev").expect_success();
    workspace.run_command("cluster up --dir dev --detach").expect_success();
    assert_eq!(count_running_servers(&workspace.read_cluster()), 4);
}

#[test]
fn the_home_of_a_former_member_confirms_no_copy() {
    let workspace = Workspace::new();
    for command in ["up --servers 1 --detach", "add", "remove --server 0"] {
        workspace.run_command(&format!("cluster {command} --dir dev")).expect_success();
    }
    let home = workspace.0.path().join("dev/server-1");
    support::wait_until("the home has the chain", || {
        rampart_server::Home::new(&home).read_chain().unwrap().len() == 2
    });
    workspace.run_command("cluster down --dir dev").expect_success();
    let original = workspace.0.path().join("original");
    fs::rename(&home, &original).unwrap();
    let status = std::process::Command::new("cp").arg("-a").args([original, home]).status();
    assert!(status.unwrap().success());
    let result = workspace.run_command("cluster up --dir dev --detach");
    result.expect_failure(1, "1 of 1 homes may hold old data");
}
