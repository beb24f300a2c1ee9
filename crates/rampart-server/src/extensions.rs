//! The points at which an embedding program changes the server.

use rampart_core::consensus::{Consensus, ConsensusConfig};
use rampart_core::ledger::{Application, LedgerInput, LedgerOutput};
use rampart_core::{Context, Machine};

pub use rampart_core::consensus::ConsensusMachine;

/// Any implementation of the ledger machine's interface.
pub type LedgerMachine = Box<dyn Machine<Input = LedgerInput, Output = LedgerOutput>>;
/// Receives the product's machine `T`, and returns a wrapper around it or a replacement.
pub type MachineWrapper<T, M = T> = Box<dyn FnMut(T, &Context, &ConsensusConfig) -> M + Send>;

/// Replaceable parts of a server. The default is the product.
#[derive(Default)]
pub struct Extensions {
    /// Decides verdicts instead of the account rules. All servers must use the same one.
    pub application: Option<Box<dyn Application>>,
    /// Changes the contents of `config.toml` after it is read.
    pub adjust_config: Option<fn(&mut crate::Config)>,
    /// Wraps the signer or the verifier for both machines and the API. Like `wrap_consensus`,
    /// it is called again for each later configuration.
    pub wrap_context: Option<Box<dyn FnMut(Context) -> Context + Send>>,
    pub wrap_consensus: Option<MachineWrapper<Consensus, ConsensusMachine>>,
    pub wrap_ledger: Option<MachineWrapper<LedgerMachine>>,
}
