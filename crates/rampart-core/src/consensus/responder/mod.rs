//! Answers peers' requests.

mod replies;

pub use replies::{NOMINAL_VERTEX_BYTES, ReplyLimits, Responder, estimate_size};
