//! The keys of a simulated federation, in the model scheme or the real one.

use super::model_crypto::ModelKeys;
use super::scenario::create_random;
use super::{PlantedBug, Scenario};
use crate::byzantine::{EventSigner, LIAR_ACCOUNT_INDEX};
use parking_lot::Mutex;
use rampart_core::Context;
use rampart_types::crypto::{
    AccountSigner, FederationVerifier, ServerSecrets, ServerSigner, Signer, Verifier,
    deal_federation,
};
use rampart_types::{
    BlsPublicKey, Digest, Event, EventHeader, EventKind, Federation, GENESIS_VERSION, Genesis,
    GenesisServer, IdentityKey, Nonce, Parameters, Position, Round, ServerIndex, Signature,
    SignatureShare, Statement,
};
use rand::RngExt;
use std::{collections::HashMap, sync::Arc};

/// A signer that remembers what each share signs, because share messages do not say.
pub struct RecordingSigner {
    inner: Box<dyn Signer>,
    statements: Arc<Mutex<HashMap<SignatureShare, Statement>>>,
}

impl RecordingSigner {
    /// Returns the statement for which this signer made `share`.
    pub fn find_statement(&self, share: &SignatureShare) -> Option<Statement> {
        self.statements.lock().get(share).copied()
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
    pub signers: Vec<Arc<RecordingSigner>>,
    /// The servers' identity keys, if they are real.
    pub identity_signers: Vec<AccountSigner>,
    model: Option<ModelKeys>,
    /// Empty in the model scheme.
    secrets: Arc<[ServerSecrets]>,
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
        let record = |inner| Arc::new(RecordingSigner { inner, statements: Arc::default() });
        let create_federation = |genesis| {
            Arc::new(
                Federation::new(select_lowest_version(genesis, &scenario.parameters))
                    .expect("scenario parameters are valid"),
            )
        };
        if scenario.uses_real_cryptography {
            let server_count = scenario.committee.get_size();
            let (genesis, secrets) =
                deal_federation(server_count, scenario.parameters.clone(), None, random);
            let federation = create_federation(genesis);
            let verifier = FederationVerifier::new(federation.clone()).expect("dealt keys decode");
            let signers = secrets.iter().map(|secrets| {
                record(Box::new(ServerSigner::new(&federation, secrets).expect("dealt keys match")))
            });
            let signers = signers.collect();
            let identity_signers = secrets
                .iter()
                .map(|it| AccountSigner::from_seed(*it.get_identity_seed()))
                .collect();
            return Self {
                federation,
                verifier: Arc::new(verifier),
                signers,
                identity_signers,
                model: None,
                secrets: secrets.into(),
            };
        }
        let create_member = |index| GenesisServer {
            name: format!("server-{index}"),
            identity_key: IdentityKey(random.random()),
            certificate_key: BlsPublicKey(random.random()),
            proof_of_possession: Default::default(),
            coin_key: Default::default(),
        };
        let federation = create_federation(Genesis {
            version: GENESIS_VERSION,
            parameters: scenario.parameters.to_map(),
            servers: scenario.committee.iter().map(create_member).collect(),
            coin_public_key: Default::default(),
            accounts: None,
        });
        let mut model = ModelKeys::new(federation.clone(), random.random());
        model.accepts_forged_events =
            scenario.planted_bug == Some(PlantedBug::SkipEventVerification);
        let signers = scenario.committee.iter();
        let signers = signers.map(|index| record(Box::new(model.create_signer(index)))).collect();
        Self {
            federation,
            verifier: Arc::new(model.clone()),
            signers,
            identity_signers: Vec::new(),
            model: Some(model),
            secrets: Arc::default(),
        }
    }

    /// Returns the context of every server, in index order.
    pub fn create_contexts(&self) -> Vec<Context> {
        let servers = self.federation.committee.iter().zip(&self.signers);
        let create_context = |(own_index, signer): (_, &Arc<RecordingSigner>)| Context {
            federation: self.federation.clone(),
            own_index,
            signer: signer.clone(),
            verifier: self.verifier.clone(),
        };
        servers.map(create_context).collect()
    }

    /// Returns the context of server `own_index` in the configuration of `federation`.
    pub fn create_context(&self, federation: Arc<Federation>, own_index: ServerIndex) -> Context {
        let (inner, verifier): (Box<dyn Signer>, Arc<dyn Verifier>) = match &self.model {
            Some(model) => {
                let model = model.with_federation(federation.clone());
                (Box::new(model.create_signer(own_index)), Arc::new(model))
            }
            None => {
                let signer = ServerSigner::new(&federation, &self.secrets[own_index.as_usize()]);
                let verifier = FederationVerifier::new(federation.clone());
                (
                    Box::new(signer.expect("dealt keys match")),
                    Arc::new(verifier.expect("dealt keys decode")),
                )
            }
        };
        let statements = self.signers[own_index.as_usize()].statements.clone();
        Context {
            federation,
            own_index,
            signer: Arc::new(RecordingSigner { inner, statements }),
            verifier,
        }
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
