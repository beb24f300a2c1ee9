//! `rampart erase`: removes bodies from one server (E6).

use super::control_session::select_url;
use crate::output::{Output, print_diagnostic};
use anyhow::{Context as _, Result, bail, ensure};
use rampart_client::ServerClient;
use rampart_server::{Home, PlanCleaner};
use rampart_storage::{
    AccountFile, ErasedEvents, FileDisk, is_erasure_complete, open_log_read_only,
};
use rampart_types::api::{CauseCode, ErrorCode};
use rampart_types::{Entry, Federation, MAX_JSON_INTEGER, Position};
use std::time::{Duration, Instant};
use std::{io, path::PathBuf, sync::Arc};

/// The time that a running server gets for each rewrite of a segment, which copies up to 256 MiB.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The arguments of `rampart erase`.
#[derive(clap::Args)]
pub struct EraseArguments {
    /// The server's home directory. The server may be running
    #[arg(long)]
    home: PathBuf,
    /// The position of the event; may be repeated
    #[arg(long = "position", value_name = "P", required = true)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_JSON_INTEGER))]
    positions: Vec<u64>,
    /// Let the server fetch the bodies from its peers again
    #[arg(long = "undo")]
    is_undo: bool,
}

/// Records or withdraws the erasures, and returns once no segment has the erased bodies.
pub fn run_erase(arguments: EraseArguments, output: Output) -> Result<()> {
    let home = Home::new(arguments.home);
    let federation = home.read_federation()?;
    crate::resume::check_owner(&home, rustix::process::geteuid().as_raw())?;
    let positions: Vec<_> = arguments.positions.into_iter().map(Position).collect();
    let mut events = ErasedEvents::new();
    let mut archived_files = Vec::new();
    let description = if arguments.is_undo {
        home.update_erased_events(|erased| {
            events.extend(erased.extract_if(.., |_, position| positions.contains(position)));
            match positions.iter().find(|it| !events.values().any(|position| position == *it)) {
                Some(position) => bail!("the body at position {position} is not erased"),
                None => Ok(()),
            }
        })?;
        "is no longer erased. The running server fetches it if a peer has it"
    } else {
        let disk = Arc::new(FileDisk::open_read_only(&home.get_data_directory())?);
        events = find_events(&home, disk.clone(), &federation, &positions)?;
        home.update_erased_events(|erased| {
            erased.extend(&events);
            Ok(())
        })?;
        remove_bodies(&home, &federation, &disk, &events)?;
        archived_files.extend(rampart_storage::Disk::list_files(&*disk)?.into_keys());
        archived_files.retain(|name| name.starts_with("archived-"));
        let warning = match home.read_stripped_plan(federation.id) {
            Ok(plan) => {
                plan.map(|_| "the server removes it after its first commit since the resume".into())
            }
            Err(error) => Some(format!("{error:#}")),
        };
        if let Some(warning) = warning {
            print_diagnostic(format_args!("warning: signed-plan.bin may have a copy; {warning}"));
        }
        "is erased on this server"
    };
    for name in &archived_files {
        print_diagnostic(format_args!("warning: data/{name} may have a copy; no server reads it"));
    }
    let mut events: Vec<_> = events.into_iter().map(|(id, position)| (position, id)).collect();
    events.sort();
    let lines = events
        .iter()
        .map(|(position, _)| format!("The body at position {position} {description}."));
    let rows =
        events.iter().map(|(position, id)| serde_json::json!({ "position": position, "id": id }));
    let result = serde_json::json!({
        "is_erased": !arguments.is_undo,
        "events": rows.collect::<Vec<_>>(),
        "archived_files": archived_files,
    });
    output.print_result(&result, lines.collect::<Vec<_>>().join("\n"))
}

/// Returns the entry at a pruned `position`, which only the running server can get from its peers.
fn fetch_pruned_entry(home: &Home, federation: &Federation, position: Position) -> Result<Entry> {
    let server = ServerClient::new(&select_url(None, home)?)?;
    let reply =
        crate::cli::block_on(async { Ok(server.get_inclusion_proof(position, None).await?) });
    let reply = reply.with_context(|| {
        format!("position {position} is pruned, so the server must run and fetch it")
    })?;
    Ok(reply.body.entry.to_entry_or_stub(&federation.id)?)
}

/// Fails if the running server has halted and so rewrites no segment, once it withholds the body at
/// `position`. A server that does not reply passes.
fn check_not_halted(home: &Home, position: Position) -> Result<()> {
    let halt_reason = crate::cli::block_on(async {
        let server = ServerClient::new(&select_url(None, home)?)?;
        let status = server.get_status().await?.body;
        // A fork stops only consensus.
        let is_forked = status.causes.iter().any(|it| it.code == CauseCode::ForkedLog);
        let Some(reason) = status.halt_reason.filter(|_| !is_forked) else { return Ok(None) };
        let is_served = match server.get_entries(position, 1).await {
            Err(error) if error.get_code() == Some(ErrorCode::HistoryPruned) => false,
            page => page?.body.entries.iter().flat_map(|it| &it.event).any(|it| it.body.is_some()),
        };
        Ok((!is_served).then_some(reason))
    });
    match halt_reason {
        Ok(Some(reason)) => bail!(
            "the server no longer serves the body at position {position}, but it has halted \
             ({reason}), so the body is still on the disk; stop the server and repeat this command"
        ),
        _ => Ok(()),
    }
}

/// Returns the events at `positions`, unless one of them cannot be erased.
fn find_events(
    home: &Home,
    disk: Arc<FileDisk>,
    federation: &Federation,
    positions: &[Position],
) -> Result<ErasedEvents> {
    let log = open_log_read_only(disk, federation, AccountFile::default())
        .context("cannot read the log")?;
    let find_event = |position: &Position| {
        let entry = match *position < log.get_first_position() {
            true => Some(fetch_pruned_entry(home, federation, *position)?),
            false => log.read_entry(*position)?,
        };
        let Some(entry) = entry else {
            bail!(
                "position {position} is beyond this server's log of {} entries",
                log.get_log_size()
            );
        };
        let event = entry.get_event().with_context(|| {
            format!("position {position} is a day_end entry, which has no body")
        })?;
        ensure!(
            !entry.is_control_record(),
            "position {position} is an authorized control event, whose body every server needs"
        );
        ensure!(event.get_body_length() > 0, "the event at position {position} has an empty body");
        Ok((event.get_id(), *position))
    };
    positions.iter().map(find_event).collect()
}

/// Waits for the running server's rewrites, or does them while no server has locked `data/`.
fn remove_bodies(
    home: &Home,
    federation: &Federation,
    disk: &FileDisk,
    events: &ErasedEvents,
) -> Result<()> {
    for (id, position) in events {
        let deadline = Instant::now() + REWRITE_TIMEOUT;
        while !is_erasure_complete(disk, id, *position)? {
            let is_running = FileDisk::open(&home.get_data_directory())
                .is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy);
            if is_running {
                check_not_halted(home, *position)?;
                std::thread::sleep(POLL_INTERVAL);
            } else {
                let config = home.read_config()?;
                let storage = match home.is_mirror(&config) {
                    true => home.open_mirror_storage(federation, &config)?,
                    false => home.open_storage(federation, home.read_member_keys()?, &config)?,
                };
                while storage.maintenance.run_step()? {}
                // The caller warns if the file may still have bodies.
                _ = PlanCleaner::new(home.clone(), federation.id)
                    .remove_bodies(&storage.log_reader);
            }
            ensure!(
                is_running && Instant::now() < deadline
                    || is_erasure_complete(disk, id, *position)?,
                "the erasure at position {position} is recorded, but the body is still on the disk; \
                 a running server removes it once the segment has no damaged entry"
            );
        }
    }
    Ok(())
}
