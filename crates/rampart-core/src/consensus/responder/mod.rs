//! Answers peers' requests.

mod replies;

pub use replies::answer_request;
