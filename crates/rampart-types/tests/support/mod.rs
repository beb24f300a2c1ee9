//! Fixtures that the integration tests share.

#![allow(dead_code, reason = "each test binary uses a subset")]

use proptest::test_runner::{Config, RngSeed};
use rampart_types::{crypto::*, *};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::sync::Arc;

/// A dealt federation with all its secret keys.
pub struct TestFederation {
    pub federation: Arc<Federation>,
    pub secrets: Vec<ServerSecrets>,
    pub signers: Vec<ServerSigner>,
    pub verifier: FederationVerifier,
}

impl TestFederation {
    pub fn new(server_count: usize) -> Self {
        Self::with_parameters(server_count, Parameters::default())
    }

    /// The keys depend on `server_count` alone.
    pub fn with_parameters(server_count: usize, parameters: Parameters) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(server_count as u64);
        let (genesis, secrets) = deal_federation(server_count, parameters, None, &mut rng);
        let federation = Arc::new(Federation::new(genesis).unwrap());
        let signers = secrets
            .iter()
            .map(|secrets| ServerSigner::new(&federation, secrets).unwrap())
            .collect();
        let verifier = FederationVerifier::new(federation.clone()).unwrap();
        Self { federation, secrets, signers, verifier }
    }

    pub fn collect_shares(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        sign: impl Fn(&ServerSigner) -> SignatureShare,
    ) -> Vec<(ServerIndex, SignatureShare)> {
        let signers = indexes.into_iter().map(|index| &self.signers[index]);
        signers.map(|signer| (signer.get_server_index(), sign(signer))).collect()
    }

    pub fn sign_vote(&self, account_index: u64) -> Event {
        AccountSigner::for_test_account(account_index)
            .sign_event(&self.federation.id, EventKind::Vote, Position(9), Nonce([1; 8]), b"body")
            .unwrap()
    }
}

pub fn build_set(indexes: impl IntoIterator<Item = u16>) -> ServerSet {
    indexes.into_iter().map(ServerIndex).collect()
}

pub fn build_checkpoint() -> Checkpoint {
    Checkpoint {
        commit_index: CommitIndex(1),
        gc_round: Round(2),
        log_size: Position(3),
        log_root: Digest([4; 32]),
        day: Day(5),
        committee_digest: Digest([6; 32]),
        resume_digest: Digest([7; 32]),
    }
}

pub fn build_day_end() -> DayEnd {
    let quorum = QuorumSignature { signers: vec![0b111], signature: BlsSignature([1; 48]) };
    let certificate = DayCertificate { day: Day(2), proof_digest: Digest([3; 32]), quorum };
    DayEnd { certificate, coin: Coin([4; 32]) }
}

/// Returns a body that is valid in a federation of 4 servers and uses every field.
pub fn build_vertex_body(author: u16, round: u64) -> VertexBody {
    let build_group = |depth, parents| EdgeGroup {
        depth,
        parents,
        unacknowledged: build_set([1]),
        parents_digest: Digest([depth as u8; 32]),
    };
    VertexBody {
        round: Round(round),
        author: ServerIndex(author),
        edges: vec![build_group(1, build_set(0..3)), build_group(2, build_set([1]))],
        suspected: build_set([3]),
        batch: Some(BatchHeader { digest: Digest([5; 32]), size: 300 }),
        coin_share: SignatureShare([6; 96]),
        day_certificate: Some(Box::new(build_day_end().certificate)),
    }
}

/// Returns a property-test configuration whose cases are the same on every run.
pub fn get_seeded_config() -> Config {
    Config {
        cases: 512,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
