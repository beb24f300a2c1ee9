//! Follows the chain of configurations from the genesis.

use crate::policy::CHAIN_IMPORT_INTERVAL;
use crate::{ClientError, ErrorCause, FederationClient, Rollback, ServerClient};
use rampart_types::api::{ConfigurationsReply, ErrorCode, FeedCursor, ReceiptError};
use rampart_types::{
    ChainError, CommitCertificate, Configuration, ConfigurationChain, ConfigurationNumber,
    Position, Transition,
};
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use tokio::time::Instant;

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
        // A poll may end before the downloads of the servers that have sent these certificates.
        let is_extended =
            chain.get_latest_configuration().number != self.get_configuration_number();
        let mut candidates = Vec::from_iter(certificates.values().filter(|_| is_extended));
        candidates.sort_by_key(|it| it.checkpoint.commit_index);
        let newest_certificate = candidates.into_iter().rfind(|it| {
            chain.is_current_checkpoint(&it.checkpoint) && chain.verify_certificate(it).is_ok()
        });
        self.get_verifier().replace_chain(chain);
        self.record_last_transition();
        if let Some(certificate) = newest_certificate {
            let _ = self.record_checkpoint(&certificate.checkpoint);
        }
        result
    }

    /// Records the position and the epoch that the chain proves.
    pub(crate) fn record_last_transition(&self) {
        let last_checkpoint = (self.get_verifier().get_chain())
            .list_transitions_after(ConfigurationNumber(0))
            .last()
            .map(|it| it.certificate.checkpoint);
        if let Some(checkpoint) = last_checkpoint {
            // The error only means that a newer checkpoint is known.
            let _ = self.record_checkpoint(&checkpoint);
        }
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

    /// Imports the transitions of `server` that follow configuration `number`. Those of a slow reply
    /// are imported as they arrive, so they outlast its cancellation, and prove its progress.
    pub(crate) async fn download_chain(
        &self,
        server: &ServerClient,
        number: ConfigurationNumber,
    ) -> Result<(), ClientError> {
        let mut download = ChainDownload { client: self, number, transitions: Vec::new() };
        loop {
            let (first_number, mut offset) = (download.number, 0);
            let (mut import_time, mut result) = (Instant::now(), Ok(()));
            let import_prefix = |body: &[u8]| {
                if result.is_ok() && import_time.elapsed() >= CHAIN_IMPORT_INTERVAL {
                    result = download.import_transitions(parse_prefix(body, &mut offset), false);
                    import_time = Instant::now();
                }
            };
            let reply = server.read_configurations(first_number, import_prefix).await;
            server.attribute_error(result)?;
            let ConfigurationsReply { configuration_number, configurations } = reply?.body;
            let is_last_page = configurations.is_empty()
                || first_number.0 + configurations.len() as u32 >= configuration_number.0;
            let remainder =
                configurations.into_iter().skip((download.number.0 - first_number.0) as usize);
            server
                .attribute_error(download.import_transitions(remainder.collect(), is_last_page))?;
            if is_last_page {
                return Ok(());
            }
        }
    }

    /// Returns the indexes of the servers whose word counts for no absence or refusal: those that
    /// have last shown retired signers or an earlier epoch, or all while `f` is unknown.
    pub(crate) fn list_outdated_servers(&self) -> BTreeSet<usize> {
        // No poll updates the certificate of an only server.
        if self.servers.len() == 1 {
            return BTreeSet::new();
        }
        let (epoch, certificates) = (self.get_known_epoch(), self.lock_server_certificates());
        let chain = self.get_verifier().get_chain();
        let lacks_chain = self.lock_signer_claims().has_credible_claims(&chain, epoch);
        let is_outdated = |certificate: &CommitCertificate| {
            let checkpoint = &certificate.checkpoint;
            checkpoint.commit_index.get_epoch() < epoch || !chain.is_current_checkpoint(checkpoint)
        };
        let has_outdated_certificate = |index: usize| {
            certificates.get(&self.servers[index].request_url).is_some_and(is_outdated)
        };
        (0..self.servers.len()).filter(|it| lacks_chain || has_outdated_certificate(*it)).collect()
    }
}

/// The progress of one server's chain.
struct ChainDownload<'a> {
    client: &'a FederationClient,
    /// The last configuration that has arrived.
    number: ConfigurationNumber,
    /// The transitions that have arrived, and are not in the client's chain.
    transitions: Vec<Transition>,
}

impl ChainDownload<'_> {
    fn import_transitions(
        &mut self,
        transitions: Vec<Transition>,
        is_last_part: bool,
    ) -> Result<(), ErrorCause> {
        if transitions.is_empty() && (!is_last_part || self.transitions.is_empty()) {
            return Ok(());
        }
        for transition in transitions {
            self.number.0 += 1;
            if transition.change.number != self.number {
                let reason = format!("expected the transition to configuration {}", self.number);
                return Err(ErrorCause::InvalidReply(reason));
            }
            self.transitions.push(transition);
        }
        match self.client.import_chain(self.transitions.clone()) {
            // The next part may retire the keys that seem to void these transitions.
            Err(ChainError::Void(_)) if !is_last_part => {}
            Err(error) => return Err(ErrorCause::from_invalid_reply(error)),
            Ok(()) => self.transitions.clear(),
        }
        Ok(())
    }
}

/// Returns the whole transitions after `offset` in the start of a [`ConfigurationsReply`], and advances
/// `offset`, which is 0 at first. Only the parse of the whole reply reports malformed JSON.
fn parse_prefix(body: &[u8], offset: &mut usize) -> Vec<Transition> {
    let (mut transitions, is_separator) = (Vec::new(), |byte: &u8| b"[,]".contains(byte));
    if *offset == 0 {
        *offset = body.iter().position(|byte| *byte == b'[').unwrap_or(0);
    }
    while *offset > 0
        && let Some(index) = body[*offset..].iter().position(is_separator)
        && let start = *offset + index + 1
        && let mut values = serde_json::Deserializer::from_slice(&body[start..]).into_iter()
        && let Some(Ok(transition)) = values.next()
    {
        transitions.push(transition);
        *offset = start + values.byte_offset();
    }
    transitions
}

/// Returns whether the same request may succeed later.
pub(crate) fn is_transient(error: &ClientError) -> bool {
    !matches!(error.get_cause(), Some(ErrorCause::InvalidReply(_)))
        && error.get_code() != Some(ErrorCode::NotFound)
}
