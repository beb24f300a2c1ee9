//! A resume that voids transitions of a mirror's chain (M11).
//!
//! The certificates of the new epoch then look like those of retired keys. The mirror restarts
//! without the void transitions, because only the opening of `data/` can remove them there.

use crate::Home;
use anyhow::{Context as _, Result};
use rampart_client::ServerClient;
use rampart_core::ledger::{HaltReason, LedgerStore, remove_transitions};
use rampart_types::{
    ChainRollback, CommitCertificate, ConfigurationChain, ConfigurationNumber, Epoch, Position,
    api::ConfigurationsReply,
};
use serde::{Deserialize, Serialize};

/// Passes a [`VoidTransition`] to the next process. After a crash the mirror finds it again.
pub(crate) const VOID_TRANSITION_VARIABLE: &str = "RAMPART_VOID_TRANSITION";

/// The first transition that the log of `epoch` lacks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VoidTransition {
    number: ConfigurationNumber,
    final_position: Position,
    pub(super) epoch: Epoch,
}

impl VoidTransition {
    pub(super) fn new(chain: &ConfigurationChain, rollback: ChainRollback, epoch: Epoch) -> Self {
        let transition = &chain.list_transitions_after(rollback.number)[0];
        let final_position = transition.certificate.checkpoint.log_size;
        Self { number: transition.change.number, final_position, epoch }
    }

    /// Returns the one that the previous process has found, if any.
    pub fn read_environment() -> Result<Option<Self>> {
        let text = std::env::var(VOID_TRANSITION_VARIABLE).ok();
        (text.map(|text| serde_json::from_str(&text)).transpose())
            .with_context(|| format!("{VOID_TRANSITION_VARIABLE} is invalid; unset it"))
    }

    pub fn build_halt_reason(&self) -> HaltReason {
        let (commit_index, position) = (self.epoch.get_start_index(), self.final_position);
        HaltReason::Fork { commit_index, position, proof: None }
    }

    /// Removes this and all later transitions from `home` and `store`, and records a halt if the
    /// stored log has reached it.
    pub fn remove_transitions(&self, home: &Home, store: &mut dyn LedgerStore) -> Result<()> {
        let head = LedgerStore::get_head(store).map(|it| it.certificate.checkpoint);
        if head.is_some_and(|head| {
            head.log_size >= self.final_position && head.commit_index.get_epoch() < self.epoch
        }) {
            self.build_halt_reason().write_record(store, self.epoch)?;
        }
        let mut configurations = home.read_chain()?;
        configurations.retain(|it| it.change.number < self.number);
        let configuration_number = ConfigurationNumber(configurations.len() as u32);
        home.write_chain(&ConfigurationsReply { configuration_number, configurations })?;
        Ok(remove_transitions(store, ConfigurationNumber(self.number.0 - 1))?)
    }
}

/// Returns the first transition of `upstream` that is of a later epoch than `chain` and replaces one
/// of its transitions or follows the last one, as its predecessor's number and its unverified certificate.
pub(super) async fn fetch_replacement(
    upstream: &ServerClient,
    chain: &ConfigurationChain,
) -> Option<(ConfigurationNumber, CommitCertificate)> {
    let mut number = ConfigurationNumber(0);
    while number <= chain.get_latest_configuration().number {
        let transitions = upstream.get_configurations(number).await.ok()?.body.configurations;
        transitions.first()?;
        for transition in transitions {
            if transition.certificate.checkpoint.commit_index.get_epoch() > chain.get_latest_epoch()
            {
                return Some((number, transition.certificate));
            }
            number.0 += 1;
        }
    }
    None
}
