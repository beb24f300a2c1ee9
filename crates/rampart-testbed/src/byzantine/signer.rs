//! A signer whose coin, checkpoint and day shares may be invalid.

use super::{Behaviour, LiarPlan};
use rampart_types::crypto::Signer;
use rampart_types::{Day, Digest, Round, Signature, SignatureShare, Statement};
use std::sync::Arc;

/// Signs vertices truthfully, so that peers accept the invalid shares in them.
pub(super) struct LyingSigner {
    inner: Arc<dyn Signer>,
    plan: LiarPlan,
}

impl LyingSigner {
    pub fn new(inner: Arc<dyn Signer>, plan: LiarPlan) -> Self {
        Self { inner, plan }
    }

    /// Returns zeros, the share of `message`, or that of `other_message`, which only a pairing check exposes.
    fn sign_share<T>(
        &self,
        [message, other_message]: [T; 2],
        sign: impl FnOnce(T) -> SignatureShare,
    ) -> SignatureShare {
        if self.plan.has_behaviour(Behaviour::NoShares) {
            return SignatureShare::default();
        }
        sign(if self.plan.has_behaviour(Behaviour::BadShares) { other_message } else { message })
    }
}

impl Signer for LyingSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        self.inner.sign_vertex(digest)
    }

    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare {
        self.sign_share([certifying_round, Round(0)], |round| self.inner.sign_coin_share(round))
    }

    fn sign_statement(&self, statement: &Statement) -> SignatureShare {
        let other = Statement::DayEnd { day: Day(u32::MAX), proof_digest: Digest::default() };
        self.sign_share([statement, &other], |statement| self.inner.sign_statement(statement))
    }
}
