//! Verifies and spreads proofs of equivocation (V8).

use crate::consensus::common::{Effects, View};
use crate::protocol::ConsensusMessage;
use rampart_types::{ServerIndex, ServerSet, Vertex};
use rand::RngExt;
use rand::seq::IteratorRandom;
use std::sync::Arc;

/// The number of random peers that get a new proof. Gossip to `k` peers misses `exp(-k)` of the
/// servers, and those avoid the equivocator because a majority reports it (V7).
const GOSSIP_RECIPIENT_COUNT: usize = 4;
/// The expected number of servers that send each proof to a restarted peer.
const RESENDING_SERVER_COUNT: usize = 16;

/// Returns whether the proof from `sender` is valid and would start an exclusion.
pub fn verify_proof(
    view: &View,
    effects: &mut Effects,
    sender: ServerIndex,
    [first, second]: &[Arc<Vertex>; 2],
) -> bool {
    let federation = &view.context.federation;
    let is_well_formed = (first.round, first.author) == (second.round, second.author)
        && first.get_digest() != second.get_digest()
        && first.validate(federation).and(second.validate(federation)).is_ok();
    if is_well_formed && !view.authors.is_new_offence(first, view.get_base_round()) {
        return false;
    }
    let is_valid =
        is_well_formed && view.context.verifier.find_invalid_vertices(&[first, second]).is_empty();
    if !is_valid {
        effects.report_misbehaviour(sender, "invalid proof of equivocation");
    }
    is_valid
}

/// Sends the new proof against `author` to a few random peers, which pass it on in turn, and to
/// `author`, whose operator may not know that a second process uses its key.
pub fn gossip_proof(view: &View, effects: &mut Effects, author: ServerIndex) {
    let peers = view.peers.get_reachable() - view.get_excluded();
    let recipients = peers.iter().sample(&mut effects.random, GOSSIP_RECIPIENT_COUNT);
    for recipient in recipients.into_iter().chain([author]) {
        send_proof(view, effects, author, recipient);
    }
}

/// Sends a random share of the proofs on a new link to `peer`, which may have lost its own, and the
/// proof against `peer` itself.
pub fn resend_proofs(view: &View, effects: &mut Effects, peer: ServerIndex) {
    let server_count = view.get_committee().get_size();
    for author in view.get_excluded().iter() {
        if author == peer || effects.random.random_range(0..server_count) < RESENDING_SERVER_COUNT {
            send_proof(view, effects, author, peer);
        }
    }
}

/// Sometimes sends `peer`, which still references the excluded `authors`, the proof against one.
pub fn supply_proof(view: &View, effects: &mut Effects, peer: ServerIndex, authors: ServerSet) {
    if let Some(author) = authors.iter().choose(&mut effects.random)
        && effects.random.random_range(0..view.get_committee().get_size()) < RESENDING_SERVER_COUNT
    {
        send_proof(view, effects, author, peer);
    }
}

/// Sends `recipient` the proof against `author`, if that is another server and excluded. An own
/// version may not be durable yet (V5).
fn send_proof(view: &View, effects: &mut Effects, author: ServerIndex, recipient: ServerIndex) {
    if view.get_excluded().contains(author)
        && let Some(proof) = view.authors.get_equivocation(author)
    {
        let versions = [proof.first.clone(), proof.second.clone()];
        effects.send(recipient, ConsensusMessage::Equivocation(versions));
    }
}
