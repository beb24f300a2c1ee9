//! A [`View`] with its [`Effects`], for the components that do not take them separately.

use super::{Effects, View};

/// The shared state and the outputs.
pub struct Environment {
    pub view: View,
    pub effects: Effects,
}

impl std::ops::Deref for Environment {
    type Target = View;
    fn deref(&self) -> &View {
        &self.view
    }
}
