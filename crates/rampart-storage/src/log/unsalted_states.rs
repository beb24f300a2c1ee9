//! Recognizes the state frames of format version 2, which have no salt, behind a damaged header.
//!
//! An event body can copy such a frame, but only with a certificate that precedes the event. The
//! frames that it puts behind the copy must not hide a real frame or hold an uncertified state.

use super::frame::{FrameHeader, HEADER_BYTES, MAX_FRAME_BYTES, StateSalt};
use super::frame_scanner::{FrameScanner, decode_with_correction};
use parking_lot::Mutex;
use rampart_types::crypto::{FederationVerifier, Verifier};
use rampart_types::{CertifiedState, Digest, EVENT_OVERHEAD_BYTES, Federation, Genesis, Position};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

pub(super) struct UnsaltedStateVerifier {
    genesis: Genesis,
    /// `None` if `genesis` has invalid keys.
    verifier: OnceLock<Option<FederationVerifier>>,
    /// By the digest of the frame's payload. A repair repeats its searches.
    verified_sizes: Mutex<BTreeMap<Digest, Option<Position>>>,
}

impl UnsaltedStateVerifier {
    pub fn new(genesis: Genesis) -> Self {
        Self { genesis, verifier: OnceLock::new(), verified_sizes: Mutex::default() }
    }

    /// Returns whether a scan may follow the frame lengths from the state header `first`.
    ///
    /// Imitated frames must end before the next real header or cover it, so the check of
    /// `MAX_FRAME_BYTES` includes all of them.
    pub fn is_frame_boundary(
        &self,
        scanner: &FrameScanner,
        first: FrameHeader,
    ) -> io::Result<bool> {
        if first.leaves_digest != StateSalt::default() {
            return Ok(false);
        }
        let bytes = scanner.read_at(first.offset, 2 * MAX_FRAME_BYTES + HEADER_BYTES)?;
        let (mut index, mut log_size) = (0, first.last_position.0);
        while index < MAX_FRAME_BYTES
            && let Some(header_bytes) = bytes.get(index..index + HEADER_BYTES)
            && let Some(header) =
                decode_with_correction(header_bytes.to_vec(), first.offset + index as u64)
        {
            let end_index = index + header.get_length();
            let has_header_at =
                |at| FrameHeader::decode(&bytes[at..], first.offset + at as u64).is_some();
            if header.get_length() > MAX_FRAME_BYTES
                || header.entry_count as usize > header.get_length() / EVENT_OVERHEAD_BYTES
                || log_size.checked_add(header.entry_count.into()) != Some(header.last_position.0)
                || (index + 1..end_index.min(bytes.len())).any(has_header_at)
            {
                return Ok(false);
            }
            if header.is_state() {
                let is_valid = match scanner.read_frame(header)? {
                    Some(frame) => {
                        self.verify_log_size(&frame.payload) == Some(header.last_position)
                    }
                    // No caller uses a corrupt state.
                    None => index > 0,
                };
                if !is_valid {
                    return Ok(false);
                }
            }
            (index, log_size) = (end_index, header.last_position.0);
        }
        Ok(index > 0)
    }

    /// Returns the log size of the state in `payload`, if a quorum has certified that state.
    fn verify_log_size(&self, payload: &[u8]) -> Option<Position> {
        let verify_state = || {
            let CertifiedState { certificate, resume_state } = borsh::from_slice(payload).ok()?;
            let verifier = self.verifier.get_or_init(|| {
                FederationVerifier::new(Arc::new(Federation::new(self.genesis.clone()).ok()?)).ok()
            });
            verifier
                .as_ref()?
                .verify_quorum(&certificate.to_statement(), &certificate.quorum)
                .ok()?;
            let checkpoint = certificate.checkpoint;
            (resume_state.compute_digest() == checkpoint.resume_digest)
                .then_some(checkpoint.log_size)
        };
        *self
            .verified_sizes
            .lock()
            .entry(Digest::compute_blake3(payload))
            .or_insert_with(verify_state)
    }
}
