//! Follows the chain of configurations from the genesis.

use crate::{ClientError, ErrorCause, FederationClient, Rollback, ServerClient};
use rampart_types::api::{ConfigurationsReply, ErrorCode, FeedCursor, ReceiptError};
use rampart_types::{
    ChainError, CommitCertificate, Configuration, ConfigurationChain, ConfigurationNumber,
    Position, Transition,
};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// The reason that a client has stopped.
struct ChainConflict {
    /// The configuration whose transition is contradicted.
    number: ConfigurationNumber,
    /// If `f + 1` listed servers have left that transition: its position, and one's certificate.
    rollback: Option<(Position, CommitCertificate)>,
}

/// The last unverified certificate of each server, by its URL.
type ServerCertificates = HashMap<Arc<str>, CommitCertificate>;

/// What decides between the verified chain and a log that contradicts it.
#[derive(Default)]
pub(crate) struct ChainState {
    /// Locked during each change of the chain.
    server_certificates: Mutex<ServerCertificates>,
    conflict: OnceLock<ChainConflict>,
    /// Held by the first download of a poll.
    pub download_lock: futures::lock::Mutex<()>,
}

impl FederationClient {
    /// Returns the verified chain. Store it, and pass it to [`Self::import_chain`] after a restart,
    /// so that retired keys stay untrusted. `rampart verify --configurations` reads its JSON.
    pub fn export_chain(&self) -> ConfigurationsReply {
        let chain = self.get_verifier().get_chain();
        ConfigurationsReply {
            configuration_number: chain.get_latest_configuration().number,
            configurations: chain.list_transitions_after(ConfigurationNumber(0)).to_vec(),
        }
    }

    /// Verifies `transitions` and adds the new ones, except those that a resume is proven to have
    /// voided. Any other conflict stops this client.
    pub fn import_chain(&self, transitions: Vec<Transition>) -> Result<(), ChainError> {
        let certificates = self.lock_server_certificates();
        let mut chain = self.get_verifier().get_chain().clone();
        let result = self.merge_transitions(&mut chain, transitions);
        if let Err(ChainError::Conflict(number)) = result {
            self.chain_state.conflict.get_or_init(|| ChainConflict { number, rollback: None });
            return result;
        }
        result.and(self.adopt_chain(chain, &certificates))
    }

    /// Adds `transitions` to `chain`. Of two branches it keeps the one that has voided the other.
    fn merge_transitions(
        &self,
        chain: &mut ConfigurationChain,
        transitions: Vec<Transition>,
    ) -> Result<(), ChainError> {
        let mut transitions = transitions.into_iter();
        while let Some(transition) = transitions.next() {
            let number = match chain.add_transition(transition.clone()) {
                Ok(()) => continue,
                Err(ChainError::Conflict(number)) => number,
                Err(error) => return Err(error),
            };
            let (common_number, mut branch) = (ConfigurationNumber(number.0 - 1), chain.clone());
            branch.truncate(&self.get_federation().configuration, common_number);
            branch.add_transition(transition)?;
            let result = transitions.try_for_each(|it| branch.add_transition(it));
            let is_voided = |voided: &ConfigurationChain, other: &ConfigurationChain| {
                let certificate = &other.list_transitions_after(common_number)[0].certificate;
                voided.verify_rollback(common_number, certificate).is_some_and(|it| it.is_proven)
            };
            if is_voided(chain, &branch) {
                *chain = branch;
                return result;
            }
            let is_void = is_voided(&branch, chain);
            return Err(if is_void {
                ChainError::Void(number)
            } else {
                ChainError::Conflict(number)
            });
        }
        Ok(())
    }

    /// Makes `chain` this client's, without the transitions that `certificates` prove to be void.
    fn adopt_chain(
        &self,
        mut chain: ConfigurationChain,
        certificates: &ServerCertificates,
    ) -> Result<(), ChainError> {
        let get_epoch = |it: &CommitCertificate| it.checkpoint.commit_index.get_epoch();
        // A further resume may have returned to the log that has the transitions.
        let is_reversed = |certificate: &CommitCertificate| {
            let is_later = |it: &&CommitCertificate| get_epoch(it) > get_epoch(certificate);
            certificates.values().filter(is_later).any(|it| {
                it.checkpoint.committee_digest != certificate.checkpoint.committee_digest
                    && chain.verify_certificate(it).is_ok()
            })
        };
        let rollbacks: Vec<_> = (certificates.values())
            .filter_map(|it| Some((chain.find_rollback(it)?, it)))
            .filter(|(_, certificate)| !is_reversed(certificate))
            .collect();
        let proven_rollbacks = rollbacks.iter().filter(|it| it.0.is_proven);
        let mut result = Ok(());
        if let Some(number) = proven_rollbacks.map(|it| it.0.number).min() {
            chain.truncate(&self.get_federation().configuration, number);
            result = Err(ChainError::Void(number + 1));
        } else if let Some((rollback, certificate)) = rollbacks.iter().max_by_key(|it| it.0.number)
            && let weak_quorum = chain.get_latest_configuration().members.len().div_ceil(3)
            && rollbacks.len() >= weak_quorum.min(self.servers.len())
        {
            // Retired keys could sign the same, so this client must not follow that log either.
            let transition = &chain.list_transitions_after(rollback.number)[0];
            self.chain_state.conflict.get_or_init(|| ChainConflict {
                number: transition.change.number,
                rollback: Some((
                    transition.certificate.checkpoint.log_size,
                    (*certificate).clone(),
                )),
            });
        }
        let transitions = chain.list_transitions_after(ConfigurationNumber(0));
        let last_checkpoint = transitions.last().map(|it| it.certificate.checkpoint);
        self.get_verifier().replace_chain(chain);
        if let Some(checkpoint) = last_checkpoint {
            // The error only means that a newer checkpoint is known.
            let _ = self.record_checkpoint(&checkpoint);
        }
        result
    }

    /// Records the unverified latest certificate of `server`, and removes the transitions that it voids.
    pub(crate) fn record_server_certificate(
        &self,
        server: &ServerClient,
        certificate: &CommitCertificate,
    ) {
        let mut certificates = self.lock_server_certificates();
        certificates.insert(server.request_url.clone(), certificate.clone());
        if self.get_verifier().get_chain().find_rollback(certificate).is_some() {
            let chain = self.get_verifier().get_chain().clone();
            // The error names the removed transitions, which no caller has passed.
            let _ = self.adopt_chain(chain, &certificates);
        }
    }

    fn lock_server_certificates(&self) -> MutexGuard<'_, ServerCertificates> {
        self.chain_state.server_certificates.lock().expect("no holder of the lock panics")
    }

    /// Extends the chain from the first server that answers, and returns its last configuration.
    pub async fn fetch_configuration(&self) -> Result<Configuration, ClientError> {
        let number = self.get_configuration_number();
        self.race_servers(|index| self.download_chain(&self.servers[index], number)).await?;
        Ok(self.get_verifier().get_chain().get_latest_configuration().clone())
    }

    pub(crate) fn get_configuration_number(&self) -> ConfigurationNumber {
        self.get_verifier().get_chain().get_latest_configuration().number
    }

    /// Fails once this client has verified two conflicting chains.
    pub(crate) fn check_chain(&self) -> Result<(), ClientError> {
        let conflict = self.chain_state.conflict.get();
        conflict.map_or(Ok(()), |it| Err(ClientError::ConflictingChains(it.number)))
    }

    /// Like [`Self::check_chain`], but reports a rollback if `cursor` covers a void transition.
    pub(crate) fn check_chain_at(&self, cursor: Option<FeedCursor>) -> Result<(), ClientError> {
        let rollback = self.chain_state.conflict.get().and_then(|it| it.rollback.as_ref());
        match cursor.zip(rollback) {
            Some((cursor, (position, certificate)))
                if cursor.get_position() >= *position
                    && cursor.get_epoch() < certificate.checkpoint.commit_index.get_epoch() =>
            {
                let rollback = Rollback { cursor, certificate: certificate.clone() };
                Err(ClientError::RolledBack(Box::new(rollback)))
            }
            _ => self.check_chain(),
        }
    }

    /// Runs `verify` on a reply of `server`, and again with its chain if the signers are unknown.
    pub(crate) async fn verify_reply<T>(
        &self,
        server: &ServerClient,
        verify: impl Fn() -> Result<T, ReceiptError>,
    ) -> Result<T, ClientError> {
        let needs_chain = |result: &_| matches!(result, Err(ReceiptError::CommitteeDigest { .. }));
        let known_number = self.get_configuration_number();
        let (mut result, mut download_result) = (verify(), Ok(()));
        if needs_chain(&result) {
            download_result = self.download_chain(server, known_number).await;
            result = verify();
        }
        // A resume may have voided the last transitions.
        if needs_chain(&result)
            && self.get_configuration_number().0 > 0
            && let Ok(reply) = server.get_checkpoint().await
        {
            self.record_server_certificate(server, &reply.body);
            result = verify();
        }
        // Only the whole chain reveals a conflict with a known transition.
        if needs_chain(&result) && known_number.0 > 0 {
            download_result = self.download_chain(server, ConfigurationNumber(0)).await;
            result = verify();
        }
        self.check_chain()?;
        match download_result {
            Err(error) if needs_chain(&result) && is_transient(&error) => Err(error),
            // The error of `verify` names the usual cause, which is a wrong genesis.
            _ => server.attribute_error(result),
        }
    }

    /// Imports the transitions of `server` that follow configuration `number`.
    pub(crate) async fn download_chain(
        &self,
        server: &ServerClient,
        mut number: ConfigurationNumber,
    ) -> Result<(), ClientError> {
        let mut transitions = Vec::new();
        loop {
            let reply = server.get_configurations(number).await?.body;
            let is_empty = reply.configurations.is_empty();
            for transition in reply.configurations {
                number.0 += 1;
                if transition.change.number != number {
                    let reason = format!("expected the transition to configuration {number}");
                    return server.attribute_error(Err(ErrorCause::InvalidReply(reason)));
                }
                transitions.push(transition);
            }
            let is_last_page = is_empty || number >= reply.configuration_number;
            match (!transitions.is_empty()).then(|| self.import_chain(transitions.clone())) {
                // The next page may retire the keys that seem to void these transitions.
                Some(Err(ChainError::Void(_))) if !is_last_page => {}
                Some(Err(error)) => {
                    return server.attribute_error(Err(ErrorCause::from_invalid_reply(error)));
                }
                _ if is_last_page => return Ok(()),
                _ => transitions.clear(),
            }
        }
    }
}

/// Returns whether the same request may succeed later.
fn is_transient(error: &ClientError) -> bool {
    !matches!(error.get_cause(), Some(ErrorCause::InvalidReply(_)))
        && error.get_code() != Some(ErrorCode::NotFound)
}
