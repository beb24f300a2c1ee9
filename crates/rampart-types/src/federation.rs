//! What the protocol reads while it runs one configuration in one epoch.

use crate::{
    BlsPublicKey, Committee, Configuration, Digest, Epoch, FederationId, Genesis, GenesisError,
    MAX_EVENT_BYTES, Member, Parameters, Position, ServerIndex, ServerSet,
};

/// The public keys of a configuration's coin: its polynomial in G2, evaluated at integers.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct CoinKeys {
    /// The value at 0.
    pub public_key: BlsPublicKey,
    /// For each member, the value at its index plus 1.
    pub member_keys: Vec<BlsPublicKey>,
}

/// A valid genesis and one of its configurations, with the values derived from them.
#[derive(Clone, Debug)]
pub struct Federation {
    /// The genesis file's contents. Its servers and parameters are those of configuration 0 only.
    pub genesis: Genesis,
    /// The hash of the genesis, which every signature covers.
    pub id: FederationId,
    /// The quorum arithmetic.
    pub committee: Committee,
    /// The set of all servers.
    pub members: ServerSet,
    /// The epoch of vertex and coin signatures. It is 0 unless a server's home names another.
    pub epoch: Epoch,
    /// If set, this server signs no vertex or checkpoint until a commit of `epoch` has extended its
    /// log beyond this size (R6).
    pub suspended_until: Option<Position>,
    /// The members, with their keys.
    pub configuration: Configuration,
    /// The parameters of `configuration`, as this release interprets them.
    pub parameters: Parameters,
    /// The coin of `configuration`.
    pub coin_keys: CoinKeys,
}

impl Federation {
    /// Validates `genesis` and selects configuration 0. The `crypto` module checks curve points.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let configuration = Configuration::from_genesis(&genesis)?;
        let coin_keys = genesis.get_coin_keys();
        Self::with_configuration(genesis, configuration, coin_keys)
    }

    /// Selects `configuration`, which the caller has verified to descend from `genesis`.
    pub fn with_configuration(
        genesis: Genesis,
        configuration: Configuration,
        coin_keys: CoinKeys,
    ) -> Result<Self, GenesisError> {
        let committee = configuration.get_committee();
        assert_eq!(coin_keys.member_keys.len(), committee.get_size(), "one coin key a member");
        Ok(Self {
            id: genesis.compute_id()?,
            genesis,
            committee,
            members: committee.to_set(),
            epoch: Epoch(0),
            suspended_until: None,
            parameters: Parameters::from_map(&configuration.parameters)?,
            configuration,
            coin_keys,
        })
    }

    /// Returns this federation and epoch in the activated `configuration`.
    #[must_use]
    pub fn select_configuration(&self, configuration: Configuration, coin_keys: CoinKeys) -> Self {
        let federation = Self::with_configuration(self.genesis.clone(), configuration, coin_keys)
            .expect("the control state has validated the parameters");
        Self { epoch: self.epoch, suspended_until: self.suspended_until, ..federation }
    }

    /// Parses and validates the text of a genesis file.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        Self::new(Genesis::from_json(text)?)
    }

    /// Returns the member with `index`, which must be in the committee.
    pub fn get_member(&self, index: ServerIndex) -> &Member {
        &self.configuration.members[index.as_usize()]
    }

    /// Returns the configuration's protocol parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the epoch field of vertex and coin signatures, which differs for every DAG (M1).
    pub fn get_signed_epoch(&self) -> Epoch {
        self.epoch.add_configuration(self.configuration.number)
    }

    /// Returns the mean batch bytes that one author may propose in a round.
    pub fn get_author_bytes_per_round(&self) -> usize {
        self.parameters.round_payload_bytes as usize / self.committee.get_size()
    }

    /// Returns the size limit of a batch. It always admits the largest event.
    pub fn get_max_batch_bytes(&self) -> usize {
        self.get_author_bytes_per_round() + MAX_EVENT_BYTES
    }

    /// Returns the digest of the committee's keys that checkpoints carry.
    pub fn compute_committee_digest(&self) -> Digest {
        self.configuration.committee_digest
    }
}
