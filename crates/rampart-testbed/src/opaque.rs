//! Opaque-payload mode, in which the servers do the same work as systems that only order bytes.
//!
//! Events are unsigned and always accepted. The coin, fsync, TLS, vertex signatures and commit
//! certificates are the product's.

use crate::workload::Shape;
use rampart_core::Context;
use rampart_core::ledger::{Application, RegistrationLookup, StoreError};
use rampart_server::{Extensions, Home, run_server};
use rampart_types::crypto::{InvalidShares, QuorumError, ShareSubject, Verifier};
use rampart_types::{
    BlsSignature, Day, EVENT_OVERHEAD_BYTES, Event, EventHeader, QuorumSignature, Round,
    ServerIndex, ServerSet, SignatureShare, Statement, Verdict, Vertex,
};
use std::sync::Arc;

/// The encoded size of an opaque event, header included.
pub const OPAQUE_EVENT_BYTES: usize = 256;

/// Runs a server in opaque-payload mode until SIGTERM or SIGINT.
pub fn run_opaque_server(home: &Home) -> anyhow::Result<()> {
    let extensions = Extensions {
        application: Some(Box::new(AcceptAll)),
        adjust_config: Some(|config| {
            config.api_quota_exempt_body_bytes = Some(OPAQUE_EVENT_BYTES as u64)
        }),
        wrap_context: Some(Box::new(|context| {
            tracing::warn!("this server does not check client signatures");
            Context { verifier: Arc::new(OpaqueVerifier(context.verifier.clone())), ..context }
        })),
        ..Extensions::default()
    };
    run_server(home, extensions)
}

/// Returns the arrivals of `shape` with events of [`OPAQUE_EVENT_BYTES`], uniform over the servers.
pub fn build_opaque_shape(shape: &Shape) -> Shape {
    Shape {
        post_fraction: 0.0,
        moderation_fraction: 0.0,
        registration_fraction: 0.0,
        vote_body_bytes: OPAQUE_EVENT_BYTES - EVENT_OVERHEAD_BYTES,
        busiest_fraction: 0.0,
        ..shape.clone()
    }
}

struct AcceptAll;

impl Application for AcceptAll {
    fn decide_verdict(
        &self,
        _header: &EventHeader,
        _day: Day,
        _get_registration_day: RegistrationLookup<'_>,
    ) -> Result<Verdict, StoreError> {
        Ok(Verdict::Accepted)
    }
}

/// Accepts every client signature, and delegates all checks of server signatures.
pub struct OpaqueVerifier(pub Arc<dyn Verifier>);

impl rampart_types::crypto::QuorumVerifier for OpaqueVerifier {
    fn verify_quorum_of_keys(
        &self,
        certificate_keys: &[&rampart_types::BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        self.0.verify_quorum_of_keys(certificate_keys, statement, quorum)
    }
}

impl Verifier for OpaqueVerifier {
    fn find_invalid_vertices(&self, vertices: &[&Vertex]) -> Vec<usize> {
        self.0.find_invalid_vertices(vertices)
    }

    fn find_invalid_events(&self, _events: &[&Event]) -> Vec<usize> {
        Vec::new()
    }

    fn combine_coin(
        &self,
        certifying_round: Round,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares> {
        self.0.combine_coin(certifying_round, shares)
    }

    fn verify_coin(&self, certifying_round: Round, signature: &BlsSignature) -> bool {
        self.0.verify_coin(certifying_round, signature)
    }

    fn find_invalid_shares(
        &self,
        subject: &ShareSubject,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet {
        self.0.find_invalid_shares(subject, shares)
    }

    fn aggregate_shares(
        &self,
        statement: &Statement,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        self.0.aggregate_shares(statement, shares)
    }

    fn verify_quorum(
        &self,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        self.0.verify_quorum(statement, quorum)
    }
}
