//! The tag that keeps the messages of different configurations' DAGs apart (M8).

use super::ConsensusMessage;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{ConfigurationNumber, encode};
use std::io::{self, Read};
use std::sync::LazyLock;

/// The Borsh index of [`ConsensusMessage::Tagged`].
static TAGGED_VARIANT_INDEX: LazyLock<u8> =
    LazyLock::new(|| encode(&ConsensusMessage::DiskLost.add_tag(ConfigurationNumber(1)))[0]);

/// A message of the DAG of a configuration other than 0. `message` has no tag itself.
#[derive(Clone, Debug, BorshSerialize)]
pub struct TaggedMessage {
    configuration_number: ConfigurationNumber,
    message: Box<ConsensusMessage>,
}

impl BorshDeserialize for TaggedMessage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (configuration_number, variant_index) = BorshDeserialize::deserialize_reader(reader)?;
        // Nested tags would let a peer overflow the stack.
        if variant_index == *TAGGED_VARIANT_INDEX {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "message has two configuration tags",
            ));
        }
        if configuration_number == ConfigurationNumber(0) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "configuration 0 has no tag"));
        }
        let prefix: [u8; 1] = [variant_index];
        let mut reader: &mut dyn Read = &mut prefix.as_slice().chain(reader);
        let message = Box::new(ConsensusMessage::deserialize_reader(&mut reader)?);
        Ok(Self { configuration_number, message })
    }
}

impl ConsensusMessage {
    /// Returns the configuration to whose DAG the message belongs. Certificates and requests for
    /// them belong to none, so that a server learns of the changes that it has missed.
    pub fn get_configuration_number(&self) -> Option<ConfigurationNumber> {
        match self {
            Self::Certificate(_) | Self::CertificateRequest { .. } => None,
            Self::Tagged(tagged) => Some(tagged.configuration_number),
            _ => Some(ConfigurationNumber(0)),
        }
    }

    /// Returns the untagged message as the DAG of `configuration_number` sends it.
    #[must_use]
    pub fn add_tag(self, configuration_number: ConfigurationNumber) -> Self {
        match self.get_configuration_number() {
            Some(ConfigurationNumber(0)) if configuration_number.0 > 0 => {
                Self::Tagged(TaggedMessage { configuration_number, message: Box::new(self) })
            }
            _ => self,
        }
    }

    /// Returns the message without its tag.
    #[must_use]
    pub fn remove_tag(self) -> Self {
        match self {
            Self::Tagged(tagged) => *tagged.message,
            message => message,
        }
    }

    /// Borrows the message without its tag.
    pub fn get_untagged(&self) -> &Self {
        match self {
            Self::Tagged(tagged) => &tagged.message,
            message => message,
        }
    }

    pub(super) fn get_untagged_mut(&mut self) -> &mut Self {
        match self {
            Self::Tagged(tagged) => &mut tagged.message,
            message => message,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{Message, Payload};
    use rampart_types::{Committee, Round};

    const NUMBER: ConfigurationNumber = ConfigurationNumber(3);

    #[test]
    fn one_tag_decodes_and_nested_tags_do_not() {
        let bytes = encode(&ConsensusMessage::DiskLost.add_tag(NUMBER));
        let decoded: ConsensusMessage = borsh::from_slice(&bytes).unwrap();
        assert_eq!(decoded.get_configuration_number(), Some(NUMBER));
        assert!(matches!(decoded.remove_tag(), ConsensusMessage::DiskLost));
        let nested = [bytes[..5].repeat(100_000), bytes].concat();
        assert!(borsh::from_slice::<ConsensusMessage>(&nested).is_err());
    }

    #[test]
    fn a_tag_of_configuration_0_does_not_decode() {
        let bytes =
            encode(&(*TAGGED_VARIANT_INDEX, ConfigurationNumber(0), ConsensusMessage::DiskLost));
        assert!(borsh::from_slice::<ConsensusMessage>(&bytes).is_err());
    }

    #[test]
    fn a_tag_evades_no_limit_of_the_uplink() {
        let batch = ConsensusMessage::Batch(Payload(Default::default()));
        assert!(Message::Consensus(batch.add_tag(NUMBER)).is_bulk());
        let authors = Box::new(Committee::new(4).unwrap().to_set());
        let request = ConsensusMessage::VerticesRequest { round: Round(1), authors };
        let mut request = Message::Consensus(request.add_tag(NUMBER));
        assert!(request.get_reply_class().is_some());
        let Some(Message::Consensus(remainder)) = request.split_request(&mut 3) else {
            panic!("a request for 4 vertices is not split at 3")
        };
        assert_eq!(remainder.get_configuration_number(), Some(NUMBER));
    }
}
