//! Shards and exports outside `data/`, and the commands that read them.

use crate::support::{TestCluster, command::run_rampart, probe::Probe, wait_until};
use crate::{register_accounts, start_cluster, wait_for_seals};
use rampart_client::ServerClient;
use rampart_server::stores::{HistorySource, StoreUrl};
use rampart_server::{Config, Home};
use rampart_types::Position;
use rampart_types::api::{CauseCode, DiskLimit, ReceiptVerifier};
use std::fs;

pub fn restart_with(cluster: &mut TestCluster, server: usize, update: impl FnOnce(&mut Config)) {
    let home = Home::new(cluster.get_home(server));
    let mut config = home.read_config().unwrap();
    update(&mut config);
    home.write_config(&config).unwrap();
    cluster.restart(server);
    cluster.wait_until_current(&[server]);
}

pub fn build_http_client(url: &str) -> reqwest::blocking::Client {
    let tls = rampart_client::build_tls_config(&url.parse().unwrap());
    reqwest::blocking::Client::builder().tls_backend_preconfigured(tls).no_proxy().build().unwrap()
}

fn format_url(cluster: &TestCluster, name: &str) -> String {
    format!("file://{}/{name}", cluster.get_directory().display())
}

pub fn list_objects(url: &str, prefix: &str) -> Vec<String> {
    let store = url.parse::<StoreUrl>().unwrap().open_store(None);
    store.and_then(|store| store.list_objects(prefix)).unwrap_or_default()
}

pub fn count_local_shards(cluster: &TestCluster, server: usize) -> usize {
    list_objects(&format_url(cluster, &format!("server-{server}/data")), "shard-").len()
}

pub fn wait_for_export(url: &str, position: Position) {
    wait_until("the segments are exported", || {
        HistorySource::open_export(url).is_ok_and(|it| it.get_last_position() >= position)
    });
}

/// Returns whether the export has the body at `position`, or `None` during a rewrite.
pub fn has_exported_body(cluster: &TestCluster, url: &str, position: Position) -> Option<bool> {
    let names = list_objects(url, &format!("segment-{:020}-", 1));
    let entries =
        HistorySource::open(url, &cluster.federation).ok()?.read_entries(position).ok()?;
    (names.len() == 1).then(|| !entries[0].is_stub())
}

/// Saves a post in the first segment, and returns its position.
pub fn save_post(cluster: &TestCluster) -> Position {
    let directory = cluster.get_directory();
    register_accounts(cluster, 0..10);
    run_rampart(directory, "keygen --output key.json --test-account 5000").expect_success();
    let url = cluster.get_url(0);
    let arguments =
        format!("submit --json --server {url} --key key.json --kind registration --body hello");
    Position(
        run_rampart(directory, &arguments).expect_json(0)["entry"]["position"].as_u64().unwrap(),
    )
}

#[test]
fn shards_move_to_a_directory_and_an_import_restores_them() {
    let mut cluster = start_cluster();
    register_accounts(&cluster, 0..1000);
    wait_for_seals(&Probe::new(&cluster, 0), 3);
    let (shard_url, export_url) = (format_url(&cluster, "shards"), format_url(&cluster, "export"));
    restart_with(&mut cluster, 0, |config| {
        (config.shard_store_url, config.export_url) =
            (Some(shard_url.clone()), Some(export_url.clone()))
    });
    wait_until("the shards have moved", || count_local_shards(&cluster, 0) == 0);
    restart_with(&mut cluster, 1, |config| config.shard_store_url = Some(shard_url.clone()));
    let cause = Probe::new(&cluster, 1).wait_for_cause(CauseCode::ShardStoreFailed);
    assert!(cause.message.contains("used by another server (member-"), "{cause}");
    wait_until("the cause is logged", || cluster.read_log(1).contains("used by another server"));

    // Each seal now needs both servers.
    cluster.kill(3);
    register_accounts(&cluster, 1000..2000);
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 6);
    wait_for_export(&export_url, probe.fetch_status().body.history.sealed_position);
    wait_until("the shards have moved", || count_local_shards(&cluster, 0) == 0);
    assert!(Probe::new(&cluster, 1).fetch_status().body.history.unmoved_shard_count >= 3);

    cluster.kill(0);
    let directory = cluster.get_directory().to_owned();
    let paths = ["shard-0-0", "shard-4-0"].map(|name| directory.join("shards").join(name));
    let expected = paths.each_ref().map(|path| fs::read(path).unwrap());
    for url in [export_url.clone(), cluster.get_url(2)] {
        fs::remove_file(&paths[0]).unwrap();
        fs::write(
            &paths[1],
            [&expected[1][..500], &[!expected[1][500]], &expected[1][501..]].concat(),
        )
        .unwrap();
        let report =
            run_rampart(&directory, &format!("storage import {url} --home server-0 --json"));
        assert_eq!(report.expect_json(0)["imported_shard_count"], 2);
        cluster.start_server(0);
        wait_until("the shards have moved", || count_local_shards(&cluster, 0) == 0);
        assert!(paths.each_ref().map(|path| fs::read(path).unwrap()) == expected);
        cluster.kill(0);
    }
    let arguments =
        format!("storage import {export_url} --home server-2 --all-fragments --segment");
    run_rampart(&directory, &format!("{arguments} 99"))
        .expect_failure(1, "segment 99 is not sealed");
    run_rampart(&directory, &format!("{arguments} 1")).expect_success();
    let shard = fs::read(directory.join("server-2/data/shard-1-0")).unwrap();
    assert_eq!(shard[..4], (171u32 + 256).to_le_bytes());
}

#[test]
fn an_export_verifies_follows_erasures_and_exposes_damage() {
    let mut cluster = start_cluster();
    let url = format_url(&cluster, "export");
    restart_with(&mut cluster, 0, |config| config.export_url = Some(url.clone()));
    let position = save_post(&cluster);
    // These bodies make the first stripe long enough for compression.
    for _ in 0..4 {
        let (url, body) = (cluster.get_url(0), "x".repeat(256));
        let arguments = format!("submit --server {url} --key key.json --kind vote --body {body}");
        run_rampart(cluster.get_directory(), &arguments).expect_success();
    }
    register_accounts(&cluster, 10..1000);
    let (probe, directory) = (Probe::new(&cluster, 0), cluster.get_directory().to_owned());
    wait_for_seals(&probe, 3);
    let sealed_position = probe.fetch_status().body.history.sealed_position;
    wait_for_export(&url, sealed_position);
    assert_eq!(has_exported_body(&cluster, &url, position), Some(true));
    let genesis_path = cluster.get_genesis_path();
    let verify_export = || {
        run_rampart(
            &directory,
            &format!("storage verify {url} --json --genesis {}", genesis_path.display()),
        )
    };
    assert!(verify_export().expect_json(0)["entry_count"].as_u64() >= Some(sealed_position.0));

    run_rampart(&directory, &format!("erase --home server-0 --position {position}"))
        .expect_success();
    wait_until("the body is gone", || has_exported_body(&cluster, &url, position) == Some(false));
    assert_eq!(verify_export().expect_json(0)["withheld_body_count"], 1);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let page = runtime.block_on(ServerClient::new(&cluster.get_url(0)).unwrap().get_stripe(0, 0));
    let verifier = ReceiptVerifier::new(cluster.federation.clone()).unwrap();
    let (entries, _) = verifier.verify_page_with_stubs(&page.unwrap().body).unwrap();
    assert!(entries.len() == 64 && entries[position.0 as usize - 1].is_stub());
    let stripe_url = format!("{}/v1/stripes/0?offset=1", cluster.get_url(1));
    let request = build_http_client(&stripe_url).get(&stripe_url);
    let reply = request.header("Accept-Encoding", "gzip").send().unwrap();
    assert!(reply.headers().contains_key("Content-Encoding"));
    let page = borsh::from_reader(&mut flate2::read::GzDecoder::new(reply)).unwrap();
    let entries = verifier.verify_page(&page).unwrap();
    assert_eq!((entries[0].position, entries.len()), (Position(2), 63));
    let paths = ["1?offset=64", "1?from=1", "x", "9007199254740992", "1000"];
    let statuses = paths.map(|path| probe.fetch_http_status(&format!("/v1/stripes/{path}")));
    assert_eq!(statuses, [400, 400, 400, 400, 404]);
    run_rampart(
        &directory,
        &format!("storage import {url} --home server-1 --segment 0 --all-fragments"),
    )
    .expect_failure(1, &format!("withholds the body at position {position}"));
    run_rampart(&directory, &format!("erase --home server-0 --position {position} --undo"))
        .expect_success();
    let first_name = || list_objects(&url, "segment-")[0].clone();
    wait_until("the body is back", || {
        has_exported_body(&cluster, &url, position) == Some(true)
            && first_name().ends_with("0000.gz")
    });

    cluster.kill(0);
    let path = directory.join("export").join(&list_objects(&url, "segment-")[1]);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, [&bytes[..3000], &[!bytes[3000]], &bytes[3001..]].concat()).unwrap();
    assert_eq!(verify_export().exit_code, Some(1));
    fs::write(&path, &bytes[..bytes.len() - 2]).unwrap();
    verify_export().expect_failure(1, "cannot read segment-");
    fs::remove_file(&path).unwrap();
    verify_export().expect_failure(1, "the export has no segment with position");
    cluster.start_server(0);
    wait_until("the segment is exported again", || path.exists());
    verify_export().expect_json(0);
}

#[test]
fn an_audit_starts_at_genesis_with_an_export_or_an_archive() {
    let mut cluster = start_cluster();
    let url = format_url(&cluster, "export");
    restart_with(&mut cluster, 0, |config| config.export_url = Some(url.clone()));
    register_accounts(&cluster, 0..6000);
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 18);
    cluster.wipe(3);
    // The first reply of the backfill uses up a long time of this rate.
    restart_with(&mut cluster, 3, |config| config.upload_bytes_per_second = Some(100_000));
    wait_for_export(&url, probe.fetch_status().body.history.sealed_position);
    let run_audit = |arguments: &str| {
        run_rampart(
            cluster.get_directory(),
            format!("audit --json --home server-3 {arguments}").trim_end(),
        )
    };
    assert!(run_audit("").expect_json(0)["first_position"].as_u64() > Some(3000));
    for url in [url.clone(), cluster.get_url(1)] {
        let report = run_audit(&format!("--history {url}")).expect_json(0);
        assert!(report["first_position"] == 1 && report["entry_count"].as_u64() > Some(6000));
    }
    run_audit(&format!("--history {}", format_url(&cluster, "server-0")))
        .expect_failure(1, "no exported segment");
}

/// Fault case 4 of the design: too few shards remain, and only an export has the entries.
#[test]
fn pruned_segments_are_exported_audited_and_restored_after_the_loss_of_all_shards() {
    let mut cluster = start_cluster();
    for server in 0..4 {
        let url = format_url(&cluster, &format!("shards-{server}"));
        restart_with(&mut cluster, server, |config| {
            (config.max_disk_bytes, config.shard_store_url) = (Some(DiskLimit::Bytes(1)), Some(url))
        });
    }
    let position = save_post(&cluster);
    let directory = cluster.get_directory().to_owned();
    let probe = Probe::new(&cluster, 0);
    std::thread::scope(|scope| {
        let audit_until_pruned = scope.spawn(|| {
            let run_audit =
                || run_rampart(&directory, "audit --json --home server-1").expect_json(0);
            wait_until("an audit starts at a snapshot", || {
                run_audit()["first_position"].as_u64() > Some(1)
            });
        });
        register_accounts(&cluster, 10..4990);
        register_accounts(&cluster, 5010..7000);
        audit_until_pruned.join().unwrap();
    });
    for probe in (0..4).map(|server| Probe::new(&cluster, server)) {
        wait_until("the first segments are pruned", || {
            probe.fetch_status().body.history.first_indexed_position > Position(600)
        });
    }
    let url = format_url(&cluster, "export");
    restart_with(&mut cluster, 0, |config| config.export_url = Some(url.clone()));
    wait_for_export(&url, probe.fetch_status().body.history.sealed_position);
    let report = run_rampart(&directory, &format!("audit --json --home server-1 --history {url}"));
    assert_eq!(report.expect_json(0)["first_position"], 1);

    for (option, has_body) in [("", false), (" --undo", true)] {
        run_rampart(&directory, &format!("erase --home server-0 --position {position}{option}"))
            .expect_success();
        wait_until("the export of the pruned segment follows erased.json", || {
            has_exported_body(&cluster, &url, position) == Some(has_body)
        });
    }

    for server in 0..4 {
        cluster.kill(server);
        fs::remove_file(directory.join(format!("shards-{server}/shard-0-0"))).unwrap();
    }
    let arguments = format!("storage import {url} --home server-1 --segment 0 --all-fragments");
    run_rampart(&directory, &arguments).expect_success();
    (0..4).for_each(|server| cluster.start_server(server));
    wait_until("all members have repaired their shards", || {
        (0..4).all(|server| directory.join(format!("shards-{server}/shard-0-0")).exists())
    });
    let entries = HistorySource::open(&cluster.get_url(3), &cluster.federation)
        .unwrap()
        .read_entries(position);
    assert_eq!(entries.unwrap()[0].get_event().unwrap().get_body(), b"hello");
}
