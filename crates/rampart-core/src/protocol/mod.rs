//! Stateless definitions: peer messages, log records, and the messages between the two machines.

mod bit_reader;
mod compact_vertex;
mod consensus_message;
mod fork_proof;
mod handoff;
mod ledger_message;
mod message;
mod prefix_proof;
mod round_votes;
mod sync_reply;
mod tagged_message;
mod wal_record;
mod wire;

pub use consensus_message::*;
pub use fork_proof::*;
pub use handoff::*;
pub use ledger_message::*;
pub use message::*;
pub use prefix_proof::*;
pub use round_votes::*;
pub use sync_reply::*;
pub use tagged_message::*;
pub use wal_record::*;
pub use wire::*;
