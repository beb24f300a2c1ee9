//! Exchanges in memory, in a federation of one member that rotates its keys.

use super::*;
use crate::network::{LinkSettings, NetworkCounters};
use rampart_core::{consensus::ConsensusConfig, link::PeerDirectory};
use rampart_types::crypto::{FederationVerifier, ServerSigner, Signer, Verifier, deal_federation};
use rampart_types::*;
use rand::SeedableRng;
use tokio::io::duplex;

/// Each generation of the member's keys, as the only founder of a federation.
struct Fixture(Vec<(Arc<Federation>, crypto::ServerSecrets)>);

impl Fixture {
    fn new() -> Self {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let generations = (0..4).map(|_| {
            let (genesis, mut secrets) = deal_federation(1, Parameters::default(), None, rng);
            (Arc::new(Federation::new(genesis).unwrap()), secrets.remove(0))
        });
        Self(generations.collect())
    }

    fn get_member(&self, generation: usize) -> &Member {
        &self.0[generation].0.configuration.members[0]
    }

    /// Returns the rotation that follows `chain`, certified with the keys of `signing_generation`.
    fn build_rotation(&self, chain: &ConfigurationChain, signing_generation: usize) -> Transition {
        let latest = chain.get_latest_configuration();
        let mut change = latest.create_empty_change();
        let next_member = self.get_member(change.number.0 as usize).clone();
        change.members = vec![Member { id: latest.members[0].id, ..next_member }];
        change.dealings_digest = Some(Digest::default());
        let digests =
            ControlDigests { control_state: Digest::default(), sealed_segment: Digest::default() };
        let checkpoint = Checkpoint {
            commit_index: CommitIndex(change.number.0.into()),
            gc_round: Round(0),
            log_size: Position(change.number.0.into()),
            log_root: Digest::default(),
            day: Day(0),
            committee_digest: latest.committee_digest,
            resume_digest: digests
                .compute_transition_digest(&change.compute_digest(&latest.digest)),
        };
        let (federation, secrets) = &self.0[signing_generation];
        let mut federation = Federation::clone(federation);
        federation.id = self.0[0].0.id;
        let signer = ServerSigner::new(&federation, secrets).unwrap();
        let statement = Statement::Checkpoint(checkpoint);
        let shares = [(ServerIndex(0), signer.sign_statement(&statement))];
        let verifier = FederationVerifier::new(federation.into()).unwrap();
        let quorum = verifier.aggregate_shares(&statement, &shares).ok().unwrap();
        let certificate = CommitCertificate { checkpoint, quorum };
        Transition { change, digests, certificate }
    }

    /// Returns a server in `epoch` that knows `rotation_count` rotations.
    fn create_server(&self, rotation_count: usize, epoch: u32) -> ChainExchange {
        let mut federation = Federation::clone(&self.0[0].0);
        federation.epoch = Epoch(epoch as _);
        let federation = Arc::new(federation);
        let verifier = Arc::new(FederationVerifier::new(federation.clone()).unwrap());
        let mut chain = ConfigurationChain::new(federation.configuration.clone(), verifier);
        for generation in 0..rotation_count {
            chain.add_transition(self.build_rotation(&chain, generation)).unwrap();
        }
        let config = ConsensusConfig::for_committee(federation.committee);
        let server = ChainExchange::new(&NetworkSetup {
            own_id: self.get_member(0).id,
            identity_seeds: Vec::new(),
            addresses: Vec::new(),
            settings: LinkSettings::new(&federation, &config),
            peers: PeerTable::new(PeerDirectory::new(chain.get_latest_configuration()).into())
                .into(),
            counters: NetworkCounters::register(&mut Default::default()),
            inboxes: Inboxes::default(),
            federation,
        });
        server.set_chain(chain.into());
        server
    }
}

/// Extends the chain of `server` as its ledger does. It never returns.
async fn run_ledger(server: &ChainExchange) {
    loop {
        for input in server.inboxes.ledger.take_all(Duration::ZERO).unwrap() {
            let LedgerInput::Transition(transition) = input.into_input() else { unreachable!() };
            let mut chain = ConfigurationChain::clone(&server.get_chain().unwrap());
            chain.add_transition(*transition).unwrap();
            server.set_chain(chain.into());
        }
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn only_a_key_of_the_chain_gets_it_and_never_from_an_earlier_epoch() {
    let fixture = Fixture::new();
    for (generation, epochs, expected_number) in
        [(0, (0, 0), 2), (1, (1, 0), 2), (3, (0, 0), 0), (0, (0, 1), 0)]
    {
        let (sender, receiver) =
            (fixture.create_server(2, epochs.0), fixture.create_server(0, epochs.1));
        let keys = [generation, 2].map(|it| fixture.get_member(it).identity_key);
        let (mut first, mut second) = duplex(1 << 16);
        let send = async move { sender.exchange_transitions(&mut first, &keys[0]).await };
        let exchange =
            async { tokio::join!(send, receiver.exchange_transitions(&mut second, &keys[1])) };
        tokio::select! { _ = exchange => {}, () = run_ledger(&receiver) => {} }
        let number = receiver.get_configuration_number().unwrap();
        assert_eq!(number.0, expected_number, "generation {generation}, epochs {epochs:?}");
    }
}

#[tokio::test]
async fn the_ledger_gets_nothing_that_the_newest_members_have_not_certified() {
    let fixture = Fixture::new();
    let server = fixture.create_server(1, 0);
    let chain = server.get_chain().unwrap();
    let build_header = |Transition { change, digests, certificate }| {
        let next_digest = change.compute_digest(&chain.get_latest_configuration().digest);
        encode(&TransitionHeader { next_digest, digests, certificate })
    };
    let (valid, retired) = (fixture.build_rotation(&chain, 1), fixture.build_rotation(&chain, 0));
    let other_change = ConfigurationChange { protocol_version: 99, ..valid.change.clone() };
    for (records, expected_error) in [
        (vec![vec![0; MAX_HEADER_BYTES + 1]], "the limit is 1024"),
        // No change follows, so the header alone is refused.
        (vec![build_header(retired)], "certificate of configuration 2 is invalid"),
        (vec![build_header(valid.clone()), vec![0; MAX_CHANGE_BYTES + 1]], "the limit is 524288"),
        (vec![build_header(valid), encode(&other_change)], "does not match the resume_digest"),
    ] {
        let (mut own, mut other) = duplex(1 << 20);
        let end = ChainEnd { epoch: Epoch(0), number: ConfigurationNumber(u32::MAX) };
        write_record(&mut other, &end).await.unwrap();
        for record in records {
            other.write_all(&encode(&record)).await.unwrap();
        }
        other.shutdown().await.unwrap();
        let key = &fixture.get_member(0).identity_key;
        let error = server.exchange_transitions(&mut own, key).await.unwrap_err();
        assert!(error.to_string().contains(expected_error), "{error}");
        assert_eq!(server.inboxes.ledger.get_length(), 0);
    }
}
