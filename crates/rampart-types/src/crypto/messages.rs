//! The messages that servers sign for vertices and coins.

use crate::{Digest, Epoch, FederationId, Round, build_epoch_message};

pub(super) const VERTEX_TAG: &[u8] = b"rampart/vertex/v1";
pub(super) const COIN_TAG: &[u8] = b"rampart/coin/v1";
/// Federation ID, epoch and digest.
const DIGEST_MESSAGE_BYTES: usize = 32 + 8 + 32;

/// Returns the server message for `digest` without its prefix `len(tag) || tag`, which signing
/// under the namespace `tag` restores.
pub(super) fn build_digest_message(
    tag: &[u8],
    federation_id: &FederationId,
    epoch: Epoch,
    digest: &Digest,
) -> [u8; DIGEST_MESSAGE_BYTES] {
    let message = build_epoch_message(tag, federation_id, epoch, digest);
    message[1 + tag.len()..].try_into().expect("all fields have a fixed length")
}

pub(super) fn build_coin_message(
    federation_id: &FederationId,
    epoch: Epoch,
    certifying_round: Round,
) -> Vec<u8> {
    build_epoch_message(COIN_TAG, federation_id, epoch, &certifying_round)
}
