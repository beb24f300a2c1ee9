//! The accepted vertices and their acknowledgements.

mod authors;
mod graph;
mod server_matrix;

pub use authors::Authors;
pub use graph::{Dag, DagRound, Node, NodeKey, NodeSet};
pub use server_matrix::ServerMatrix;
