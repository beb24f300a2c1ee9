//! The identity of this build. `build.rs` supplies its parts.

use std::sync::LazyLock;

/// The version of the hello, the frames and the messages. Only equal versions form a link.
pub const PEER_PROTOCOL_VERSION: u32 = 8;

/// Returns `RELEASE+SOURCE_DIGEST (commit COMMIT, peer protocol N)`. Only a release build from a
/// Git checkout names the commit.
pub fn get_version() -> &'static str {
    static VERSION: LazyLock<String> = LazyLock::new(|| {
        let build = concat!(env!("CARGO_PKG_VERSION"), "+", env!("RAMPART_SOURCE_DIGEST"));
        let commit = option_env!("RAMPART_COMMIT").map(|commit| format!("commit {commit}, "));
        format!("{build} ({}peer protocol {PEER_PROTOCOL_VERSION})", commit.unwrap_or_default())
    });
    &VERSION
}
