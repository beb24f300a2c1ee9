//! The consensus state machine: it builds the DAG, orders batches and certifies checkpoints.
//!
//! | Role | Modules |
//! |---|---|
//! | Receive vertices | `intake`, `pending`, `dag`, `server_matrix`, `authors` |
//! | Handle equivocation | `twin_budget`, `twin_guesses`, `twin_hints`, `proof_exchange`, `fork_exposure`, `fork_timeout` |
//! | Fetch vertices | `repair`, `slot_fetcher`, `twin_fetcher`, `twin_ancestry` |
//! | Answer requests | `responder`, `flood_detector` |
//! | Receive batches | `batch_store`, `batch_fetcher`, `batch_sources`, `batch_pauses` |
//! | Limit peers' batches | `budget`, `waste_budget`, `complaints`, `withholding_budget` |
//! | Verify batches | `verification_pool`, `verification_job`, `verification_share`, `verification_offload` |
//! | Queue events | `mempool`, `event_queue`, `queue_limit` |
//! | Limit own batches | `link_budget`, `congestion`, `backlog` |
//! | Forward events | `forwarder` and `relay_table` at the origin, `relay_queue` and `relay_usage` at the relay |
//! | Propose | `proposer`, `pacer`, `edge_selector`, `reputation`, `announcer`, `own_history` |
//! | Commit | `coin_exchange`, `committer`, `delivery`, `certifier` |
//! | Restart | `recovery`, `wal_record`, `outbox` |
//! | Shared by all | `environment`, `peers`, `timing`, `token_bucket` |
//!
//! `interface` and `message` define the inputs and outputs, and `machine` connects the modules.

mod announcer;
mod authors;
mod backlog;
mod batch_fetcher;
mod batch_pauses;
mod batch_sources;
mod batch_store;
mod budget;
mod certifier;
mod coin_exchange;
mod committer;
mod complaints;
mod congestion;
mod dag;
mod delivery;
mod edge_selector;
mod environment;
mod event_queue;
mod flood_detector;
mod fork_exposure;
mod fork_timeout;
mod forwarder;
mod intake;
mod interface;
mod link_budget;
mod machine;
mod mempool;
mod message;
mod outbox;
mod own_history;
mod pacer;
mod peers;
mod pending;
mod proof_exchange;
mod proposer;
mod queue_limit;
mod recovery;
mod relay_queue;
mod relay_table;
mod relay_usage;
mod repair;
mod reputation;
mod responder;
mod server_matrix;
mod slot_fetcher;
mod timing;
mod token_bucket;
mod twin_ancestry;
mod twin_budget;
mod twin_fetcher;
mod twin_guesses;
mod twin_hints;
mod verification_job;
mod verification_offload;
mod verification_pool;
mod verification_share;
mod wal_record;
mod waste_budget;
mod withholding_budget;

pub use budget::compute_max_forward_bytes;
pub use committer::{FALLBACK_WAVE_LENGTH, Wave, permute_authors};
pub use dag::{Dag, DagRound, Node, NodeKey, NodeSet};
pub use delivery::MAX_UNEXECUTED_COMMITS;
pub use flood_detector::DISCARDED_FORWARD_ROUNDS;
pub use intake::PENDING_WINDOW_ROUNDS;
pub use interface::*;
pub use machine::Consensus;
pub use message::*;
pub use queue_limit::MAX_QUEUED_BYTES;
pub use token_bucket::TokenBucket;
pub use twin_ancestry::AncestryRequest;
pub use twin_hints::ParentHint;
pub use verification_job::{VerificationJob, VerificationResult};
pub use wal_record::*;
