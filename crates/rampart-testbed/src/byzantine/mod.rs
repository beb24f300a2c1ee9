//! Colluding Byzantine servers. The simulator and real processes run the same code.
//!
//! A liar wraps the honest machines and signer, so the product needs no fault hooks.

mod archive;
mod behaviour;
mod command;
mod consensus;
mod delay_queue;
mod forgery;
mod forwards;
mod late_pong;
mod ledger;
mod partial_batches;
mod plan;
mod proposer;
mod signer;

pub use behaviour::Behaviour;
pub use command::{LiarArguments, run_liar};
pub use consensus::LyingConsensus;
pub use ledger::LyingLedger;
pub use partial_batches::{EventSigner, LIAR_ACCOUNT_INDEX, create_event_signer};
pub use plan::LiarPlan;

use rampart_core::protocol::{ConsensusMessage, Envelope, Message, PendingWrite, WalWrite};
use rampart_types::ServerSet;
use std::convert::Infallible;

/// Returns an envelope of consensus messages.
pub fn build_envelope(
    recipients: ServerSet,
    messages: impl IntoIterator<Item = ConsensusMessage>,
) -> Envelope {
    Envelope::new(recipients, messages.into_iter().map(Message::Consensus).collect())
}

/// Returns the records of `pending`, and the envelopes that wait for them.
fn split_write(pending: PendingWrite) -> (WalWrite, Vec<Envelope>) {
    let mut write = WalWrite::default();
    let Ok(envelopes) = pending.complete(|records| {
        write = records.clone();
        Ok::<_, Infallible>(())
    });
    (write, envelopes)
}
