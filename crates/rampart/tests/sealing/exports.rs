//! An export counts only objects that hold this server's log, and `storage verify` proves one log.

#[path = "mock_s3.rs"]
mod mock_s3;

use crate::stores::{has_exported_body, list_objects, restart_with, save_post};
use crate::support::command::{CommandResult, RunningCommand, run_rampart};
use crate::support::{TestCluster, mirror::TestMirror, probe::Probe, wait_until};
use crate::{register_accounts, start_cluster, wait_for_seals};
use rampart::cluster::Signal;
use rampart_server::stores::{HistorySource, SegmentReader};
use rampart_server::{Config, Home, RollbackDetector};
use rampart_types::api::{CauseCode, DiskLimit};
use rampart_types::{Entry, Position};
use std::path::{Path, PathBuf};
use std::sync::{Arc, atomic::AtomicBool, atomic::Ordering::Relaxed};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

fn format_url(path: &Path) -> String {
    format!("file://{}", path.display())
}

/// Makes `server` export to the subdirectory `name` of the cluster, and returns that path.
fn start_export(cluster: &mut TestCluster, server: usize, name: &str) -> PathBuf {
    let path = cluster.get_directory().join(name);
    restart_with(cluster, server, |config| config.export_url = Some(format_url(&path)));
    path
}

fn list_segments(path: &Path) -> Vec<PathBuf> {
    list_objects(&format_url(path), "segment-").iter().map(|name| path.join(name)).collect()
}

fn verify_export(cluster: &TestCluster, path: &Path, options: &str) -> CommandResult {
    let arguments = format!("storage verify {} --genesis genesis.json{options}", format_url(path));
    run_rampart(cluster.get_directory(), &arguments)
}

/// Returns the last position of the export, once that is valid and `server` reports it as complete.
fn wait_for_valid_export(cluster: &TestCluster, server: usize, path: &Path) -> Position {
    let (probe, mut position) = (Probe::new(cluster, server), Position(0));
    wait_until("the export is complete and valid", || {
        let history = probe.fetch_status().body.history;
        position = history.sealed_position;
        let report = serde_json::from_str(&verify_export(cluster, path, " --json").stdout);
        history.unexported_segment_count == 0
            && report.is_ok_and(|it: serde_json::Value| it["entry_count"] == position.0)
    });
    position
}

fn assert_equal_entries(cluster: &TestCluster, path: &Path, last_position: Position) {
    let mut sources = [format_url(path), cluster.get_url(0)]
        .map(|url| HistorySource::open(&url, &cluster.federation).unwrap());
    for position in (1..=last_position.0).step_by(64).map(Position) {
        let [exported, served] = sources.each_mut().map(|it| it.read_entries(position).unwrap());
        assert!(exported == served, "the stripes at position {position} differ");
    }
}

fn flip_bit(path: &Path, select_offset: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let offset = select_offset(bytes.len());
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn resume_with_discards(cluster: &TestCluster) {
    for (step, servers) in [("export", 0..4), ("plan", 0..1), ("sign", 0..4), ("finish", 0..4)] {
        for server in servers {
            let arguments = format!("resume {step} --home server-{server} --dir resume");
            let result = run_rampart(cluster.get_directory(), &arguments);
            if result.exit_code != Some(0) {
                let (_, text) = result.stderr.split_once("--discard-after ").expect(&result.stderr);
                let position = text.split(|it: char| !it.is_ascii_digit()).next().unwrap();
                let arguments = format!("{arguments} --discard-after {position}");
                run_rampart(cluster.get_directory(), &arguments).expect_success();
            }
        }
    }
}

/// Returns the entries of all objects in `path` whose names start with `prefix`, by position.
fn read_object_entries(
    cluster: &TestCluster,
    path: &Path,
    prefix: &str,
) -> BTreeMap<Position, Entry> {
    let mut entries = BTreeMap::new();
    for name in list_objects(&format_url(path), prefix) {
        // The server may have replaced the object since the listing.
        let Ok(bytes) = fs::read(path.join(name)) else { continue };
        let mut reader = SegmentReader::new(&bytes[..]).unwrap();
        while let Some(page) = reader.read_page().unwrap() {
            let (page_entries, _) = page.verify_inclusion(&cluster.federation.id).unwrap();
            entries.extend(page_entries.into_iter().map(|entry| (entry.position, entry)));
        }
    }
    entries
}

/// Signs a registration with `body` and the key `BODY.json`, saves it through server 1, and returns its position.
fn submit_body(cluster: &TestCluster, body: &str) -> Position {
    let url = cluster.get_url(1);
    let arguments =
        format!("submit --json --server {url} --key {body}.json --kind registration --body {body}");
    let reply = run_rampart(cluster.get_directory(), &arguments).expect_json(0);
    Position(reply["entry"]["position"].as_u64().unwrap())
}

#[test]
fn a_resume_moves_void_entries_to_erasable_objects_and_verify_refuses_two_branches() {
    let mut cluster = start_cluster();
    let path = start_export(&mut cluster, 1, "export");
    register_accounts(&cluster, 0..300);
    cluster.kill(0);
    for arguments in ["erased.json --test-account 5001", "kept.json --test-account 5002"] {
        run_rampart(cluster.get_directory(), &format!("keygen --output {arguments}"))
            .expect_success();
    }
    let [erased_position, kept_position] = ["erased", "kept"].map(|it| submit_body(&cluster, it));
    register_accounts(&cluster, 300..1700);
    wait_for_seals(&Probe::new(&cluster, 1), 4);
    wait_for_valid_export(&cluster, 1, &path);
    (1..4).for_each(|server| cluster.wipe(server));
    let mut void_entries =
        read_object_entries(&cluster, &path, "segment-").split_off(&erased_position);
    assert!(!void_entries[&kept_position].is_stub());
    let void_objects: Vec<_> =
        list_segments(&path).into_iter().map(|it| (fs::read(&it).unwrap(), it)).collect();
    (0..4).for_each(|server| cluster.start_server(server));
    let probes = [0, 1, 2, 3].map(|server| Probe::new(&cluster, server));
    wait_until("the servers have equal logs", || {
        let indexes = probes.each_ref().map(|it| it.fetch_status().body.commit_index);
        indexes.iter().all(|it| *it == indexes[0] && it.0 > 0)
    });
    (0..4).for_each(|server| cluster.kill(server));
    resume_with_discards(&cluster);
    (0..4).for_each(|server| cluster.start_server(server));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    register_accounts(&cluster, 2000..4600);
    wait_for_seals(&probes[1], void_objects.len() as u64 + 2);
    assert_equal_entries(&cluster, &path, wait_for_valid_export(&cluster, 1, &path));
    let has_entries = |cluster: &TestCluster, expected: &BTreeMap<Position, Entry>| {
        let entries = read_object_entries(cluster, &path, "void-");
        expected.iter().all(|(position, entry)| entries.get(position) == Some(entry))
    };
    assert!(has_entries(&cluster, &void_entries), "the export has lost void entries");

    // The event has another ID and position than the void one with its body.
    let position = submit_body(&cluster, "erased");
    run_rampart(cluster.get_directory(), &format!("erase --home server-1 --position {position}"))
        .expect_success();
    void_entries.get_mut(&erased_position).unwrap().remove_body();
    let is_erased = |cluster: &TestCluster| {
        let names = list_objects(&format_url(&path), "void-");
        let first_positions = BTreeSet::from_iter(names.iter().map(|it| it.split('-').nth(1)));
        first_positions.len() == names.len() && has_entries(cluster, &void_entries)
    };
    wait_until("the void body is gone", || is_erased(&cluster));

    // Release 0.4.0 has left such exports.
    cluster.kill(1);
    void_objects.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    verify_export(&cluster, &path, "").expect_failure(1, "different logs");
    cluster.start_server(1);
    cluster.wait_until_current(&[1]);
    assert_equal_entries(&cluster, &path, wait_for_valid_export(&cluster, 1, &path));
    wait_until("the void body is gone again", || is_erased(&cluster));
}

#[test]
fn verify_names_each_damaged_object_and_the_server_replaces_it() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (32 << 10, 64);
        parameters.day_min_duration_ms = 1000;
    });
    let path = start_export(&mut cluster, 0, "export");
    wait_until("day 0 is exported", || path.join("day-proof-0").exists());
    let post_position = save_post(&cluster);
    register_accounts(&cluster, 10..1000);
    wait_for_seals(&Probe::new(&cluster, 0), 3);
    wait_for_valid_export(&cluster, 0, &path);
    let (url, complete_path) = (format_url(&path), list_segments(&path).remove(0));
    let erase = |cluster: &TestCluster, option| {
        let arguments = format!("erase --home server-0 --position {post_position}{option}");
        run_rampart(cluster.get_directory(), &arguments).expect_success()
    };
    erase(&cluster, "");
    wait_until("the body is gone", || {
        !complete_path.exists() && has_exported_body(&cluster, &url, post_position) == Some(false)
    });
    let stub_object = fs::read(&list_segments(&path)[0]).unwrap();
    erase(&cluster, " --undo");
    wait_until("the body is back", || {
        complete_path.exists() && has_exported_body(&cluster, &url, post_position) == Some(true)
    });
    let position = wait_for_valid_export(&cluster, 0, &path);
    let read_end = || fs::read_to_string(path.join("last-position")).unwrap_or_default();
    wait_until("the export states its end", || read_end().trim().parse().ok() >= Some(position.0));
    cluster.kill(0);

    let segments = list_segments(&path);
    let paths = [&path.join("day-proof-0"), &path.join("genesis.json"), &segments[1]];
    for object_path in paths {
        let bytes = fs::read(object_path).unwrap();
        fs::write(object_path, &bytes[..bytes.len() / 2]).unwrap();
        let name = object_path.file_name().unwrap().to_str().unwrap();
        verify_export(&cluster, &path, "").expect_failure(1, name);
        fs::remove_file(object_path).unwrap();
        assert_eq!(verify_export(&cluster, &path, "").exit_code, Some(1), "{name}");
        fs::write(object_path, bytes).unwrap();
    }
    let text = verify_export(&cluster, &path, &format!(" --min-position {position}"));
    assert!(text.expect_success().contains("valid up to position"));
    verify_export(&cluster, &path, " --min-position 99999").expect_failure(1, "ends at position");
    segments[2..].iter().for_each(|it| fs::remove_file(it).unwrap());
    verify_export(&cluster, &path, "").expect_failure(1, "ends at position");

    paths.iter().for_each(|path| flip_bit(path, |length| length / 2));
    // This object is valid, but its name does not account for its stub.
    fs::write(&complete_path, stub_object).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    assert!(wait_for_valid_export(&cluster, 0, &path) >= position);
    wait_until("the body is back", || {
        has_exported_body(&cluster, &url, post_position) == Some(true)
    });
}

#[test]
fn a_segment_that_the_store_corrupts_or_refuses_holds_up_no_other() {
    let mut cluster = start_cluster();
    let (path, is_refusing) =
        (cluster.get_directory().join("export"), Arc::new(AtomicBool::new(true)));
    let (mut names, directory, is_refusal_due) = (Vec::new(), path.clone(), is_refusing.clone());
    let url = mock_s3::start_endpoint(path.clone(), move |request| {
        let is_upload = request.method == "PUT" && request.name.starts_with("segment-");
        if is_upload && !names.contains(&request.name) {
            names.push(request.name.clone());
            request.body[500] ^= u8::from(names.len() == 1);
        }
        // The store has no space for a second revision of the first segment.
        let is_full =
            is_upload && !request.name.ends_with("0000.gz") && directory.join(&names[0]).exists();
        let is_refused = is_refusal_due.load(Relaxed) && names.get(1) == Some(&request.name);
        is_full.then_some(507).or(is_refused.then_some(403))
    });
    restart_with(&mut cluster, 0, |config| config.export_url = Some(url));
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..1500);
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 4);
    wait_until("only the refused segment is missing", || {
        let status = probe.fetch_status().body;
        status.history.unexported_segment_count == 1
            && status.causes.iter().any(|it| it.message.contains("HTTP status 403"))
    });
    assert_eq!(has_exported_body(&cluster, &format_url(&path), position), Some(true));
    run_rampart(cluster.get_directory(), &format!("erase --home server-0 --position {position}"))
        .expect_success();
    wait_until("the body is gone", || {
        has_exported_body(&cluster, &format_url(&path), position) == Some(false)
    });
    is_refusing.store(false, Relaxed);
    wait_for_valid_export(&cluster, 0, &path);
}

#[test]
fn segments_that_a_rollback_has_lost_stay_in_the_export() {
    let mut cluster = start_cluster();
    let path = start_export(&mut cluster, 0, "export");
    register_accounts(&cluster, 0..100);
    let copy_homes = |cluster: &mut TestCluster, source: &str, target: &str| {
        (0..4).for_each(|server| cluster.kill(server));
        for server in 0..4 {
            let [source, target] =
                [source, target].map(|it| cluster.get_directory().join(format!("{it}-{server}")));
            _ = fs::remove_dir_all(&target);
            let status = std::process::Command::new("cp").arg("-a").args([source, target]).status();
            assert!(status.unwrap().success());
            RollbackDetector::confirm_intact(&Home::new(cluster.get_home(server))).unwrap();
        }
        (0..4).for_each(|server| cluster.start_server(server));
        cluster.wait_until_current(&[0, 1, 2, 3]);
    };
    copy_homes(&mut cluster, "server", "backup");
    register_accounts(&cluster, 100..1000);
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 3);
    let position = wait_for_valid_export(&cluster, 0, &path);
    copy_homes(&mut cluster, "backup", "server");
    let cause = probe.wait_for_cause(CauseCode::ExportFailed);
    assert!(cause.message.contains("rolled back"), "{cause}");
    verify_export(&cluster, &path, &format!(" --min-position {position}")).expect_success();
}

#[test]
fn an_unmounted_volume_gets_no_second_export_and_its_segments_count_as_unexported() {
    let mut cluster = start_cluster();
    let [mount_point, volume] = ["mnt", "volume"].map(|it| cluster.get_directory().join(it));
    fs::create_dir(&mount_point).unwrap();
    let path = start_export(&mut cluster, 0, "mnt/export");
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..1000);
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 3);
    wait_for_valid_export(&cluster, 0, &path);
    cluster.kill(0);
    fs::rename(&mount_point, &volume).unwrap();
    fs::create_dir(&mount_point).unwrap();
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.wipe(0);
        }
        cluster.start_server(0);
        wait_until("the server has opened the store", || {
            let causes = probe.fetch_status().body.causes;
            path.exists() || causes.iter().any(|it| it.code == CauseCode::ExportFailed)
        });
        assert!(!path.exists());
        wait_for_seals(&probe, 3);
        let history = probe.fetch_status().body.history;
        assert_eq!(history.unexported_segment_count, history.sealed_segment_count);
    }
    run_rampart(cluster.get_directory(), &format!("erase --home server-0 --position {position}"))
        .expect_success();
    fs::rename(&volume, &mount_point).unwrap();
    wait_until("the body is gone", || {
        has_exported_body(&cluster, &format_url(&path), position) == Some(false)
    });
}

#[test]
fn segments_count_as_unexported_while_the_store_cannot_be_opened() {
    let mut cluster = start_cluster();
    register_accounts(&cluster, 0..1000);
    wait_for_seals(&Probe::new(&cluster, 0), 3);
    start_export(&mut cluster, 0, "missing/export");
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_cause(CauseCode::ExportFailed);
    assert!(probe.fetch_status().body.history.unexported_segment_count >= 3);
}

#[test]
fn a_second_mirror_is_refused_and_the_first_keeps_its_export_after_a_wipe() {
    let cluster = start_cluster();
    let path = cluster.get_directory().join("export");
    let start_mirror = || {
        let mut mirror = TestMirror::start(&cluster, &cluster.get_urls());
        let home = Home::new(cluster.get_directory().join(&mirror.home));
        let export_url = Some(format_url(&path));
        home.write_config(&Config { export_url, ..home.read_config().unwrap() }).unwrap();
        mirror.restart();
        (mirror, home)
    };
    let (mut mirror, home) = start_mirror();
    wait_until("the export is reserved", || path.join("genesis.json").exists());
    let status = start_mirror().0.wait_for_cause("export_failed");
    assert!(status["causes"].to_string().contains("used by another mirror"), "{status}");

    mirror.process = None;
    fs::remove_dir_all(home.get_data_directory()).unwrap();
    mirror.restart();
    register_accounts(&cluster, 0..600);
    wait_until("the first mirror exports", || !list_segments(&path).is_empty());
}

/// Returns a cluster whose server 0 has pruned the post at the returned position.
fn start_pruned_cluster(configure: impl FnOnce(&mut TestCluster)) -> (TestCluster, Position) {
    let mut cluster = TestCluster::start_with(4, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (8 << 10, 32);
        parameters.replay_window = 1000;
    });
    restart_with(&mut cluster, 0, |config| config.max_disk_bytes = Some(DiskLimit::Bytes(1)));
    configure(&mut cluster);
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..2800);
    let probe = Probe::new(&cluster, 0);
    wait_until("the position is pruned", || {
        probe.fetch_status().body.history.first_indexed_position > position + 300
    });
    (cluster, position)
}

#[test]
fn a_damaged_object_of_a_pruned_segment_follows_an_erasure_and_its_undo() {
    let (cluster, position) = start_pruned_cluster(|it| _ = start_export(it, 0, "export"));
    let path = cluster.get_directory().join("export");
    wait_for_valid_export(&cluster, 0, &path);
    // The checksum of gzip, and then an entry.
    let offset_selectors: [fn(usize) -> usize; 2] = [|length| length - 6, |length| length / 2];
    for select_offset in offset_selectors {
        for (option, has_body) in [("", false), (" --undo", true)] {
            flip_bit(&list_segments(&path)[0], select_offset);
            let arguments = format!("erase --home server-0 --position {position}{option}");
            run_rampart(cluster.get_directory(), &arguments).expect_success();
            wait_until("the export follows erased.json", || {
                has_exported_body(&cluster, &format_url(&path), position) == Some(has_body)
                    && list_segments(&path)[0].to_string_lossy().ends_with("0000000000000000.gz")
                        == has_body
            });
        }
    }
    wait_for_valid_export(&cluster, 0, &path);
}

#[test]
fn a_stop_during_the_export_of_a_pruned_segment_does_not_panic() {
    let (mut cluster, _) = start_pruned_cluster(|_| {});
    cluster.kill(0);
    let home = Home::new(cluster.get_home(0));
    for attempt_index in 0..3 {
        let path = cluster.get_directory().join(format!("export-{attempt_index}"));
        // At this rate the export thread almost always waits for its next stripe.
        let (export_url, history_bytes_per_second) = (Some(format_url(&path)), Some(10_000));
        let config = Config { export_url, history_bytes_per_second, ..home.read_config().unwrap() };
        home.write_config(&config).unwrap();
        let mut server = RunningCommand::start(cluster.get_directory(), "run --home server-0");
        wait_until("a segment is exported", || !list_segments(&path).is_empty());
        server.send_signal(Signal::TERM);
        let result = server.wait_for_result();
        assert!(result.exit_code == Some(0) && !result.stderr.contains("panicked"), "{result:?}");
    }
}
