//! `hosts verify`. Each receipt was verified against a root, so it holds on a server whose feed
//! recomputes to that root.

use super::HostDirectory;
use crate::cluster::checker::{CheckOptions, MergedHistory, find_root_violations};
use crate::cluster::history::{GeneratorSummary, Header, Record, RootSource, read_history};
use crate::cluster::load::{ClientOptions, Detail, Recorder, Session, audit_roots, build_runtime};
use crate::server_list::ServerList;
use anyhow::{Result, bail, ensure};
use rampart::cluster::wait_until_current;
use rampart_types::Position;
use std::{collections::BTreeSet, path::PathBuf, time::Duration};

const DETAIL: Detail = Detail {
    time_resolution_ms: 1,
    label_interval_ms: 1,
    metrics_interval_ms: 1,
    lookup_count: 0,
    default_reader_count: 0,
};

#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    directory: HostDirectory,
    /// The history that `load` wrote on this host. It may be incomplete.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// The history of this verification, for `report`.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The servers to read, on any host [default: those that `load` observed].
    #[arg(long, value_name = "LIST")]
    servers: Option<ServerList>,
    /// Servers that are not read, such as those that stay down.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    skip: ServerList,
    /// Reads only the end of the feed that `load` had not yet checked. Its root covers the rest.
    #[arg(long)]
    tail_only: bool,
    /// The time that the servers get to become `current`, and the longest stall of a feed.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3600))]
    wait_seconds: u64,
}

pub(super) fn verify_history(arguments: VerifyArguments) -> Result<()> {
    let history = read_history(&arguments.history)?;
    let servers =
        arguments.servers.unwrap_or(history.header.observed_servers.iter().copied().collect());
    let (cluster, _) = arguments.directory.read_host(&[&servers, &arguments.skip])?;
    let servers = servers.subtract(&arguments.skip);
    ensure!(!servers.0.is_empty(), "there is no server to read; name some with --servers");
    ensure!(
        cluster.load_federation()?.id == history.header.federation_id,
        "the history is from another federation"
    );
    ensure!(arguments.output != arguments.history, "--output would overwrite --history");

    let list_sizes = |source| -> BTreeSet<Position> {
        let roots = history.records.iter().filter_map(|record| match record {
            Record::Root(root) if root.source == source => Some(root.log_size),
            _ => None,
        });
        roots.collect()
    };
    let receipted_sizes = list_sizes(RootSource::Receipt);
    let final_position = receipted_sizes.last().copied().unwrap_or_default();
    let first_unchecked = receipted_sizes.difference(&list_sizes(RootSource::Feed)).next().copied();
    let start_position = if arguments.tail_only {
        first_unchecked.unwrap_or(final_position) - 1
    } else {
        Position(0)
    };

    let options = ClientOptions {
        event_timeout_ms: arguments.wait_seconds * 1000,
        ..ClientOptions::default()
    };
    let mut session = Session::new(&cluster, &servers, options)?;
    let header = Header { observed_servers: Vec::new(), ..history.header.clone() };
    session.recorder = Recorder::start(header, DETAIL, Some(&arguments.output))?;
    session.recorder.add_certified_sizes(receipted_sizes.iter().copied());
    build_runtime(0.0)?.block_on(async {
        let records: Vec<_> =
            servers.iter().map(|server| cluster.servers[server.as_usize()].clone()).collect();
        wait_until_current(&records, Duration::from_secs(arguments.wait_seconds)).await?;
        for server in servers.iter() {
            audit_roots(&session, server, start_position, final_position).await;
            let position = session.get_client(server).get_status().await?.label.committed_position;
            let time_ms = session.recorder.clock.get_time();
            session.recorder.add_record(Record::Served { server, time_ms, position });
        }
        anyhow::Ok(())
    })?;

    let verification = session.recorder.finish(GeneratorSummary::default())?;
    let merged = MergedHistory::new(vec![history, verification], CheckOptions::default())?;
    if let Some(violation) = find_root_violations(&merged).first() {
        bail!("a receipt does not hold: {}", violation.detail);
    }
    println!("All receipts up to position {final_position} hold on servers [{servers}]");
    Ok(())
}
