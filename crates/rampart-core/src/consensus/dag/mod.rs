//! The accepted vertices and their acknowledgements.

mod authors;
mod closure;
mod graph;
mod server_matrix;

pub use authors::Authors;
pub use closure::Closure;
pub use graph::{Dag, DagRound, Node, NodeKey, NodeSet};
pub use server_matrix::ServerMatrix;
