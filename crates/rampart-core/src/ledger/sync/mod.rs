//! The transfer of stored data between servers: catch-up (R3), repair (G6) and serving both.

mod bodies;
mod catch_up;
mod chunk;
mod copies;
mod download;
mod order_proofs;
mod peer_poll;
mod repair;
mod reply_delays;
mod salvage;
mod serving;
mod sources;

pub(super) use bodies::{BodyFetcher, BodyPoll};
pub(super) use catch_up::CatchUp;
pub(super) use chunk::{CertificateCheck, ChunkJob, ChunkResult, ReplyError};
pub(super) use peer_poll::{EntryReply, PeerPoll};
pub(super) use repair::Repair;
pub(super) use serving::Serving;
pub use serving::answer_mirror;
pub(super) use sources::Sources;
