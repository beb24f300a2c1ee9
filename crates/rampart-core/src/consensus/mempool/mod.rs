//! The events that this server has admitted, and its own batches.

mod backlog;
mod congestion;
mod event_queue;
mod link_budget;
mod own_batches;
mod queue_limit;

#[cfg(test)]
pub use event_queue::EventQueue;
pub use event_queue::QueuedEvent;
pub use own_batches::Mempool;
pub use queue_limit::MAX_QUEUED_BYTES;
