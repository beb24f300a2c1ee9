//! Carries the ledger's messages to the upstreams, and their replies back.

use crate::ServerHandle;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::{DataRequest, Envelope, LedgerMessage, Message, SyncReply};
use rampart_types::{CommitCertificate, Epoch, Position, ServerIndex};
use std::time::Duration;

/// Frees the permit of a reply that never ends. The ledger has asked another upstream long before.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends each message of `envelopes` in a request of its own. Any thread may call this.
pub(crate) fn send_envelopes(handle: &ServerHandle, envelopes: Vec<Envelope>) {
    for Envelope { recipients, messages, .. } in envelopes {
        for (peer, message) in
            recipients.iter().flat_map(|it| messages.iter().map(move |m| (it, m)))
        {
            if let Message::Ledger(message) = message {
                handle.0.upstreams.runtime.spawn(send_message(
                    handle.clone(),
                    peer,
                    message.clone(),
                ));
            }
        }
    }
}

/// A request that gets no reply becomes a refusal, so that the ledger asks another upstream at once.
async fn send_message(handle: ServerHandle, peer: ServerIndex, message: LedgerMessage) {
    let refusal = match message {
        LedgerMessage::Request(request) => Some(LedgerMessage::Refusal(request)),
        _ => None,
    };
    let (reply, epoch) =
        (fetch_reply(&handle, peer, &message).await, handle.get_federation().epoch);
    if let Some(message) = reply.filter(|it| is_usable_reply(it, epoch)).or(refusal) {
        handle.0.inboxes.ledger.push(LedgerInput::Message { sender: peer, message }.into());
    }
}

/// Only replies may reach the ledger, because an upstream is not the member of its index. One of a later
/// epoch than `own_epoch` would get its sender excluded, while the polls restart the mirror in that epoch.
fn is_usable_reply(reply: &LedgerMessage, own_epoch: Epoch) -> bool {
    let is_known = |it: &CommitCertificate| it.checkpoint.commit_index.get_epoch() <= own_epoch;
    match reply {
        LedgerMessage::Head(state) | LedgerMessage::SealingState(state) => {
            is_known(&state.certificate)
        }
        LedgerMessage::Entries { chunk, .. } | LedgerMessage::OldEntries { chunk, .. } => {
            is_known(&chunk.state.certificate)
                && chunk.epoch_proof.iter().all(|it| is_known(&it.certificate))
        }
        LedgerMessage::Unavailable(_) | LedgerMessage::PrefixProof(_) => true,
        _ => reply.get_answered_request().is_some(),
    }
}

async fn fetch_reply(
    handle: &ServerHandle,
    peer: ServerIndex,
    message: &LedgerMessage,
) -> Option<LedgerMessage> {
    let upstream = handle.0.upstreams.servers.get(peer.as_usize())?;
    let _permit = upstream.download_permits.try_acquire().ok()?;
    let from = match message {
        LedgerMessage::Request(DataRequest::Entries(range)) => range.first,
        LedgerMessage::Request(DataRequest::Head) => handle.get_label().committed_position + 1,
        LedgerMessage::Request(_) | LedgerMessage::LogRoot(_) => Position(1),
        LedgerMessage::Evidence(certificate) => {
            let request = upstream.client.present_evidence(certificate);
            let _ = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
            return None;
        }
        _ => return None,
    };
    let result =
        upstream.exchange_message((from, Duration::ZERO), Some(message), REQUEST_TIMEOUT).await;
    let reply =
        result.inspect_err(|error| tracing::debug!(%peer, error, "a download request failed"));
    let SyncReply::Message(reply) = reply.ok()?.body else { return None };
    reply
}
