//! A signer whose coin, checkpoint and day shares are invalid.

use rampart_types::crypto::Signer;
use rampart_types::{Day, Digest, Round, Signature, SignatureShare, Statement};
use std::sync::Arc;

/// Signs vertices truthfully, so that peers accept the invalid shares in them.
pub(super) struct LyingSigner {
    inner: Arc<dyn Signer>,
    /// Whether shares are zeros. Otherwise they are valid signatures of another message, which
    /// only a pairing check exposes.
    is_empty: bool,
}

impl LyingSigner {
    pub fn new(inner: Arc<dyn Signer>, is_empty: bool) -> Self {
        Self { inner, is_empty }
    }
}

impl Signer for LyingSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        self.inner.sign_vertex(digest)
    }

    fn sign_coin_share(&self, _certifying_round: Round) -> SignatureShare {
        if self.is_empty { SignatureShare::default() } else { self.inner.sign_coin_share(Round(0)) }
    }

    fn sign_statement(&self, _statement: &Statement) -> SignatureShare {
        let other = Statement::DayEnd { day: Day(u32::MAX), proof_digest: Digest::default() };
        if self.is_empty { SignatureShare::default() } else { self.inner.sign_statement(&other) }
    }
}
