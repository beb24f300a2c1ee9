//! The commands for clients and development clusters.

pub mod audit;
pub mod cluster;
mod cluster_members;
pub mod confirm_intact;
mod connection;
mod control_session;
pub mod demo;
pub mod erase;
pub mod erasure;
pub mod init_mirror;
pub mod keygen;
pub mod member;
pub mod migrate;
pub mod present;
pub mod proposal;
mod shard_holders;
pub mod sign;
pub mod status;
pub mod storage;
pub mod submit;
pub mod tail;
mod tail_filters;
pub mod verify;
