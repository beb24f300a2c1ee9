//! Filtered reads: their conditions, and the binary form of their pages.

use super::{EntryKind, ReceiptError, multiproof::verify_multiproof, receipt::check_position};
use crate::merkle::hash_children;
use crate::{
    AccountKey, CommitCertificate, DAY_END_TAG, Day, DayEnd, Digest, EVENT_OVERHEAD_BYTES, Entry,
    EntryContent, Event, EventKind, FederationId, Position, STUB_BYTES, STUB_TAG_BIT, Verdict,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The size limit of `body_prefix`.
pub const MAX_BODY_PREFIX_BYTES: usize = 256;
/// The media type of a [`MatchPage`].
pub const BINARY_MATCHES_MEDIA_TYPE: &str = "application/vnd.rampart.matches.v1";
/// The media type of a [`MatchPage`] without its proof and entries.
pub const BINARY_POSITIONS_MEDIA_TYPE: &str = "application/vnd.rampart.positions.v1";

/// The conditions that an entry must all meet. The default has none.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct EntryFilter {
    pub account: Option<AccountKey>,
    pub kind: Option<EntryKind>,
    pub verdict: Option<Verdict>,
    pub day: Option<Day>,
    /// No stub matches a prefix that is not empty.
    pub body_prefix: Vec<u8>,
}

impl EntryFilter {
    /// Returns whether `entry` meets all conditions.
    pub fn matches(&self, entry: &Entry) -> bool {
        let (account, verdict, body) = match &entry.content {
            EntryContent::Event { event, verdict } => {
                let body = if event.is_stub() { &[] } else { event.get_body() };
                (Some(event.get_header().account), Some(*verdict), body)
            }
            EntryContent::DayEnd(_) => (None, None, &[][..]),
        };
        self.account.is_none_or(|it| Some(it) == account)
            && self.kind.is_none_or(|it| it == EntryKind::from(&entry.content))
            && self.verdict.is_none_or(|it| Some(it) == verdict)
            && self.day.is_none_or(|it| it == entry.day)
            && body.starts_with(&self.body_prefix)
    }

    /// Returns whether every entry matches.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The direction of a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    #[default]
    #[serde(rename = "asc")]
    Ascending,
    #[serde(rename = "desc")]
    Descending,
}

/// The fields of an encoded entry that a filter reads. Unlike decoding, finding them hashes nothing.
pub struct EntryFields<'a> {
    /// `None` for a `day_end` entry.
    pub event: Option<(EventKind, Verdict)>,
    /// Empty for a `day_end` entry.
    pub account: &'a [u8],
    /// `None` for a stub.
    pub body: Option<&'a [u8]>,
}

impl<'a> EntryFields<'a> {
    /// Removes the first entry from `bytes`. Returns `None` if it is malformed.
    pub fn split_next(bytes: &mut &'a [u8]) -> Option<Self> {
        let tag = *bytes.split_off(..size_of::<Day>() + size_of::<u8>())?.last()?;
        if tag == DAY_END_TAG {
            bytes.split_off(..DayEnd::get_encoded_length(bytes)?)?;
            return Some(Self { event: None, account: &[], body: Some(&[]) });
        }
        let is_stub = tag & STUB_TAG_BIT != 0;
        let length = if is_stub { STUB_BYTES } else { Event::get_encoded_length(bytes).ok()? };
        let (header, body) = bytes.split_off(..length)?.split_at(EVENT_OVERHEAD_BYTES);
        // The format version precedes the account, and the kind follows it.
        let (account, rest) = header[1..].split_at(size_of::<AccountKey>());
        let kind = *EventKind::ALL.get(usize::from(rest[0]))?;
        let verdict = *Verdict::ALL.get(usize::from(tag & !STUB_TAG_BIT))?;
        Some(Self { event: Some((kind, verdict)), account, body: (!is_stub).then_some(body) })
    }
}

/// Entries at any positions, with the proof that a certificate covers them. Nothing proves that no
/// other entry matches.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MatchPage {
    /// The `from` of the next page.
    pub next: Position,
    /// Those of the entries, ascending in either order of the request.
    pub positions: Vec<Position>,
    /// The certificate at the label's position. `None` before the first commit.
    pub certificate: Option<CommitCertificate>,
    /// The hashes of the subtrees that [`super::list_multiproof_ranges`] names. Empty without entries.
    pub proof: Vec<Digest>,
    /// The entries, in the encoding of [`Entry::encode_into`].
    pub encoded_entries: Bytes,
}

impl MatchPage {
    /// Decodes the entries, which may be stubs, and checks that the certificate's root covers them.
    /// The caller verifies the certificate.
    pub fn verify_inclusion(
        &self,
        federation_id: &FederationId,
    ) -> Result<Vec<Entry>, ReceiptError> {
        self.verify_tree(federation_id).map(|(entries, _)| entries)
    }

    /// Like [`Self::verify_inclusion`], and also returns the verified part of the log's tree.
    pub fn verify_tree(
        &self,
        federation_id: &FederationId,
    ) -> Result<(Vec<Entry>, MatchTree), ReceiptError> {
        let bytes = self.encoded_entries.clone();
        let mut entries = Entry::decode_all_with_stubs(federation_id, Position(1), bytes)
            .map_err(|error| ReceiptError::Malformed(error.to_string()))?;
        if entries.len() != self.positions.len() || !self.positions.is_sorted_by(|a, b| a < b) {
            return Err(ReceiptError::Malformed(
                "expected one ascending position for each entry".into(),
            ));
        }
        if entries.is_empty() {
            return Ok((entries, MatchTree::default()));
        }
        let checkpoint = &self.certificate.as_ref().ok_or(ReceiptError::Inclusion)?.checkpoint;
        for (entry, position) in entries.iter_mut().zip(&self.positions) {
            check_position(*position, checkpoint)?;
            entry.position = *position;
        }
        let leaf_indexes = self.positions.iter().map(|position| position.0 - 1);
        let leaves: Vec<_> = leaf_indexes.zip(Entry::compute_leaf_hashes(&entries)).collect();
        let mut subtrees = Vec::new();
        verify_multiproof(checkpoint, &leaves, &self.proof, |range, hash| {
            subtrees.push((range, hash))
        })?;
        Ok((entries, MatchTree(subtrees)))
    }
}

/// The leaf indexes and the hash of each subtree that a [`MatchPage`] proves, in post-order.
#[derive(Default)]
pub struct MatchTree(Vec<(Range<u64>, Digest)>);

impl MatchTree {
    /// Returns the root of the first `log_size` entries. It is known at least for the page's positions.
    pub fn compute_root(&self, log_size: Position) -> Option<Digest> {
        let (mut start, mut root) = (log_size.0, None);
        // Each subtree precedes its descendants, so this finds the maximal ones from the right.
        for (range, hash) in self.0.iter().rev() {
            if range.end == start {
                (start, root) =
                    (range.start, Some(root.map_or(*hash, |right| hash_children(hash, &right))));
            }
        }
        root.filter(|_| start == 0)
    }
}
