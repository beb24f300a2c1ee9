//! A server's signed statement that its log lacks some events.

use super::{ServerSigner, ed25519::SignedMessage};
use crate::{Epoch, EventId, FederationId, Member, Position, ServerIndex, Signature};
use serde::{Deserialize, Serialize};

const WHOLE_LOG_TAG: &[u8] = b"rampart/absence/v1";
const RANGE_TAG: &[u8] = b"rampart/absence/v2";
/// The limit on the event IDs of one statement. Its request line then fits a proxy's 8 KiB.
pub const MAX_ABSENCE_ID_COUNT: usize = 64;

/// What a statement of absence covers (N3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceScope {
    /// The epoch of the signer's log. A resume can void the statements of an earlier one.
    pub epoch: Epoch,
    /// The first covered position.
    pub from: Position,
}

/// The reply of `GET /v1/proofs/absence`: the entries up to `log_size` have none of the requested
/// IDs. It is true if its signer is honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceStatement {
    pub server_index: ServerIndex,
    /// `None` for a request without `from`. The statement then covers the whole log, in no epoch.
    #[serde(flatten)]
    pub scope: Option<AbsenceScope>,
    pub log_size: Position,
    pub signature: Signature,
}

impl AbsenceStatement {
    /// Signs with the identity key that the entries of `scope` up to `log_size` have none of `ids`.
    pub fn sign(
        signer: &ServerSigner,
        scope: Option<AbsenceScope>,
        log_size: Position,
        ids: &[EventId],
    ) -> Self {
        let (tag, message) = build_message(&signer.federation_id, scope, log_size, ids);
        let signature = signer.identity_key.sign(tag, &message);
        Self { server_index: signer.get_server_index(), scope, log_size, signature }
    }

    /// Returns whether the one of `members` at `server_index` has signed this statement for `ids`.
    pub fn is_valid(
        &self,
        federation_id: &FederationId,
        members: &[Member],
        ids: &[EventId],
    ) -> bool {
        let (tag, message) = build_message(federation_id, self.scope, self.log_size, ids);
        members.get(self.server_index.as_usize()).is_some_and(|member| {
            SignedMessage::new(member.identity_key.0, self.signature, message).is_valid(tag)
        })
    }
}

/// Returns the tag, and the server message without its prefix `len(tag) || tag`, which signing restores.
fn build_message(
    federation_id: &FederationId,
    scope: Option<AbsenceScope>,
    log_size: Position,
    ids: &[EventId],
) -> (&'static [u8], Vec<u8>) {
    match scope {
        Some(AbsenceScope { epoch, from }) => {
            (RANGE_TAG, crate::encode(&(federation_id, epoch, from, log_size, ids)))
        }
        None => (WHOLE_LOG_TAG, crate::encode(&(federation_id, Epoch(0), log_size, ids))),
    }
}
