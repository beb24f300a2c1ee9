//! Tests of ledger machines with real signatures and the real store, on simulated disks and time.

mod audit;
mod catch_up;
mod congestion;
mod content_rules;
mod control;
mod day_proofs;
mod days;
mod derived_files;
mod epochs;
mod evidence;
mod execution;
mod federation;
mod followers;
mod halting;
mod live_audit;
mod network;
mod omitted_bodies;
mod pruning;
mod repair;
mod replay_keys;
mod retired_keys;
mod serving;
mod shard_restoration;
mod snapshots;
mod withheld_bodies;
mod zeroed_sectors;
