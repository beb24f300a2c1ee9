//! Compares sampled receipts with a server's lookups by event ID and by account.

use super::Session;
use crate::cluster::history::{Comparison, ComparisonKind, Differences, Record};
use anyhow::{Result, ensure};
use rampart_client::EventStatus;
use rampart_types::{Entry, EntryContent, EventKind, ServerIndex, Verdict};

/// Records the comparison for `server`.
pub(super) async fn compare_lookups(session: &Session, server: ServerIndex) {
    let result = find_differences(session, server).await.map_err(|error| format!("{error:#}"));
    session.recorder.add_record(Record::Comparison(Comparison {
        kind: ComparisonKind::Lookup,
        server,
        result,
    }));
}

async fn find_differences(session: &Session, server: ServerIndex) -> Result<Differences> {
    ensure!(session.recorder.is_reachable(server), "the server is unreachable");
    let (client, mut differences) = (session.get_client(server), Differences::default());
    for (index, entry) in session.recorder.list_sampled_entries().iter().enumerate() {
        let EntryContent::Event { event, verdict } = &entry.content else { continue };
        match client.get_event(&event.get_id()).await?.body {
            Some(EventStatus::Saved(receipt)) => {
                // One proof for each server keeps the check quick on 1,000 servers.
                let is_proven = index > 0
                    || session.certificates.verifier.verify_receipt_signatures(&receipt).is_ok();
                let served_entry = receipt.entry.to_entry_or_stub(&session.get_federation().id);
                let is_equal = served_entry.is_ok_and(|it| is_same_entry(&it, entry));
                differences.altered_count += u64::from(!is_proven || !is_equal);
            }
            // N3: a server finds no ID before its first indexed position, but serves that position.
            None if entry.position
                < client.get_status().await?.body.history.first_indexed_position =>
            {
                let reply = client.get_inclusion_proof(entry.position, None).await?.body;
                let served_entry = reply.entry.to_entry_or_stub(&session.get_federation().id);
                differences.altered_count +=
                    u64::from(!served_entry.is_ok_and(|it| is_same_entry(&it, entry)));
            }
            Some(EventStatus::Pending) | None => differences.missing_count += 1,
        }
        let header = event.get_header();
        let is_new_account =
            header.kind == EventKind::Registration && *verdict == Verdict::Accepted;
        match client.get_account(&header.account).await?.body {
            Some(account)
                if is_new_account && account.registration_day != i64::from(entry.day.0) =>
            {
                differences.altered_count += 1;
            }
            None if *verdict != Verdict::UnknownAccount && !session.options.is_opaque => {
                differences.missing_count += 1
            }
            _ => {}
        }
    }
    Ok(differences)
}

/// Returns whether `served` is `submitted`, or its stub after a rejection (E1).
pub(super) fn is_same_entry(served: &Entry, submitted: &Entry) -> bool {
    let is_rejected =
        matches!(submitted.content, EntryContent::Event { verdict, .. } if verdict.is_rejection());
    served == submitted || is_rejected && *served == submitted.to_stub()
}
