//! The binary form of `GET /v1/entries`.

use super::{PageTree, ReceiptError};
use crate::{CommitCertificate, Digest, Entry, EntryError, FederationId, Position};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Consecutive entries with the proof that a certificate covers them.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryPage {
    pub first_position: Position,
    /// The certificate at the label's position. `None` before the first commit.
    pub certificate: Option<CommitCertificate>,
    /// The hashes of the subtrees that [`super::list_multiproof_ranges`] names. Empty for an
    /// empty page.
    pub proof: Vec<Digest>,
    /// The entries, in the encoding of [`Entry::encode_into`].
    pub encoded_entries: Bytes,
}

impl EntryPage {
    /// Decodes the entries without verifying them. They may be stubs.
    pub fn decode_entries(&self, federation_id: &FederationId) -> Result<Vec<Entry>, EntryError> {
        Entry::decode_all_with_stubs(
            federation_id,
            self.first_position,
            self.encoded_entries.clone(),
        )
    }

    /// Decodes the entries and checks that the certificate's root covers them. An empty page has no
    /// tree.
    ///
    /// [`super::ReceiptVerifier::verify_page`] checks the certificate and the stubs too.
    pub fn verify_inclusion(
        &self,
        federation_id: &FederationId,
    ) -> Result<(Vec<Entry>, Option<PageTree>), ReceiptError> {
        let entries = self
            .decode_entries(federation_id)
            .map_err(|error| ReceiptError::Malformed(error.to_string()))?;
        let Some(last_entry) = entries.last() else { return Ok((entries, None)) };
        let checkpoint = &self.certificate.as_ref().ok_or(ReceiptError::Inclusion)?.checkpoint;
        for position in [self.first_position, last_entry.position] {
            super::receipt::check_position(position, checkpoint)?;
        }
        let leaf_hashes = entries.iter().map(Entry::compute_leaf_hash).collect();
        let first_index = self.first_position.0 - 1;
        let tree = PageTree::verify_leaves(checkpoint, first_index, leaf_hashes, &self.proof)?;
        Ok((entries, Some(tree)))
    }
}

/// Omits the entries, because bodies must not appear in diagnostics.
impl std::fmt::Debug for EntryPage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "EntryPage({}, {} bytes)",
            self.first_position,
            self.encoded_entries.len()
        )
    }
}
