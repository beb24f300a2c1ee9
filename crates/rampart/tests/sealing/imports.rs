//! `storage import` beside orders, and from a data directory that was moved away.

use crate::orders::start_cluster_with_policy;
use crate::stores::{has_exported_body, list_objects, restart_with, save_post, wait_for_export};
use crate::support::{
    TestCluster, command::run_rampart, mirror::TestMirror, probe::Probe, wait_until,
};
use crate::{register_accounts, wait_for_seals};
use rampart_core::ledger::sealing::ShardStore;
use rampart_server::stores::HistorySource;
use rampart_storage::{DirectoryStore, FileDisk};
use rampart_types::api::DiskLimit;
use rampart_types::{Entry, Position};
use std::{fs, sync::Arc};

fn format_url(cluster: &TestCluster, name: &str) -> String {
    format!("file://{}/{name}", cluster.get_directory().display())
}

fn list_shards(cluster: &TestCluster, server: usize) -> Vec<String> {
    list_objects(&format_url(cluster, &format!("server-{server}/data")), "shard-0-")
}

fn read_first_stripe(cluster: &TestCluster, url: &str) -> Vec<Entry> {
    HistorySource::open(url, &cluster.federation).unwrap().read_entries(Position(1)).unwrap()
}

/// Returns members that have pruned the first segment, and the position of a post in its first stripe.
fn prune_post(max_version: u32) -> (TestCluster, Position) {
    let mut cluster = start_cluster_with_policy();
    for server in 0..4 {
        let export_url = (server == 0).then(|| format_url(&cluster, "export"));
        restart_with(&mut cluster, server, |config| {
            config.vote_version_percent = (max_version == 8).then_some(0);
            (config.max_disk_bytes, config.export_url) = (Some(DiskLimit::Bytes(1)), export_url)
        });
    }
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..2600);
    wait_for_export(&format_url(&cluster, "export"), position);
    for probe in (0..4).map(|server| Probe::new(&cluster, server)) {
        wait_until("the position is pruned", || {
            probe.fetch_status().body.history.first_indexed_position > position
        });
    }
    (cluster, position)
}

fn wait_for_new_generation(cluster: &TestCluster) {
    wait_until("only the new generation is left", || {
        (0..4).all(|it| matches!(&list_shards(cluster, it)[..], [name] if name != "shard-0-0"))
    });
}

/// Enacts an order after the loss of all shards of its segment but one, and imports the segment on one member.
fn import_after_order(protocol_version: u32) {
    let (mut cluster, position) = prune_post(protocol_version);
    let (directory, export_url) =
        (cluster.get_directory().to_owned(), format_url(&cluster, "export"));
    // Server 0 caches the stripe, from which `erasure approve` needs the entry.
    let mut expected = read_first_stripe(&cluster, &cluster.get_url(0));
    expected[position.0 as usize - 1].remove_body();
    if protocol_version == 9 {
        run_rampart(&directory, "proposal create --home server-0 --protocol-version 9")
            .expect_success();
    }
    for server in [0, 2, 3] {
        fs::remove_file(cluster.get_home(server).join("data/shard-0-0")).unwrap();
    }
    let url = cluster.get_url(0);
    let arguments = format!("erasure approve --server {url} --key key.json --position {position}");
    run_rampart(&directory, &arguments).expect_success();
    wait_until("the export has the stub", || {
        has_exported_body(&cluster, &export_url, position) == Some(false)
    });
    // The export has the stub from the approval on, but the import reads the log of server 1.
    wait_until("server 1 has the enacted order", || {
        let arguments = format!("erasure list --json --server {}", cluster.get_url(1));
        run_rampart(&directory, &arguments).expect_json(0)["enacted_target_count"] == 1
    });
    if protocol_version == 9 {
        wait_for_new_generation(&cluster);
    }
    let arguments = format!("storage import {export_url} --home server-1 --segment 0");
    run_rampart(&directory, &format!("{arguments} --all-fragments")).expect_success();
    // A restart ends the pause between two attempts of a repair.
    [2, 3].into_iter().for_each(|server| cluster.restart(server));
    wait_for_new_generation(&cluster);
    // In version 8, the shards of the quorum that has sealed the new generation have the stripe.
    wait_until("the members have their fragments of the stripe", || {
        protocol_version == 8
            || (2..4).all(|server| {
                let url = format_url(&cluster, &format!("server-{server}/data"));
                !list_objects(&url, "shard-spare-1-").iter().all(|it| it.ends_with(".tmp"))
            })
    });
    cluster.kill(1);
    assert_eq!(read_first_stripe(&cluster, &cluster.get_url(3)), expected);
}

#[test]
fn an_import_restores_a_lost_segment_whose_order_is_not_sealed() {
    import_after_order(8);
}

#[test]
fn an_import_restores_a_lost_segment_whose_order_was_sealed_without_its_stripes() {
    import_after_order(9);
}

#[test]
fn an_import_restores_a_stripe_that_was_sealed_with_a_stub_from_a_source_with_or_without_the_body()
{
    let mut cluster = start_cluster_with_policy();
    let directory = cluster.get_directory().to_owned();
    let mirror = TestMirror::start(&cluster, &cluster.get_urls());
    let position = save_post(&cluster);
    mirror.wait_for_status("has the post", |it| {
        it["committed_position"].as_u64() >= Some(position.0)
    });
    for server in 0..4 {
        wait_until("the server has the post", || {
            Probe::new(&cluster, server).fetch_status().label.committed_position >= position
        });
        run_rampart(&directory, &format!("erase --home server-{server} --position {position}"))
            .expect_success();
    }
    run_rampart(&directory, "proposal create --home server-0 --protocol-version 9")
        .expect_success();
    register_accounts(&cluster, 10..200);
    wait_for_seals(&Probe::new(&cluster, 3), 1);
    let path = cluster.get_home(3).join("data/shard-0-0");
    wait_until("server 3 has its shard", || path.exists());
    cluster.kill(3);
    let expected = fs::read(&path).unwrap();
    for (url, is_stub) in [(cluster.get_url(0), true), (mirror.url.clone(), false)] {
        assert_eq!(read_first_stripe(&cluster, &url)[position.0 as usize - 1].is_stub(), is_stub);
        fs::remove_file(&path).unwrap();
        run_rampart(&directory, &format!("storage import {url} --home server-3 --segment 0"))
            .expect_success();
        assert!(fs::read(&path).unwrap() == expected);
    }
}

/// The resolution of a fork moves `data/` away on all servers of one branch.
#[test]
fn an_import_returns_the_shards_of_a_data_directory_that_was_moved_away() {
    let (mut cluster, _) = prune_post(8);
    let directory = cluster.get_directory().to_owned();
    let expected = read_first_stripe(&cluster, &format_url(&cluster, "export"));
    cluster.kill(3);
    fs::rename(directory.join("server-3/data"), directory.join("moved")).unwrap();
    // A server that has stopped during an upload leaves this name.
    fs::rename(directory.join("moved/shard-0-0"), directory.join("moved/shard-0-0.moving"))
        .unwrap();
    for server in 0..2 {
        fs::remove_file(cluster.get_home(server).join("data/shard-0-0")).unwrap();
    }
    cluster.start_server(3);
    cluster.wait_until_current(&[3]);
    let arguments = format!("storage import {} --segment 0", format_url(&cluster, "moved"));
    run_rampart(&directory, &format!("{arguments} --home server-0"))
        .expect_failure(1, "1 shards cannot be imported");
    let report = run_rampart(&directory, &format!("{arguments} --home server-3 --json"));
    assert_eq!(report.expect_json(0)["imported_shard_count"], 1);
    assert_eq!(read_first_stripe(&cluster, &cluster.get_url(0)), expected);
}

/// Copies the first segment's shard and table of `server`, and returns the arguments that import them.
fn copy_first_shard(cluster: &TestCluster, server: usize) -> String {
    let name = format!("moved-{server}");
    let (source, target) =
        (cluster.get_home(server).join("data"), cluster.get_directory().join(&name));
    fs::create_dir(&target).unwrap();
    for file_name in ["shard-0-0", "table-0-0"] {
        fs::copy(source.join(file_name), target.join(file_name)).unwrap();
    }
    format!("storage import {} --home server-{server} --segment 0", format_url(cluster, &name))
}

fn approve_order(cluster: &TestCluster, position: Position) {
    let url = cluster.get_url(0);
    let arguments = format!("erasure approve --server {url} --key key.json --position {position}");
    run_rampart(cluster.get_directory(), &arguments).expect_success();
    wait_for_new_generation(cluster);
}

/// Only the discarded branch of a fork has the order, so its shards lack the sealed form of one stripe.
#[test]
fn an_import_keeps_the_fragments_of_a_stripe_that_a_void_order_has_changed() {
    let (mut cluster, position) = prune_post(8);
    let directory = cluster.get_directory().to_owned();
    let mut expected = read_first_stripe(&cluster, &format_url(&cluster, "export"));
    expected[position.0 as usize - 1].remove_body();
    for server in [1, 2] {
        cluster.kill(server);
        let data = cluster.get_home(server).join("data");
        let old_data = directory.join(format!("old-{server}"));
        fs::create_dir(&old_data).unwrap();
        for name in fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name()) {
            if name != "shard-0-0" {
                fs::copy(data.join(&name), old_data.join(&name)).unwrap();
            }
        }
        cluster.start_server(server);
    }
    approve_order(&cluster, position);
    (0..4).for_each(|server| cluster.kill(server));
    let [mut fragments, other_fragments] = [1, 2].map(|server| {
        let (data, name) = (cluster.get_home(server).join("data"), format!("moved-{server}"));
        fs::rename(&data, directory.join(&name)).unwrap();
        fs::rename(directory.join(format!("old-{server}")), &data).unwrap();
        let url = format_url(&cluster, &name);
        run_rampart(
            &directory,
            &format!("storage import {url} --home server-{server} --segment 0"),
        )
        .expect_success();
        let objects = Arc::new(DirectoryStore(Arc::new(FileDisk::open(&data).unwrap())));
        let store = ShardStore { shards: objects.clone(), tables: objects };
        store.read_spare(Position(1), Position(0)).unwrap().unwrap().assume_root(1 << 20).unwrap()
    });
    fragments.merge(other_fragments);
    let mut bytes = Vec::new();
    expected.iter().for_each(|entry| entry.encode_into(&mut bytes));
    assert!(fragments.decode_stripe().unwrap().starts_with(&bytes));
}

/// Imports shards from before an order on two members, after the loss of all later ones.
fn import_shards_with_erased_body(is_lost_before_order: bool) {
    let (mut cluster, position) = prune_post(9);
    let directory = cluster.get_directory().to_owned();
    run_rampart(&directory, "proposal create --home server-0 --protocol-version 9")
        .expect_success();
    // Server 0 caches the stripe, from which `erasure approve` needs the entry.
    let mut expected = read_first_stripe(&cluster, &cluster.get_url(0));
    expected[position.0 as usize - 1].remove_body();
    let imports = [1, 2].map(|server| copy_first_shard(&cluster, server));
    let data = [0, 1, 2, 3].map(|server| cluster.get_home(server).join("data"));
    if is_lost_before_order {
        data[1..].iter().for_each(|it| fs::remove_file(it.join("shard-0-0")).unwrap());
    }
    approve_order(&cluster, position);
    for server in (0..4).filter(|_| !is_lost_before_order) {
        cluster.kill(server);
        let url = format_url(&cluster, &format!("server-{server}/data"));
        for name in [list_shards(&cluster, server), list_objects(&url, "shard-spare-")].concat() {
            fs::remove_file(data[server].join(name)).unwrap();
        }
    }
    if !is_lost_before_order {
        (0..4).for_each(|server| cluster.start_server(server));
        cluster.wait_until_current(&[0, 1, 2, 3]);
    }
    run_rampart(&directory, &imports[0]).expect_failure(1, "repeat this command");
    // One spare decodes nothing, so the repair cannot have replaced it.
    cluster.restart(1);
    cluster.wait_until_current(&[1]);
    assert!(data[1].join("shard-spare-1-0").exists());
    wait_until("both imports have succeeded", || {
        imports.each_ref().map(|it| run_rampart(&directory, it).exit_code) == [Some(0); 2]
    });
    for server in [1, 2] {
        let original = fs::read(directory.join(format!("moved-{server}/shard-0-0"))).unwrap();
        for name in list_shards(&cluster, server).iter().filter(|it| !it.ends_with(".tmp")) {
            assert!(fs::read(data[server].join(name)).unwrap() != original, "{name} has the body");
        }
        assert!(!data[server].join("shard-spare-1-0").exists());
    }
    // Server 1 supplies the stripe alone, because no other member need have finished its repair.
    [0, 2].into_iter().for_each(|server| cluster.kill(server));
    assert_eq!(read_first_stripe(&cluster, &cluster.get_url(3)), expected);
}

#[test]
fn an_import_of_shards_does_not_return_the_body_of_an_order_that_was_sealed_without_its_stripe() {
    import_shards_with_erased_body(true);
}

#[test]
fn an_import_of_shards_from_before_an_order_restores_the_new_generation() {
    import_shards_with_erased_body(false);
}
