//! A small certified log, built without servers.

use rampart_types::api::{EntryPage, Receipt, list_multiproof_ranges};
use rampart_types::crypto::{
    AccountSigner, FederationVerifier, ServerSecrets, ServerSigner, Signer, Verifier,
    deal_federation,
};
use rampart_types::merkle::{self, MerkleFrontier};
use rampart_types::*;
use rand::SeedableRng;
use std::{convert::Infallible, ops::Range, sync::Arc};

#[derive(Clone)]
pub struct TestLog {
    pub federation: Arc<Federation>,
    pub entries: Vec<Entry>,
    /// Those of the members of all configurations.
    pub secrets: Vec<ServerSecrets>,
    pub commit_index: CommitIndex,
}

impl TestLog {
    /// Returns an empty log of six servers, where a quorum is 5 and `2f + 1` is only 3.
    pub fn new(parameters: Parameters, key_seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(key_seed);
        let accounts = ImportedAccounts { digest: Digest([7; 32]), count: 2 };
        let (genesis, secrets) = deal_federation(6, parameters.clone(), Some(accounts), &mut rng);
        let genesis = Genesis { version: 1, parameters: parameters.to_version_1_map(), ..genesis };
        Self::with_secrets(genesis, secrets)
    }

    pub fn with_secrets(genesis: Genesis, secrets: Vec<ServerSecrets>) -> Self {
        Self {
            federation: Arc::new(Federation::new(genesis).unwrap()),
            entries: Vec::new(),
            secrets,
            commit_index: CommitIndex(90),
        }
    }

    /// Certifies the last entry as final, and continues with the members after `change`.
    pub fn switch_configuration(&mut self, change: ConfigurationChange) -> Transition {
        let next = self.federation.configuration.apply_change(&change).unwrap();
        let digests =
            ControlDigests { control_state: Digest([6; 32]), sealed_segment: Digest::default() };
        let certificate = self.certify_with(digests.compute_transition_digest(&next.digest));
        let get_coin_key = |member| self.find_secrets(member).derive_member(String::new()).coin_key;
        let coin_keys = CoinKeys {
            member_keys: next.members.iter().map(get_coin_key).collect(),
            ..self.federation.coin_keys
        };
        let federation =
            Federation::with_configuration(self.federation.genesis.clone(), next, coin_keys);
        self.federation = Arc::new(federation.unwrap());
        Transition { change, digests, certificate }
    }

    fn find_secrets(&self, member: &Member) -> &ServerSecrets {
        let get_key = |it: &ServerSecrets| {
            AccountSigner::from_seed(*it.get_identity_seed()).get_account_key()
        };
        self.secrets.iter().find(|it| get_key(it).0 == member.identity_key.0).unwrap()
    }

    /// Returns a log with the kinds and verdicts of accounts. Position 4 ends day 0.
    pub fn with_all_kinds(parameters: Parameters, key_seed: u64) -> Self {
        let mut log = Self::new(parameters, key_seed);
        log.append_event(EventKind::Registration, b"", Verdict::Accepted);
        log.append_event(EventKind::Registration, b"again", Verdict::AlreadyRegistered);
        log.append_event(EventKind::Post, "Grüße".as_bytes(), Verdict::AccountTooYoung);
        log.append_day_end();
        log.append_event(EventKind::Vote, &[0, 0xff, 0x80], Verdict::Accepted);
        log.append_event(EventKind::Moderation, &[b'x'; 300], Verdict::UnknownAccount);
        log.append_event(EventKind::Post, b"Hello", Verdict::Accepted);
        log
    }

    pub fn append_event(&mut self, kind: EventKind, body: &[u8], verdict: Verdict) {
        let nonce = Nonce((self.entries.len() as u64 + 0xa1b2).to_le_bytes());
        let expiry_position = Position(1_800_000);
        let event =
            get_account().sign_event(&self.federation.id, kind, expiry_position, nonce, body);
        self.append(EntryContent::Event { event: event.unwrap(), verdict });
    }

    pub fn append_day_end(&mut self) {
        let (day, proof_digest) = (self.get_day(), Digest([3; 32]));
        let quorum = self.sign_statement(&Statement::DayEnd { day, proof_digest });
        let certificate = DayCertificate { day, proof_digest, quorum };
        self.append(EntryContent::DayEnd(Box::new(DayEnd { certificate, coin: Coin([5; 32]) })));
    }

    fn append(&mut self, content: EntryContent) {
        let position = Position(self.entries.len() as u64 + 1);
        self.entries.push(Entry { position, day: self.get_day(), content });
    }

    fn get_day(&self) -> Day {
        Day((self.entries.len() - self.list_events().len()) as u32)
    }

    pub fn list_events(&self) -> Vec<(&Entry, &Event, Verdict)> {
        let events = self.entries.iter().filter_map(|entry| match &entry.content {
            EntryContent::Event { event, verdict } => Some((entry, event, *verdict)),
            EntryContent::DayEnd(_) => None,
        });
        events.collect()
    }

    /// Returns the signature of all servers but server 2.
    fn sign_statement(&self, statement: &Statement) -> QuorumSignature {
        let signers = self
            .federation
            .configuration
            .members
            .iter()
            .map(|member| ServerSigner::new(&self.federation, self.find_secrets(member)).unwrap())
            .filter(|signer| signer.get_server_index().0 != 2);
        let shares: Vec<_> = signers
            .map(|signer| (signer.get_server_index(), signer.sign_statement(statement)))
            .collect();
        let verifier = FederationVerifier::new(self.federation.clone()).unwrap();
        verifier.aggregate_shares(statement, &shares).unwrap()
    }

    pub fn compute_subtree_hash(&self, leaves: Range<u64>) -> Digest {
        let mut frontier = MerkleFrontier::default();
        leaves.for_each(|index| frontier.push(self.entries[index as usize].compute_leaf_hash()));
        frontier.compute_root()
    }

    pub fn build_page(&self, positions: Range<u64>) -> EntryPage {
        let entries = self.entries.iter().filter(|entry| positions.contains(&entry.position.0));
        let mut encoded_entries = Vec::new();
        entries.clone().for_each(|entry| entry.encode_into(&mut encoded_entries));
        EntryPage {
            first_position: Position(positions.start),
            certificate: Some(self.certify()),
            proof: self.build_multiproof(entries.map(|entry| entry.position)),
            encoded_entries: encoded_entries.into(),
        }
    }

    pub fn certify(&self) -> CommitCertificate {
        self.certify_with(Digest([9; 32]))
    }

    fn certify_with(&self, resume_digest: Digest) -> CommitCertificate {
        let log_size = self.entries.len() as u64;
        let checkpoint = Checkpoint {
            commit_index: self.commit_index,
            gc_round: Round(51),
            log_size: Position(log_size),
            log_root: self.compute_subtree_hash(0..log_size),
            day: self.get_day(),
            committee_digest: self.federation.compute_committee_digest(),
            resume_digest,
        };
        CommitCertificate {
            checkpoint,
            quorum: self.sign_statement(&Statement::Checkpoint(checkpoint)),
        }
    }

    pub fn prove_inclusion(&self, position: Position) -> Vec<Digest> {
        let read_node = |level: u8, index: u64| {
            Ok::<_, Infallible>(self.compute_subtree_hash(index << level..(index + 1) << level))
        };
        merkle::prove_inclusion(position.0 - 1, self.entries.len() as u64, read_node).unwrap()
    }

    pub fn build_multiproof(&self, positions: impl IntoIterator<Item = Position>) -> Vec<Digest> {
        let leaf_indexes: Vec<_> = positions.into_iter().map(|position| position.0 - 1).collect();
        let ranges = list_multiproof_ranges(self.entries.len() as u64, &leaf_indexes);
        ranges.into_iter().map(|range| self.compute_subtree_hash(range)).collect()
    }

    pub fn build_receipt(&self, position: u64) -> Receipt {
        let entry = &self.entries[position as usize - 1];
        Receipt {
            order: None,
            entry: entry.into(),
            proof: self.prove_inclusion(entry.position),
            certificate: self.certify(),
        }
    }
}

pub fn get_account() -> AccountSigner {
    AccountSigner::from_seed(std::array::from_fn(|index| index as u8))
}
