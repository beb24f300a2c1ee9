//! Development federations: a dealer makes all keys, and each server is a process.

mod add;
mod copies;
mod create;
mod manifest;
mod memory;
mod mirrors;
mod ports;
mod process;
mod settings;
mod spec;
mod supervisor;
mod upgrade;

pub use add::{create_added_home, create_home_from_template, list_running_members};
pub use copies::check_copied_homes;
pub use create::*;
pub use manifest::*;
pub use memory::check_cluster_memory;
pub use mirrors::replace_former_upstreams;
pub use ports::*;
pub use process::*;
pub use settings::{override_parameters, parse_setting};
pub use spec::*;
pub use supervisor::*;
pub use upgrade::upgrade_cluster;
