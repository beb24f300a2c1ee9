//! Shards and exports in a real S3 server on loopback.

use crate::stores::*;
use crate::support::{command::run_rampart, probe::Probe, wait_until};
use crate::{register_accounts, start_cluster, wait_for_seals};
use rampart_server::stores::{StoreUrl, UploadSettings};
use rampart_types::api::CauseCode;
use rayon::prelude::*;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::{fs, time::Duration};

const KEY_ID: &str = "confidential-id";
const SECRET_KEY: &str = "confidential/key+1";

struct Minio {
    directory: tempfile::TempDir,
    address: SocketAddr,
    process: Option<Child>,
}

impl Minio {
    /// Starts a server that has the empty bucket `bucket`.
    fn start() -> Self {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut this = Self { directory: tempfile::tempdir().unwrap(), address, process: None };
        this.write_credentials(SECRET_KEY);
        this.start_process();
        this
    }

    fn start_process(&mut self) {
        let mut command = Command::new("minio");
        command.args([
            "server",
            "--address",
            &self.address.to_string(),
            "--certs-dir",
            "certs",
            "data",
        ]);
        command.envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        command.current_dir(&self.directory).stdout(Stdio::null()).stderr(Stdio::null());
        self.process = Some(command.spawn().expect("minio must be on PATH"));
        let endpoint = format!("http://{}", self.address);
        let (client, endpoint) = (build_http_client(&endpoint), endpoint.parse().unwrap());
        let bucket = Bucket::new(endpoint, UrlStyle::Path, "bucket", "us-east-1").unwrap();
        let url = bucket
            .create_bucket(&Credentials::new(KEY_ID, SECRET_KEY))
            .sign(Duration::from_secs(600));
        wait_until("the bucket exists", || {
            client.put(url.clone()).send().is_ok_and(|it| matches!(it.status().as_u16(), 200 | 409))
        });
    }

    fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and(process.wait()).unwrap();
        }
    }

    fn write_credentials(&self, secret_key: &str) {
        let text = format!(
            "[default]\naws_access_key_id = {KEY_ID}\naws_secret_access_key = {secret_key}\n"
        );
        fs::write(self.directory.path().join("credentials"), text).unwrap();
    }

    fn format_url(&self, path: &str) -> String {
        let (address, directory) = (self.address, self.directory.path().display());
        format!("s3://{path}?endpoint=http://{address}&credentials_file={directory}/credentials")
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.kill_process()
    }
}

#[test]
#[ignore = "needs the S3 server `minio` on PATH; .ci/run installs it and runs this test"]
fn an_s3_store_reads_ranges_lists_many_pages_and_names_each_refusal() {
    let minio = Minio::start();
    let upload = UploadSettings {
        spool_directory: minio.directory.path().into(),
        bytes_per_second: 1 << 30,
    };
    let open_store = |path| {
        minio.format_url(path).parse::<StoreUrl>().unwrap().open_store(Some(&upload)).unwrap()
    };
    let (store, nested_store) = (open_store("bucket/a"), open_store("bucket/a/shard-b"));
    let names: Vec<_> = (0..1100).map(|index| format!("shard-{index:04}")).collect();
    let objects = names.par_iter().map(|name| (&store, name)).chain([(&nested_store, &names[0])]);
    objects.for_each(|(store, name)| {
        let mut writer = store.create_object(name).unwrap();
        writer.append_bytes(name.as_bytes()).and(writer.commit_object()).unwrap();
    });
    store.create_object("shard-discarded").unwrap().append_bytes(b"x").unwrap();
    assert_eq!(store.list_objects("shard-").unwrap(), names);
    let ranges =
        [(0..u64::MAX, "shard-0001"), (2..5, "ard"), (8..99, "01"), (10..99, ""), (3..3, "")];
    for (offsets, expected) in ranges {
        assert_eq!(store.read_object("shard-0001", offsets).unwrap().unwrap(), expected.as_bytes());
    }
    (0..2).for_each(|_| store.remove_object("shard-0001").unwrap());
    assert_eq!(store.read_object("shard-0001", 0..1).unwrap(), None);
    let message = open_store("other").read_object("shard-0002", 0..1).unwrap_err().to_string();
    assert!(message.contains("NoSuchBucket"), "{message}");
    minio.write_credentials("wrong-secret");
    let message = store.read_object("shard-0002", 0..1).unwrap_err().to_string();
    assert!(message.contains("SignatureDoesNotMatch") && !message.contains(KEY_ID), "{message}");
}

#[test]
#[ignore = "needs the S3 server `minio` on PATH; .ci/run installs it and runs this test"]
fn shards_and_exports_reach_an_s3_bucket_across_its_outage() {
    let (mut minio, mut cluster) = (Minio::start(), start_cluster());
    let [shard_url, export_url] = ["bucket/shards", "bucket/export"].map(|it| minio.format_url(it));
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..700);
    restart_with(&mut cluster, 0, |config| {
        (config.shard_store_url, config.export_url) =
            (Some(shard_url.clone()), Some(export_url.clone()))
    });
    let probe = Probe::new(&cluster, 0);
    wait_for_seals(&probe, 2);
    wait_until("the shards have moved", || count_local_shards(&cluster, 0) == 0);
    restart_with(&mut cluster, 1, |config| config.shard_store_url = Some(shard_url.clone()));
    let cause = Probe::new(&cluster, 1).wait_for_cause(CauseCode::ShardStoreFailed);
    assert!(cause.message.contains("used by another server"), "{cause}");

    // Each commit and each seal now needs server 0.
    cluster.kill(3);
    minio.kill_process();
    register_accounts(&cluster, 700..1700);
    wait_for_seals(&probe, 5);
    for code in [CauseCode::ShardStoreFailed, CauseCode::ExportFailed] {
        let cause = probe.wait_for_cause(code);
        assert!(
            cause.message.contains("does not answer") && !cause.message.contains("confidential"),
            "{cause}"
        );
    }
    assert!(count_local_shards(&cluster, 0) > 0);
    minio.start_process();
    wait_until("the shards have moved", || count_local_shards(&cluster, 0) == 0);
    let history = probe.fetch_status().body.history;
    wait_for_export(&export_url, history.sealed_position);
    let (directory, genesis_path) =
        (cluster.get_directory().to_owned(), cluster.get_genesis_path());
    run_rampart(
        &directory,
        &format!("storage verify {export_url} --genesis {}", genesis_path.display()),
    )
    .expect_success();
    let import_shards = || {
        let arguments = format!("storage import {export_url} --home server-0 --json");
        run_rampart(&directory, &arguments).expect_json(0)["imported_shard_count"].clone()
    };
    assert_eq!(import_shards(), 0);
    run_rampart(&directory, &format!("erase --home server-0 --position {position}"))
        .expect_success();
    wait_until("the body is gone", || {
        has_exported_body(&cluster, &export_url, position) == Some(false)
    });

    cluster.kill(0);
    let store = shard_url.parse::<StoreUrl>().unwrap().open_store(None).unwrap();
    store.remove_object("shard-1-0").unwrap();
    assert_eq!(import_shards(), 1);
    restart_with(&mut cluster, 0, |config| config.shard_store_url = None);
    wait_until("the shards are back", || store.list_objects("shard-").unwrap().is_empty());
    assert!(count_local_shards(&cluster, 0) as u64 >= history.sealed_segment_count);
    assert_eq!(import_shards(), 0);
    assert!(!cluster.read_log(0).contains("confidential"));
}
