//! `rampart demo`: an account ages into the right to post on a temporary cluster.

use super::verify::{VerifiedReceipt, verify_receipt_file};
use crate::{
    cluster::{Cluster, FederationSpec, Supervisor, create_federation, find_free_ports},
    output::{Output, describe_entry},
    signal::ShutdownSignals,
};
use anyhow::{Context, Result, bail, ensure};
use rampart_client::{FederationClient, SavedEvent, SubmitOutcome};
use rampart_types::{
    Day, Digest, EntryContent, EventKind, Federation, Position, Verdict, api::Receipt,
    crypto::AccountSigner, merkle::MerkleFrontier,
};
use serde::Serialize;
use std::{fs, path::Path, sync::Arc, time::Duration};

const SERVER_COUNT: usize = 4;
/// Long enough for a slow machine to start and save two events on day 0.
const DAY_DURATION: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Serialize)]
struct DemoReport {
    registration: Receipt,
    rejected_post: Receipt,
    accepted_post: Receipt,
    /// The Merkle root of each server's log up to the accepted post.
    mirror_roots: Vec<Digest>,
}

/// Runs the demo. Its servers and files are removed on success, on failure and on a signal.
pub async fn run_demo(output: Output) -> Result<()> {
    let mut signals = ShutdownSignals::install()?;
    let directory = tempfile::Builder::new().prefix("rampart-demo-").tempdir()?;
    let steps = tokio::time::timeout(TIMEOUT, run_steps(directory.path(), output));
    let report = signals
        .run_until_signal(steps)
        .await
        .context("interrupted")?
        .with_context(|| format!("the demo did not finish within {TIMEOUT:?}"))??;
    directory.close()?;
    output.print_result(
        &report,
        "Removed the cluster's files. To keep one: rampart cluster up --help",
    )
}

async fn run_steps(directory: &Path, output: Output) -> Result<DemoReport> {
    let ports = find_free_ports(2 * SERVER_COUNT)?;
    let mut spec = FederationSpec::for_loopback(SERVER_COUNT, ports.base_port, DAY_DURATION)?;
    spec.set_config("idle_round_interval_ms", 15);
    let cluster = create_federation(directory, &spec)?;
    let federation = Arc::new(cluster.load_federation()?);
    let urls = cluster.servers.iter().map(|server| &server.api_url);
    let client = FederationClient::new(federation.clone(), urls)?;
    let account = AccountSigner::from_seed(rampart_server::generate_seed()?);
    let submit = async |kind, body, verdict| {
        let saved = submit_event(&client, &account, kind, body, verdict).await?;
        output.print_note(format!("   {}", describe_entry(saved.get_entry())))?;
        anyhow::Ok(saved.build_receipt())
    };

    output
        .print_note(format!("1. Starting {SERVER_COUNT} servers. A day lasts {DAY_DURATION:?}."))?;
    let mut supervisor = Supervisor::new(cluster.clone(), std::env::current_exe()?);
    supervisor.start_cluster(TIMEOUT).await?;

    output.print_note("2. A new account registers and posts at once. The post is rejected.")?;
    let registration = submit(EventKind::Registration, "", Verdict::Accepted).await?;
    let rejected_post = submit(EventKind::Post, "Hello?", Verdict::AccountTooYoung).await?;

    let min_age = federation.get_parameters().post_min_age;
    output
        .print_note(format!("3. Posts need an age of {min_age} days. A quorum ends each day."))?;
    wait_for_day(&client, registration.entry.day + min_age, output).await?;

    output.print_note("4. The account posts again. The post is accepted.")?;
    let accepted_post = submit(EventKind::Post, "Hello, world", Verdict::Accepted).await?;

    output.print_note("5. The servers agree: each server's log has the same Merkle root.")?;
    let log_size = accepted_post.entry.position;
    let mirror_roots = compare_mirrors(&cluster, &federation, log_size, output).await?;

    supervisor.stop()?;
    output.print_note(
        "6. With all servers stopped, the receipt verifies against the genesis file.",
    )?;
    let receipt_path = directory.join("receipt.json");
    fs::write(&receipt_path, serde_json::to_vec(&accepted_post)?)?;
    let VerifiedReceipt { receipt, entry, .. } =
        verify_receipt_file(&cluster.genesis, &[], &receipt_path)?;
    let signer_count = receipt.certificate.quorum.decode_signers(federation.committee)?.len();
    output
        .print_note(format!("   {}; signed by {signer_count} servers", describe_entry(&entry)))?;
    Ok(DemoReport { registration, rejected_post, accepted_post, mirror_roots })
}

async fn submit_event(
    client: &FederationClient,
    account: &AccountSigner,
    kind: EventKind,
    body: &str,
    expected_verdict: Verdict,
) -> Result<SavedEvent> {
    let event = client.sign_event(account, kind, body.as_bytes()).await?;
    let saved = match client.submit(&event).await {
        SubmitOutcome::Saved(saved) => saved,
        outcome => bail!("the {kind} was not saved: {outcome:?}"),
    };
    let entry = saved.get_entry();
    ensure!(
        matches!(entry.content, EntryContent::Event { verdict, .. } if verdict == expected_verdict),
        "expected the verdict {expected_verdict} at {}",
        describe_entry(entry)
    );
    Ok(saved)
}

async fn wait_for_day(client: &FederationClient, day: Day, output: Output) -> Result<()> {
    let mut feed = client.follow_feed(Position(1));
    loop {
        for entry in feed.read_entries().await? {
            if let EntryContent::DayEnd(_) = entry.content {
                output.print_note(format!("   {}", describe_entry(&entry)))?;
                if entry.day + 1 >= day {
                    return Ok(());
                }
            }
        }
    }
}

/// Downloads the first `log_size` entries from each server, and returns their Merkle roots.
async fn compare_mirrors(
    cluster: &Cluster,
    federation: &Arc<Federation>,
    log_size: Position,
    output: Output,
) -> Result<Vec<Digest>> {
    let mut roots = Vec::new();
    for server in &cluster.servers {
        let client = FederationClient::new(federation.clone(), [&server.api_url])?;
        let (mut feed, mut tree) = (client.follow_feed(Position(1)), MerkleFrontier::default());
        while feed.get_next_position() <= log_size {
            let entries = feed.read_entries().await?;
            for entry in entries.iter().filter(|entry| entry.position <= log_size) {
                tree.push(entry.compute_leaf_hash());
            }
        }
        let root = tree.compute_root();
        output.print_note(format!("   server {}: {log_size} entries, {root}", server.index))?;
        roots.push(root);
    }
    ensure!(roots.iter().all(|root| *root == roots[0]), "the servers' logs differ");
    Ok(roots)
}
