//! The proof of work of registrations (N4).

use crate::{Event, EventError, EventHeader, EventId, FederationId, Nonce, Parameters, Signature};

impl EventId {
    /// Returns the number of leading zero bits, from the high bit of the first byte on.
    pub fn count_work_bits(&self) -> u64 {
        let zero_byte_count = self.0.iter().take_while(|byte| **byte == 0).count();
        let bit_count = self.0.get(zero_byte_count).map_or(0, |byte| byte.leading_zeros());
        8 * zero_byte_count as u64 + u64::from(bit_count)
    }
}

impl Parameters {
    /// Returns the work that a registration needs after `accepted_count` others on its day.
    pub fn compute_registration_work_bits(&self, accepted_count: u64) -> u64 {
        self.registration_step.map_or(0, |step| accepted_count / step)
    }
}

/// Tries `attempt_count` nonces from that of `header` on, and returns the first with which the
/// event's ID has `work_bits`. An ID omits the signature, so this needs no key.
pub fn find_nonce(
    federation_id: &FederationId,
    mut header: EventHeader,
    body: &[u8],
    work_bits: u64,
    attempt_count: u64,
) -> Result<Option<Nonce>, EventError> {
    for _ in 0..attempt_count {
        let event = Event::new(federation_id, &header, body, |_| Signature([0; 64]))?;
        if event.get_id().count_work_bits() >= work_bits {
            return Ok(Some(header.nonce));
        }
        header.nonce = Nonce(u64::from_le_bytes(header.nonce.0).wrapping_add(1).to_le_bytes());
    }
    Ok(None)
}
