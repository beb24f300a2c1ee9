//! Forwarding of events between an origin and its relays.

mod forwarder;
mod relay_queue;
mod relay_table;
mod relay_usage;

pub use forwarder::Forwarder;
#[cfg(test)]
pub use relay_queue::RefusalDebt;
pub use relay_queue::{ForwardHeader, RelayQueue};
