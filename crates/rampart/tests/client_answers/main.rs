//! The Rust client and the commands beside mock servers with retired keys, void logs, omissions or
//! pruned history.

mod chains;
#[allow(dead_code)]
#[path = "../../../rampart-types/tests/api_vectors/log.rs"]
mod log;
mod log_server;
#[allow(dead_code)]
#[path = "../api_cluster/mock_server.rs"]
mod mock_server;
mod polls;
mod reads;
mod waits;
