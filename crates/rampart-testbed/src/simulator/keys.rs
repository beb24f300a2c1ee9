//! The keys of a simulated federation, in the model scheme or the real one.

use super::model_crypto::ModelKeys;
use super::scenario::create_random;
use super::{PlantedBug, Scenario};
use crate::byzantine::{EventSigner, LIAR_ACCOUNT_INDEX};
use parking_lot::Mutex;
use rampart_core::{Context, link::PeerMap, resume::EpochState};
use rampart_types::crypto::{
    AccountSigner, FederationVerifier, OperatorSecrets, ServerSecrets, ServerSigner, Signer,
    Verifier, deal_federation,
};
use rampart_types::{
    BlsPublicKey, ConfigurationNumber, Digest, Event, EventHeader, EventKind, Federation,
    GENESIS_VERSION, Genesis, GenesisServer, IdentityKey, MemberId, Nonce, Parameters, Position,
    Round, ServerIndex, Signature, SignatureShare, Statement,
};
use rand::RngExt;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

/// A signer that remembers what each share signs, because share messages do not say.
struct RecordingSigner {
    inner: Box<dyn Signer>,
    statements: Statements,
}

/// The statement of each share that one server has signed.
pub type Statements = Arc<Mutex<HashMap<SignatureShare, Statement>>>;

fn create_verifier(model: Option<&ModelKeys>, federation: Arc<Federation>) -> Arc<dyn Verifier> {
    match model {
        Some(model) => Arc::new(model.with_federation(federation)),
        None => Arc::new(FederationVerifier::new(federation).expect("dealt keys decode")),
    }
}

impl Signer for RecordingSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        self.inner.sign_vertex(digest)
    }

    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare {
        self.inner.sign_coin_share(certifying_round)
    }

    fn sign_statement(&self, statement: &Statement) -> SignatureShare {
        let share = self.inner.sign_statement(statement);
        self.statements.lock().insert(share, *statement);
        share
    }
}

/// The keys of all servers and accounts.
#[derive(Clone)]
pub struct Keys {
    pub federation: Arc<Federation>,
    pub verifier: Arc<dyn Verifier>,
    pub statements: Arc<[Statements]>,
    /// The servers' identity keys, if they are real.
    pub identity_signers: Vec<AccountSigner>,
    model: Option<ModelKeys>,
    /// The founders' keys. Empty in the model scheme, unless members change or enact orders.
    pub secrets: Arc<[ServerSecrets]>,
    /// The member ID of each server, also of those that are no founders.
    pub member_ids: Arc<[MemberId]>,
    /// The keys that each server has had, if they are real. The first are those of its ID.
    pub operator_secrets: Arc<Mutex<Vec<Vec<OperatorSecrets>>>>,
    /// The members of each configuration that some server has run.
    pub configurations: Arc<Mutex<BTreeMap<ConfigurationNumber, (Digest, PeerMap)>>>,
}

/// Returns `genesis` in version 1 if that can express `parameters`. Coins depend on the federation
/// ID, so a seed then keeps the schedule in which it was recorded.
fn select_lowest_version(genesis: Genesis, parameters: &Parameters) -> Genesis {
    let version_1_map = parameters.to_version_1_map();
    match Parameters::from_map(&version_1_map).as_ref() == Ok(parameters) {
        true => Genesis { version: 1, parameters: version_1_map, ..genesis },
        false => genesis,
    }
}

impl Keys {
    /// Derives the keys of `scenario` from its seed.
    pub fn generate(scenario: &Scenario) -> Self {
        let random = &mut create_random(scenario.seed, 1);

        let create_federation = |genesis| {
            Arc::new(
                Federation::new(select_lowest_version(genesis, &scenario.parameters))
                    .expect("scenario parameters are valid"),
            )
        };
        let create_member = |random: &mut rand_chacha::ChaCha8Rng, index| GenesisServer {
            name: format!("server-{index}"),
            identity_key: IdentityKey(random.random()),
            certificate_key: BlsPublicKey(random.random()),
            proof_of_possession: Default::default(),
            coin_key: Default::default(),
        };
        let founder_count = scenario.get_founder_count();
        let (genesis, secrets) = if scenario.uses_real_cryptography
            || scenario.member_changes.is_some()
            || !scenario.parameters.erasure_keys.is_empty()
        {
            deal_federation(founder_count, scenario.parameters.clone(), None, random)
        } else {
            let servers =
                scenario.committee.iter().map(|index| create_member(random, index)).collect();
            let parameters = scenario.parameters.to_map();
            (
                Genesis {
                    version: GENESIS_VERSION,
                    parameters,
                    servers,
                    coin_public_key: Default::default(),
                    accounts: None,
                },
                Vec::new(),
            )
        };
        let federation = create_federation(genesis);
        let model = (!scenario.uses_real_cryptography).then(|| {
            let mut model = ModelKeys::new(federation.clone(), random.random());
            model.accepts_forged_events =
                scenario.planted_bug == Some(PlantedBug::SkipEventVerification);
            model
        });
        let spare_secrets: Vec<_> = (founder_count..scenario.committee.get_size())
            .map(|_| OperatorSecrets::generate(random))
            .collect();
        let founder_ids = federation.configuration.members.iter().map(|member| member.id);
        let member_ids = founder_ids
            .chain(spare_secrets.iter().map(|it| MemberId(it.derive_identity_key().0)))
            .collect();
        let operator_secrets =
            secrets.iter().map(|it| it.get_operator_secrets().clone()).chain(spare_secrets);
        let founders =
            (federation.configuration.committee_digest, PeerMap::new(federation.committee.iter()));
        Self {
            verifier: create_verifier(model.as_ref(), federation.clone()),
            statements: scenario.committee.iter().map(|_| Statements::default()).collect(),
            identity_signers: secrets
                .iter()
                .map(|it| it.get_operator_secrets().to_account_signer())
                .collect(),
            operator_secrets: Arc::new(Mutex::new(operator_secrets.map(|it| vec![it]).collect())),
            configurations: Arc::new(Mutex::new([(ConfigurationNumber(0), founders)].into())),
            member_ids,
            federation,
            model,
            secrets: secrets.into(),
        }
    }

    /// Returns the context of every server in configuration 0, in index order.
    pub fn create_contexts(&self) -> Vec<Context> {
        let servers = (0..self.member_ids.len() as u16).map(ServerIndex);
        servers.map(|server| self.create_first_context(server, EpochState::default())).collect()
    }

    /// Returns the context of `server` in configuration 0, after the resumes of `epochs`.
    pub fn create_first_context(&self, server: ServerIndex, epochs: EpochState) -> Context {
        let (mut federation, mut verifier) = (self.federation.clone(), self.verifier.clone());
        if epochs != EpochState::default() {
            federation = Arc::new(epochs.apply_to(Federation::clone(&federation)));
            verifier = create_verifier(self.model.as_ref(), federation.clone());
        }
        if !federation.committee.contains(server) {
            return Context::for_non_member(federation, verifier);
        }
        let secrets = self.secrets.get(server.as_usize());
        let signer = self.create_signer(&federation, (server, server), secrets);
        Context { federation, own_index: server, signer, verifier }
    }

    /// Returns the context of `server` as the member `own_index` of `federation`.
    pub fn create_context(
        &self,
        federation: Arc<Federation>,
        (server, own_index): (ServerIndex, ServerIndex),
        secrets: Option<&ServerSecrets>,
    ) -> Context {
        let configuration = &federation.configuration;
        let peers = PeerMap::new(configuration.members.iter().map(|it| self.find_server(&it.id)));
        self.configurations
            .lock()
            .insert(configuration.number, (configuration.committee_digest, peers));
        let signer = self.create_signer(&federation, (server, own_index), secrets);
        Context {
            verifier: create_verifier(self.model.as_ref(), federation.clone()),
            federation,
            own_index,
            signer,
        }
    }

    /// Real `secrets` must match `federation` in the model scheme too, which checks each generated coin.
    fn create_signer(
        &self,
        federation: &Arc<Federation>,
        (server, own_index): (ServerIndex, ServerIndex),
        secrets: Option<&ServerSecrets>,
    ) -> Arc<dyn Signer> {
        let real_signer =
            secrets.map(|it| ServerSigner::new(federation, it).expect("the keys match"));
        let inner: Box<dyn Signer> = match &self.model {
            Some(model) => {
                Box::new(model.with_federation(federation.clone()).create_signer(own_index))
            }
            None => Box::new(real_signer.expect("the real scheme has keys")),
        };
        Arc::new(RecordingSigner { inner, statements: self.statements[server.as_usize()].clone() })
    }

    /// Returns the server with the member `id`.
    pub fn find_server(&self, id: &MemberId) -> ServerIndex {
        ServerIndex(
            self.member_ids.iter().position(|it| it == id).expect("a server has that ID") as u16
        )
    }

    /// Returns the keys of `server` with `identity_key`, if they are real.
    pub fn find_secrets(
        &self,
        server: ServerIndex,
        identity_key: &IdentityKey,
    ) -> Option<OperatorSecrets> {
        self.operator_secrets
            .lock()
            .get(server.as_usize())?
            .iter()
            .find(|it| it.derive_identity_key() == *identity_key)
            .cloned()
    }

    /// Returns the servers that are the members of configuration `number`, which some server has run.
    pub fn get_members(&self, number: ConfigurationNumber) -> PeerMap {
        self.configurations.lock()[&number].1.clone()
    }

    /// Returns the signer of the liars' own events.
    pub fn create_event_signer(&self) -> EventSigner {
        let keys = self.clone();
        Arc::new(move |expiry_position, nonce, body| {
            keys.sign_event(LIAR_ACCOUNT_INDEX, EventKind::Post, expiry_position, nonce, body)
        })
    }

    /// Returns an event of account `account_index` with a valid signature.
    pub fn sign_event(
        &self,
        account_index: u64,
        kind: EventKind,
        expiry_position: Position,
        nonce: Nonce,
        body: &[u8],
    ) -> Event {
        let signer = self.model.is_none().then(|| AccountSigner::for_test_account(account_index));
        let account = signer.as_ref().map_or_else(
            || ModelKeys::derive_account_key(account_index),
            AccountSigner::get_account_key,
        );
        let header = EventHeader { account, kind, expiry_position, nonce };
        self.sign_header(&header, body, signer.as_ref())
    }

    /// Returns an event with a valid signature. Only real keys need the `signer` of its account.
    pub fn sign_header(
        &self,
        header: &EventHeader,
        body: &[u8],
        signer: Option<&AccountSigner>,
    ) -> Event {
        let (federation_id, EventHeader { kind, expiry_position, nonce, .. }) =
            (&self.federation.id, *header);
        match &self.model {
            Some(model) => {
                Event::new(federation_id, header, body, |message| model.sign_event(message))
            }
            None => signer.expect("real keys have a signer").sign_event(
                federation_id,
                kind,
                expiry_position,
                nonce,
                body,
            ),
        }
        .expect("simulated events are within the limits")
    }
}
