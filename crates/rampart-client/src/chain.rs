//! Follows the chain of configurations from the genesis.

use crate::{ClientError, ErrorCause, FederationClient, ServerClient};
use rampart_types::api::{ConfigurationsReply, ReceiptError};
use rampart_types::{ChainError, Configuration, ConfigurationNumber, Transition};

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

    /// Verifies `transitions` and adds the new ones. A conflict stops this client.
    pub fn import_chain(&self, transitions: Vec<Transition>) -> Result<(), ChainError> {
        let result = self.get_verifier().extend_chain(transitions);
        if let Err(ChainError::Conflict(number)) = result {
            self.conflicting_number.get_or_init(|| number);
        }
        result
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
        self.conflicting_number.get().map_or(Ok(()), |it| Err(ClientError::ConflictingChains(*it)))
    }

    /// Runs `verify` on a reply of `server`, and again with its chain if the signers are unknown.
    pub(crate) async fn verify_reply<T>(
        &self,
        server: &ServerClient,
        verify: impl Fn() -> Result<T, ReceiptError>,
    ) -> Result<T, ClientError> {
        let needs_chain = |result: &_| matches!(result, Err(ReceiptError::CommitteeDigest { .. }));
        let known_number = self.get_configuration_number();
        let mut result = verify();
        // Only the whole chain reveals a conflict with a known transition.
        let first_number = (known_number.0 > 0).then_some(ConfigurationNumber(0));
        for number in [known_number].into_iter().chain(first_number) {
            if needs_chain(&result) {
                // The error of `verify` names the usual cause, which is a wrong genesis.
                let _ = self.download_chain(server, number).await;
                result = verify();
            }
        }
        self.check_chain()?;
        server.attribute_error(result)
    }

    /// Imports the transitions of `server` that follow configuration `number`.
    pub(crate) async fn download_chain(
        &self,
        server: &ServerClient,
        mut number: ConfigurationNumber,
    ) -> Result<(), ClientError> {
        loop {
            let reply = server.get_configurations(number).await?.body;
            let is_empty = reply.configurations.is_empty();
            for transition in reply.configurations {
                number.0 += 1;
                let result = match transition.change.number == number {
                    true => self.import_chain(vec![transition]).map_err(|it| it.to_string()),
                    false => Err(format!("expected the transition to configuration {number}")),
                };
                server.attribute_error(result.map_err(ErrorCause::InvalidReply))?;
            }
            if is_empty || number >= reply.configuration_number {
                return Ok(());
            }
        }
    }
}
