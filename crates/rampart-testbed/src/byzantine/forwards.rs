//! Byzantine relays and origins.

use super::{Behaviour, LiarPlan, archive::Archive, build_envelope, partial_batches::EventSigner};
use rampart_core::protocol::{ConsensusMessage, Envelope, Payload};
use rampart_types::{Event, Nonce, Round};

/// The rounds for which [`Behaviour::RefuseForwardsLate`] holds a forward: just below the timeout.
pub(super) const REFUSAL_DELAY_ROUNDS: u32 = 3;
/// The number of groups under [`Behaviour::DropRetries`].
const GROUP_COUNT: u64 = 3;
/// The rounds between the onsets of two groups: the time until an origin retries.
const GROUP_INTERVAL_ROUNDS: u64 = 5;
/// The body sizes of the forwards of one round under [`Behaviour::FloodForwards`]. The small one
/// fits where the large one does not.
const FLOOD_BODY_BYTES: [usize; 2] = [4000, 300];

/// Returns whether a relay discards the forwarded `events` in `round`.
pub(super) fn drops_forward(plan: &LiarPlan, round: Round, events: &[u8]) -> bool {
    let is_single_event = Event::get_encoded_length(events).ok() == Some(events.len());
    let group = u64::from(plan.context.own_index.0) % GROUP_COUNT;
    plan.is_withholding(Behaviour::DropForwards, round)
        || !is_single_event
            && plan.is_withholding(Behaviour::DropRetries, round - group * GROUP_INTERVAL_ROUNDS)
}

/// Returns the forwards of new valid events that all honest servers get in `round`.
pub(super) fn build_forward_flood(
    plan: &LiarPlan,
    archive: &Archive,
    sign_event: &EventSigner,
    round: Round,
) -> Option<Envelope> {
    let log_size = archive.certificate.as_ref()?.checkpoint.log_size;
    let expiry_position = log_size + plan.context.federation.get_parameters().replay_window;
    let nonce = Nonce((round.0 << 16 | u64::from(plan.context.own_index.0)).to_le_bytes());
    let build_forward = |body_bytes| {
        let event = sign_event(expiry_position, nonce, &vec![0; body_bytes]);
        ConsensusMessage::Forward {
            forward_id: round.0,
            age_ms: u16::MAX,
            events: Payload(event.as_bytes().clone()),
        }
    };
    plan.is_withholding(Behaviour::FloodForwards, round)
        .then(|| build_envelope(plan.honest, FLOOD_BODY_BYTES.map(build_forward)))
}
