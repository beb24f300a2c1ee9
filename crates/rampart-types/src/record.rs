//! The records that control events carry (M2).

use crate::crypto::ceremony::{Descriptor, Signed};
use crate::{
    AccountKey, ConfigurationNumber, Digest, ErasureTarget, EventId, MemberId, ParameterValue,
    Seal, ServerSet,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The limit on the actions of one proposal. The body's size limit admits about 45 descriptors.
pub const MAX_ACTION_COUNT: usize = 480;
/// The length of the longest DNS name with a port.
pub const MAX_ADDRESS_BYTES: usize = 253 + ":65535".len();

/// The size of each part of a dealing but the last. With its record, a part fits an event.
pub const DEALING_PART_BYTES: usize = 16_000;

/// The body of a control event. The Borsh tags are stored in the log, so append new variants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Opens a proposal, with its signer's yes vote.
    Propose(Vec<Action>),
    /// Names the proposal by its event ID, because a resume can reuse a position.
    Vote {
        proposal_id: EventId,
        is_yes: bool,
    },
    /// Needs no vote. The member's operator key signs it.
    Request {
        member_id: MemberId,
        action: RequestAction,
    },
    Announce(Announcement),
    /// The signer can run the result of the pending change with this ID (M7). For a change with
    /// a new coin, the ID is the digest of the selected dealings.
    Ready {
        change_id: Digest,
    },
    /// The signer durably stores the seal's table and snapshot, and its fragments under the
    /// assignment of that configuration (H2).
    Seal {
        configuration_number: ConfigurationNumber,
        seal: Seal,
    },
    /// One part of the signer's dealing for the pending change with this ID (M5).
    Deal {
        change_id: Digest,
        part_index: u8,
        bytes: Vec<u8>,
    },
    /// The signer has a valid share in the dealings of `dealers` (M5). `dealings_digest` covers those
    /// and the change, because a resume can replace a faulty dealer's parts.
    Approve {
        dealers: Box<ServerSet>,
        dealings_digest: Digest,
    },
    /// The signer stores its part of everything before the assignment with this digest (H7).
    Holding {
        assignment_digest: Digest,
    },
    /// A yes vote by the server's policy. It counts only if the member has not voted, so a delayed
    /// one cannot replace the operator's vote (M3).
    PolicyVote {
        proposal_id: EventId,
    },
    /// A key of the erasure policy asks for the erasure of these bodies (E4).
    Order(Vec<ErasureTarget>),
    /// A member repeats the targets of an approved order whose grace period has ended (E4).
    Enact(Vec<ErasureTarget>),
}

/// One part of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Add(Box<Signed<Descriptor>>),
    Remove(MemberId),
    /// Removes a member only together with the addition of another, which gets its own ID.
    Replace {
        member_id: MemberId,
        descriptor: Box<Signed<Descriptor>>,
    },
    SetParameter {
        name: String,
        value: ParameterValue,
    },
    SetProtocolVersion(u32),
    /// Lets the change start although the last assignment is incomplete (H8).
    IgnoreChurnLimit,
}

/// What a member's operator may decide alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestAction {
    /// The member keeps its ID and its name.
    RotateKeys(Box<Signed<Descriptor>>),
    SetOperatorKey(AccountKey),
    Leave,
}

/// What a server states about itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The member to which the signing key belongs, or is to belong.
    pub member_id: MemberId,
    /// The `HOST:PORT` at which peers reach the server. `None` keeps the announced one.
    pub address: Option<String>,
    /// The highest protocol version that the server's program implements.
    pub highest_version: u32,
}

impl Record {
    /// Returns the record in the `body` of a control event, or `None` if it is malformed.
    pub fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice(body).ok().filter(|record| match record {
            Self::Propose(actions) => (1..=MAX_ACTION_COUNT).contains(&actions.len()),
            Self::Announce(Announcement { address: Some(address), .. }) => {
                is_valid_address(address)
            }
            Self::Order(targets) | Self::Enact(targets) => ErasureTarget::is_valid_list(targets),
            _ => true,
        })
    }
}

/// Returns whether the control state stores `address`.
pub fn is_valid_address(address: &str) -> bool {
    (1..=MAX_ADDRESS_BYTES).contains(&address.len())
        && address.bytes().all(|byte| byte.is_ascii_graphic())
}

impl Action {
    /// Returns the descriptor of the member that joins.
    pub fn get_descriptor(&self) -> Option<&Signed<Descriptor>> {
        match self {
            Self::Add(descriptor) | Self::Replace { descriptor, .. } => Some(descriptor),
            _ => None,
        }
    }
}

impl RequestAction {
    /// Returns the descriptor of the new keys.
    pub fn get_descriptor(&self) -> Option<&Signed<Descriptor>> {
        match self {
            Self::RotateKeys(descriptor) => Some(descriptor),
            _ => None,
        }
    }
}
