//! A server's signed statement that its log lacks some events.

use super::{ServerSigner, ed25519::SignedMessage};
use crate::{EventId, Federation, FederationId, Position, ServerIndex, Signature};
use serde::{Deserialize, Serialize};

const ABSENCE_TAG: &[u8] = b"rampart/absence/v1";
/// The limit on the event IDs of one statement. Its request line then fits a proxy's 8 KiB.
pub const MAX_ABSENCE_ID_COUNT: usize = 64;

/// The reply of `GET /v1/proofs/absence`: the first `log_size` entries have none of the requested
/// IDs. It is true if its signer is honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceStatement {
    pub server_index: ServerIndex,
    pub log_size: Position,
    pub signature: Signature,
}

impl AbsenceStatement {
    /// Signs with the identity key that the first `log_size` entries have none of `ids`.
    pub fn sign(signer: &ServerSigner, log_size: Position, ids: &[EventId]) -> Self {
        let message = build_message(&signer.federation_id, log_size, ids);
        let signature = signer.identity_key.sign(ABSENCE_TAG, &message);
        Self { server_index: signer.get_server_index(), log_size, signature }
    }

    /// Returns whether server `server_index` of `federation` has signed this statement for `ids`.
    pub fn is_valid(&self, federation: &Federation, ids: &[EventId]) -> bool {
        self.is_signed_by_member(&federation.id, &federation.configuration.members, ids)
    }

    /// Like [`Self::is_valid`], for the `members` of any configuration.
    pub fn is_signed_by_member(
        &self,
        federation_id: &FederationId,
        members: &[crate::Member],
        ids: &[EventId],
    ) -> bool {
        let message = build_message(federation_id, self.log_size, ids);
        members.get(self.server_index.as_usize()).is_some_and(|member| {
            SignedMessage::new(member.identity_key.0, self.signature, message).is_valid(ABSENCE_TAG)
        })
    }
}

/// Returns the server message without its prefix `len(tag) || tag`, which signing restores.
fn build_message(federation_id: &FederationId, log_size: Position, ids: &[EventId]) -> Vec<u8> {
    crate::build_server_message(ABSENCE_TAG, federation_id, &(log_size, ids))
        .split_off(1 + ABSENCE_TAG.len())
}
