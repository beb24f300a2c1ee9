//! Finds and proves a fork after which both branches have changed their members or keys (R2, M10).
//!
//! Neither branch can verify the other's head. Both can verify the certificates of the last common
//! members, so a server goes back through the peer's chain until it has the same transition.

use super::ChainFetcher;
use crate::ledger::LedgerStore;
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, ignore_read_error};
use crate::protocol::{DataRequest, ForkProof, LedgerMessage, PrefixProof};
use rampart_types::{ConfigurationNumber, ServerIndex, Transition};

impl ChainFetcher {
    fn find_transition(&self, number: ConfigurationNumber) -> Option<&Transition> {
        let previous = ConfigurationNumber(number.0.checked_sub(1)?);
        self.chain.list_transitions_after(previous).first()
    }

    /// Returns whether the chain has the final commit of the unverified `transition`.
    pub fn has_transition(&self, transition: &Transition) -> bool {
        self.find_transition(transition.change.number)
            .is_some_and(|it| it.matches_checkpoint(&transition.certificate.checkpoint))
    }

    /// Returns whether `log` has passed another transition with the number of `transition`, and is
    /// not in an earlier epoch.
    pub fn has_replaced(&self, log: &Log, transition: &Transition) -> bool {
        let checkpoint = &transition.certificate.checkpoint;
        checkpoint.commit_index.get_epoch() <= log.get_epoch()
            && self.find_transition(transition.change.number).is_some_and(|it| {
                it.certificate.checkpoint.log_size <= log.get_head().log_size
                    && !it.matches_checkpoint(checkpoint)
            })
    }

    /// Asks `peer` for the transition before `number`, at which the two chains differ, if the members
    /// of its last certificate are still unknown.
    pub fn request_previous_transition(
        &mut self,
        peer: ServerIndex,
        number: ConfigurationNumber,
        effects: &mut Effects,
    ) {
        if (2..=self.get_number().0 + 1).contains(&number.0)
            && self.unknown_committees.get(&peer).is_some_and(|it| !self.chain.has_committee(it))
        {
            // No further search starts while this one makes progress.
            self.requested_at.insert(peer, effects.now);
            let request = DataRequest::Transition(ConfigurationNumber(number.0 - 1));
            effects.send(peer, LedgerMessage::Request(request));
        }
    }

    /// Returns `proof` with this log's last transition by the signers of the other certificate in place
    /// of its head. The other branch can verify that, even if its log is shorter than that transition's.
    pub fn prove_fork_by_common_members(
        &self,
        store: &dyn LedgerStore,
        proof: &ForkProof,
    ) -> Option<ForkProof> {
        let ForkProof::Root([own_proof, other_proof]) = proof else { return None };
        let [own_digest, other_digest] =
            proof.get_certificates().map(|it| it.checkpoint.committee_digest);
        let transitions = self.chain.list_transitions_after(ConfigurationNumber(0));
        let certificate = (transitions.iter().map(|it| &it.certificate))
            .rfind(|it| it.checkpoint.committee_digest == other_digest)
            .filter(|_| own_digest != other_digest)?
            .clone();
        let (prefix, final_size) = (own_proof.prefix, certificate.checkpoint.log_size);
        let log_size = store.get_head()?.certificate.checkpoint.log_size;
        (prefix.size..=log_size).contains(&final_size).then_some(())?;
        let consistency_proof =
            ignore_read_error(store.prove_consistency(prefix.size, final_size))?;
        let own_proof = PrefixProof { prefix, certificate, consistency_proof };
        Some(ForkProof::Root([own_proof, other_proof.clone()]))
            .filter(|it| it.is_authentic(&*self.build_context(false).verifier))
    }
}
