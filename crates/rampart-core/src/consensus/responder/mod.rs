//! Answers peers' requests.

mod replies;

pub use replies::{NOMINAL_VERTEX_BYTES, Responder, estimate_size};
