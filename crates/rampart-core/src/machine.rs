//! What the two state machines and their drivers have in common.

use rampart_types::crypto::{Signer, Verifier};
use rampart_types::{Digest, Federation, Round, ServerIndex, Signature, SignatureShare, Statement};
use std::{sync::Arc, time::Duration};

/// A reading of the process's monotonic clock, which counts suspend. Its origin is arbitrary.
pub type Timestamp = Duration;

/// One server's identity in its federation.
#[derive(Clone)]
pub struct Context {
    pub federation: Arc<Federation>,
    pub own_index: ServerIndex,
    pub signer: Arc<dyn Signer>,
    pub verifier: Arc<dyn Verifier>,
}

impl Context {
    /// Returns the context of a server that only downloads the log, and signs nothing (M11).
    pub fn for_non_member(federation: Arc<Federation>, verifier: Arc<dyn Verifier>) -> Self {
        Self { federation, own_index: ServerIndex::NONE, signer: Arc::new(AbsentSigner), verifier }
    }

    /// Returns whether `own_index` and `signer` are those of a member.
    pub fn is_member(&self) -> bool {
        self.own_index != ServerIndex::NONE
    }
}

struct AbsentSigner;

impl Signer for AbsentSigner {
    fn sign_vertex(&self, _: &Digest) -> Signature {
        unreachable!("only a member signs a vertex")
    }

    fn sign_coin_share(&self, _: Round) -> SignatureShare {
        unreachable!("only a member signs a coin share")
    }

    fn sign_statement(&self, _: &Statement) -> SignatureShare {
        unreachable!("only a member signs a statement")
    }
}

/// A state machine as its driver sees it.
///
/// The driver passes all available inputs, calls [`Machine::poll_outputs`], carries out the
/// outputs in order, and then waits for another input or [`Machine::get_deadline`].
pub trait Machine: Send {
    type Input;
    type Output;

    /// Records `input`. Work that benefits from batching waits for the next poll.
    fn handle_input(&mut self, now: Timestamp, input: Self::Input);

    /// Does the work that is due at `now` and returns its effects.
    fn poll_outputs(&mut self, now: Timestamp) -> Vec<Self::Output>;

    /// Returns the time of the next poll if no input arrives first.
    fn get_deadline(&self) -> Timestamp;
}

/// A change in the link to a peer. The driver gives each change to both machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A new connection is authenticated. Messages sent on an earlier one may be lost.
    Connected,
    /// The connection is closed or has stopped answering.
    Disconnected,
    /// The smallest recent round-trip time.
    RoundTrip(Duration),
}

/// Returns the contexts of all servers of a federation whose keys are the same in each call.
#[cfg(test)]
pub(crate) fn create_test_contexts(
    server_count: usize,
    parameters: rampart_types::Parameters,
) -> Vec<Context> {
    use rampart_types::crypto::{FederationVerifier, ServerSigner, deal_federation};
    use rand::SeedableRng;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(server_count, parameters, None, &mut random);
    let federation = Arc::new(Federation::new(genesis).unwrap());
    let verifier = Arc::new(FederationVerifier::new(federation.clone()).unwrap());
    let contexts = secrets.iter().map(|secrets| {
        let signer = Arc::new(ServerSigner::new(&federation, secrets).unwrap());
        let own_index = signer.get_server_index();
        Context { federation: federation.clone(), own_index, signer, verifier: verifier.clone() }
    });
    contexts.collect()
}
