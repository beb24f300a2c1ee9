//! A member that has lost its shards, or cannot reach them.

use crate::orders::start_cluster_with_policy;
use crate::stores::{list_objects, restart_with, save_post};
use crate::support::{TestCluster, command::run_rampart, probe::Probe, wait_until};
use crate::{register_accounts, start_cluster, wait_for_seals};

fn format_url(cluster: &TestCluster, name: &str) -> String {
    format!("file://{}/{name}", cluster.get_directory().display())
}

#[test]
fn a_member_that_restarts_without_its_store_keeps_sealing() {
    let mut cluster = start_cluster();
    let (url, directory) = (format_url(&cluster, "shards"), cluster.get_directory().to_owned());
    restart_with(&mut cluster, 0, |config| config.shard_store_url = Some(url.clone()));
    register_accounts(&cluster, 0..500);
    wait_until("a shard has moved", || !list_objects(&url, "shard-").is_empty());
    cluster.kill(0);
    std::fs::rename(directory.join("shards"), directory.join("unmounted")).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    cluster.kill(3);
    register_accounts(&cluster, 500..2000);
    wait_for_seals(&Probe::new(&cluster, 0), 6);
}

#[test]
fn a_wiped_member_deletes_the_replaced_generation_in_its_store() {
    let mut cluster = start_cluster_with_policy();
    let (url, directory) = (format_url(&cluster, "shards"), cluster.get_directory().to_owned());
    restart_with(&mut cluster, 3, |config| config.shard_store_url = Some(url.clone()));
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..300);
    wait_until("the shard has moved", || !list_objects(&url, "shard-0-0").is_empty());
    cluster.wipe(3);
    let server = cluster.get_url(0);
    let arguments =
        format!("erasure approve --server {server} --key key.json --position {position}");
    run_rampart(&directory, &arguments).expect_success();
    register_accounts(&cluster, 300..2600);
    // The store appears only after the server has joined.
    std::fs::rename(directory.join("shards"), directory.join("unmounted")).unwrap();
    std::fs::write(directory.join("shards"), "").unwrap();
    cluster.start_server(3);
    cluster.wait_until_current(&[3]);
    wait_until("the new generation is restored", || {
        !list_objects(&format_url(&cluster, "server-3/data"), "shard-0-").is_empty()
    });
    std::fs::remove_file(directory.join("shards")).unwrap();
    std::fs::rename(directory.join("unmounted"), directory.join("shards")).unwrap();
    wait_until(
        "the store has only the new generation",
        || matches!(&list_objects(&url, "shard-0-")[..], [name] if name != "shard-0-0"),
    );
}
