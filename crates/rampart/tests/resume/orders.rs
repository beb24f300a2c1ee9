//! A resume that voids an enacted order (N5).

use crate::support::{TestCluster, probe::Probe, wait_until};
use rampart_client::{FederationClient, SubmitOutcome};
use rampart_server::{Config, Home};
use rampart_types::{EventKind, api::DiskLimit, crypto::AccountSigner};
use std::{fs, ops::Range, path::Path, time::Duration};

const BODY: &str = "a-body-that-must-not-return";

#[test]
fn a_body_stays_erased_after_a_resume_has_voided_its_order() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        spec.test_account_count = 1;
        spec.parameters.erasure_keys = vec![AccountSigner::for_test_account(0).get_account_key()];
        spec.parameters.erasure_grace_days = Some(0);
    });
    let options = format!("--server {} --key policy.key", cluster.get_url(0));
    cluster.run_command("keygen --output policy.key --test-account 0").expect_success();
    cluster.run_command(&format!("submit {options} --kind post --body {BODY}")).expect_success();
    let has_body = |cluster: &TestCluster, index| {
        let bytes =
            fs::read(cluster.get_home(index).join("data/entries-00000000000000000001")).unwrap();
        bytes.windows(BODY.len()).any(|it| it == BODY.as_bytes())
    };
    let read_status = |cluster: &TestCluster, index| {
        let result = cluster.run_command(&format!(
            "tail --json --server {} --from 1 --count 1",
            cluster.get_url(index)
        ));
        result.expect_json(0)["body_status"].clone()
    };
    wait_until("all servers have the body", || (0..4).all(|index| has_body(&cluster, index)));
    cluster.back_up_data(&[0, 1, 2, 3]);
    // Server 3 never learns of the order.
    cluster.kill(3);
    cluster.run_command(&format!("erasure approve {options} --position 1")).expect_success();
    wait_until("the body is removed", || {
        (0..3).all(|index| {
            !has_body(&cluster, index) && cluster.get_home(index).join("erased-by-order").exists()
        })
    });

    (0..4).for_each(|index| cluster.restore_data(index));
    for (step, indexes) in [("export", 0..4), ("plan", 3..4), ("sign", 0..4), ("finish", 0..4)] {
        cluster.run_steps(step, indexes);
    }
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    assert_eq!([0, 1].map(|index| read_status(&cluster, index)), ["withheld"; 2]);
    wait_until("the body is removed again", || (0..3).all(|index| !has_body(&cluster, index)));
    // A new disk gets the log from a peer that has the body.
    cluster.wipe(2);
    cluster.start_server(2);
    cluster.wait_until_current(&[2]);
    assert!(has_body(&cluster, 3) && !has_body(&cluster, 2));

    cluster.run_command(&format!("erasure approve {options} --position 1")).expect_success();
    wait_until("the repeated order is enacted", || !has_body(&cluster, 3));
    assert_eq!(read_status(&cluster, 3), "erased");
}

/// Saves a registration with a body of 1,000 bytes for each of the test accounts `indexes`.
fn save_large_events(cluster: &TestCluster, indexes: Range<u64>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = FederationClient::new(cluster.federation.clone(), cluster.get_urls()).unwrap();
    for chunk in Vec::from_iter(indexes).chunks(32) {
        let sign_event = |index: &u64| {
            let (signer, body) = (AccountSigner::for_test_account(*index), [*index as u8; 1000]);
            runtime.block_on(client.sign_event(&signer, EventKind::Registration, &body)).unwrap()
        };
        let events = Vec::from_iter(chunk.iter().map(sign_event));
        for outcome in runtime.block_on(client.submit_bulk(&events)) {
            assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
        }
    }
}

fn list_files(directory: &Path, prefix: &str) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let names = entries.map(|it| it.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with(prefix) && !name.ends_with(".tmp")).collect()
}

/// The resume keeps segment 0, whose shards and tables are those of the void order's generation.
fn void_order_of_pruned_segment(has_shard_stores: bool) {
    let mut cluster = TestCluster::start_with(4, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (32 << 10, 16);
        (parameters.replay_window, parameters.max_registration_body_bytes) = (200, Some(1000));
        parameters.erasure_keys = vec![AccountSigner::for_test_account(0).get_account_key()];
        parameters.erasure_grace_days = Some(0);
    });
    let shard_directories = Vec::from_iter(
        (0..4).map(|it| cluster.get_home(it).join(if has_shard_stores { "store" } else { "data" })),
    );
    for (index, directory) in shard_directories.iter().enumerate() {
        let home = Home::new(cluster.get_home(index));
        let shard_store_url = has_shard_stores.then(|| format!("file://{}", directory.display()));
        let (max_disk_bytes, config) = (Some(DiskLimit::Bytes(1)), home.read_config().unwrap());
        home.write_config(&Config { max_disk_bytes, shard_store_url, ..config }).unwrap();
        cluster.restart(index);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    save_large_events(&cluster, 1..800);
    wait_until("segment 0 is pruned, and all shards are moved", || {
        (0..4).all(|index| {
            let history = Probe::new(&cluster, index).fetch_status().body.history;
            history.first_indexed_position.0 > 1 && history.unmoved_shard_count == 0
        })
    });
    let read_entries = |cluster: &TestCluster, index| {
        let url = cluster.get_url(index);
        let result =
            cluster.run_command(&format!("tail --json --server {url} --from 1 --count 48"));
        let output = result.expect_success();
        let parse_line = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
        Vec::from_iter(output.lines().map(parse_line))
    };
    let mut expected = read_entries(&cluster, 0);
    // Each server can sign the plan only if the copies are equal. Seals may still extend the log.
    let read_positions = |cluster: &TestCluster| {
        [0, 1, 2, 3].map(|it| Probe::new(cluster, it).fetch_status().label.committed_position)
    };
    loop {
        let positions = read_positions(&cluster);
        cluster.back_up_data(&[0, 1, 2, 3]);
        std::thread::sleep(Duration::from_secs(1));
        if [positions, read_positions(&cluster)] == [[positions[0]; 4]; 2] {
            break;
        }
        (0..4).for_each(|it| fs::remove_dir_all(cluster.get_home(it).join("backup")).unwrap());
    }
    cluster.run_command("keygen --output policy.key --test-account 0").expect_success();
    // Two consecutive stripes change their lengths.
    let enact_order = |cluster: &TestCluster, replaced_names: &[String]| {
        let options = format!("--server {} --key policy.key", cluster.get_url(0));
        let arguments = format!("erasure approve {options} --position 10 --position 20");
        cluster.run_command(&arguments).expect_success();
        wait_until("only the shards of the new generation are left", || {
            shard_directories.iter().all(|directory| {
                let names = list_files(directory, "shard-0-");
                matches!(&names[..], [name] if name != "shard-0-0" && !replaced_names.contains(name))
            })
        });
        list_files(&shard_directories[0], "shard-0-")
    };
    // The repeated order gets a lower position than the void one.
    save_large_events(&cluster, 800..900);
    let void_names = enact_order(&cluster, &[]);
    for index in 0..4 {
        cluster.kill(index);
        let [data, backup] = ["data", "backup"].map(|it| cluster.get_home(index).join(it));
        for prefix in ["shard-0-", "table-0-", "shard-tables-"].iter().filter(|_| !has_shard_stores)
        {
            list_files(&backup, prefix)
                .iter()
                .for_each(|it| fs::remove_file(backup.join(it)).unwrap());
            for name in list_files(&data, prefix) {
                fs::copy(data.join(&name), backup.join(&name)).unwrap();
            }
        }
        cluster.restore_data(index);
    }
    for (step, indexes) in [("export", 0..4), ("plan", 3..4), ("sign", 0..4), ("finish", 0..4)] {
        cluster.run_steps(step, indexes);
    }
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    expected.retain(|it| it["position"] != 10 && it["position"] != 20);
    let expect_entries = |cluster: &TestCluster, index, body_status: &str| {
        assert_eq!(Probe::new(cluster, index).fetch_http_status("/v1/entries?from=1"), 200);
        let mut entries = read_entries(cluster, index);
        assert_eq!([19, 9].map(|it| entries.remove(it)["body_status"].clone()), [body_status; 2]);
        assert_eq!(entries, expected);
    };
    (0..4).for_each(|index| expect_entries(&cluster, index, "withheld"));
    enact_order(&cluster, &void_names);
    cluster.restart(1);
    cluster.wait_until_current(&[1]);
    expect_entries(&cluster, 1, "erased");
}

#[test]
fn a_pruned_segment_stays_readable_after_a_resume_has_voided_its_order() {
    void_order_of_pruned_segment(false);
}

#[test]
fn a_pruned_segment_in_shard_stores_stays_readable_after_a_resume_has_voided_its_order() {
    void_order_of_pruned_segment(true);
}
