//! Load, faults and checks for clusters of real processes.

pub mod bench;
pub mod checker;
pub mod history;
pub mod hosts;
pub mod load;
mod network;
pub mod receipts;
pub mod report;
pub mod scenario;
