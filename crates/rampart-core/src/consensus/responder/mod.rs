//! Answers peers' requests.

mod flood_detector;
mod replies;

pub use flood_detector::DISCARDED_FORWARD_ROUNDS;
pub use replies::{NOMINAL_VERTEX_BYTES, ReplyLimits, Responder, estimate_size};
