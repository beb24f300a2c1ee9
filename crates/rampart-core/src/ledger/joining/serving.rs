//! Answers requests for snapshots and stripe tables. It sends only what it has just verified, so
//! damage on this disk gets no honest server excluded.

use crate::ledger::sealing::HistoryStores;
use crate::protocol::{DataRequest, LedgerMessage, Payload};
use rampart_types::encode;
use std::io;

pub(in crate::ledger) fn read_history_reply(
    stores: &HistoryStores,
    request: DataRequest,
) -> io::Result<Option<LedgerMessage>> {
    Ok(match request {
        DataRequest::Manifest(seal_digest) => {
            let Some(seal) = stores.log.find_recent_seal(&seal_digest) else { return Ok(None) };
            let manifest = stores.snapshots.read_manifest(seal.segment_index)?;
            manifest.filter(|it| it.compute_digest() == seal.manifest_digest).map(|manifest| {
                LedgerMessage::Manifest {
                    seal: Box::new(seal),
                    manifest: Payload(encode(&manifest).into()),
                }
            })
        }
        DataRequest::SnapshotChunk(digest) => (stores.snapshots.read_chunk(&digest)?)
            .map(|bytes| LedgerMessage::SnapshotChunk { digest, bytes: Payload(bytes.into()) }),
        DataRequest::StripeTable { segment_index, generation } => {
            // A table without its certified seal may be of a voided branch.
            let stored = stores.shards.find_table((segment_index, generation), |seal| {
                stores.log.find_seal(seal.first_position) == Some(*seal)
            })?;
            stored.map(|it| LedgerMessage::StripeTable {
                segment_index,
                generation,
                table: Payload(encode(&it.table).into()),
            })
        }
        _ => None,
    })
}
