//! The configuration whose members sign a plan, and the transitions that the plan voids (M13).

use super::ResumeStore;
use super::files::Files;
use crate::Context;
use crate::ledger::{LedgerStore, is_voided, read_chain};
use rampart_types::{
    ChainVerifier, Checkpoint, Configuration, ConfigurationChain, ConfigurationNumber, Federation,
    MemberId, ServerIndex, Transition,
};
use std::sync::Arc;

/// The name of the planner's chain among the exchanged files.
pub(super) const CHAIN_FILE_NAME: &str = "chain.bin";

/// The chain of a stopped server. It can be ahead of the log.
pub(super) struct KnownChain {
    /// Has configuration 0.
    context: Context,
    chain: ConfigurationChain,
}

/// A chain that is split at the start of a plan's epoch.
pub(super) struct PlanChain {
    /// Ends with the members that sign the plan.
    pub signer_chain: ConfigurationChain,
    /// Has also the transitions of the plan's epoch and of later ones.
    pub kept_transitions: Vec<Transition>,
    /// The checkpoint of the first known transition that the planned log lacks.
    pub void_checkpoint: Option<Checkpoint>,
}

impl KnownChain {
    /// Reads the chain in `store`, and extends it by the `home_transitions` that the log allows.
    pub fn read(
        context: &Context,
        store: &dyn ResumeStore,
        home_transitions: &[Transition],
    ) -> Self {
        let mut chain = read_chain(context, store as &dyn LedgerStore);
        let is_possible = |transition: &&Transition| {
            !is_voided(transition, store)
                && compare_root(store, transition.certificate.checkpoint) != Some(false)
        };
        extend_chain(&mut chain, home_transitions.iter().take_while(is_possible));
        Self { context: context.clone(), chain }
    }

    pub fn list_transitions(&self) -> &[Transition] {
        self.chain.list_transitions_after(ConfigurationNumber(0))
    }

    /// Splits this chain at `planned`, unless it lacks the members that `planned` names.
    pub fn split_at_plan(&self, planned: Checkpoint) -> Option<PlanChain> {
        split_chain(self.get_genesis_configuration(), &self.chain, planned)
    }

    /// Like [`Self::split_at_plan`], with the planner's chain in `files` for the missing transitions.
    pub fn complete_from_files(&self, files: Files, planned: Checkpoint) -> Option<PlanChain> {
        let published: Vec<Transition> =
            files.read_untrusted_file(CHAIN_FILE_NAME).unwrap_or_default();
        let (genesis, mut chain) = (self.get_genesis_configuration(), self.chain.clone());
        let shared_count = extend_chain(&mut chain, &published);
        split_chain(genesis, &chain, planned).or_else(|| {
            // The planned log has another transition in place of a known one.
            let replaced = self.list_transitions().get(shared_count)?.certificate.checkpoint;
            chain.truncate(genesis, ConfigurationNumber(shared_count as u32));
            extend_chain(&mut chain, &published[shared_count..]);
            let plan_chain = split_chain(genesis, &chain, planned)?;
            (replaced.commit_index < planned.commit_index)
                .then_some(PlanChain { void_checkpoint: Some(replaced), ..plan_chain })
        })
    }

    /// Returns a context that verifies the shares and certificates of the newest members of `chain`.
    /// It has no signer, and neither the parameters nor the coin of those members.
    pub fn build_observer_context(&self, chain: &ConfigurationChain, own_id: MemberId) -> Context {
        let configuration = chain.get_latest_configuration().clone();
        let own_index = configuration.find_member(&own_id).unwrap_or(ServerIndex::NONE);
        let committee = configuration.get_committee();
        let federation = Federation {
            configuration,
            committee,
            members: committee.to_set(),
            ..Federation::clone(&self.context.federation)
        };
        let (chain, inner) = (Arc::new(chain.clone()), self.context.verifier.clone());
        let verifier = ChainVerifier { chain, inner, accepts_retired_keys: true };
        Context { own_index, ..Context::for_non_member(Arc::new(federation), Arc::new(verifier)) }
    }

    fn get_genesis_configuration(&self) -> &Configuration {
        &self.context.federation.configuration
    }
}

/// Returns whether the log in `store` has the root of `checkpoint`, or `None` if it cannot tell.
pub(super) fn compare_root(store: &dyn ResumeStore, checkpoint: Checkpoint) -> Option<bool> {
    store.get_head().filter(|it| it.certificate.checkpoint.log_size >= checkpoint.log_size)?;
    Some(store.read_root(checkpoint.log_size).ok()? == checkpoint.log_root)
}

/// Returns the number of leading `transitions` that `chain` has afterwards.
fn extend_chain<'a>(
    chain: &mut ConfigurationChain,
    transitions: impl IntoIterator<Item = &'a Transition>,
) -> usize {
    transitions.into_iter().take_while(|it| chain.add_transition((*it).clone()).is_ok()).count()
}

fn split_chain(
    genesis: &Configuration,
    chain: &ConfigurationChain,
    planned: Checkpoint,
) -> Option<PlanChain> {
    let transitions = chain.list_transitions_after(ConfigurationNumber(0));
    let checkpoints: Vec<_> = transitions.iter().map(|it| it.certificate.checkpoint).collect();
    let is_earlier = |it: &Checkpoint| it.commit_index < planned.commit_index;
    let earlier_count = checkpoints
        .iter()
        .take_while(|it| is_earlier(it) && it.log_size <= planned.log_size)
        .count();
    // A transition names the members of the configuration that it ends.
    let latest_digest = chain.get_latest_configuration().committee_digest;
    let number = (0..=earlier_count).rfind(|number| {
        checkpoints.get(*number).map_or(latest_digest, |it| it.committee_digest)
            == planned.committee_digest
    })?;
    let void_checkpoint = checkpoints.get(number).copied().filter(is_earlier);
    let kept_count = if void_checkpoint.is_some() { number } else { transitions.len() };
    let mut signer_chain = chain.clone();
    signer_chain.truncate(genesis, ConfigurationNumber(number as u32));
    let kept_transitions = transitions[..kept_count].to_vec();
    Some(PlanChain { signer_chain, kept_transitions, void_checkpoint })
}
