//! The identity of this build. `build.rs` supplies its parts.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, sync::LazyLock};

/// The highest version of this program. Two servers form a link if they share a version (M12).
pub const PEER_PROTOCOL_VERSION: u32 = rampart_types::MAX_PROTOCOL_VERSION;

/// A release and the digest of its source files. Peers report theirs, so it holds no text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BuildId {
    release: [u16; 3],
    source_digest: [u8; 6],
}

impl BuildId {
    /// Returns the ID of this program.
    pub fn get_own() -> Self {
        let release = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self {
            release: release.map(|part| part.parse().expect("a part of the release is a u16")),
            source_digest: hex::FromHex::from_hex(env!("RAMPART_SOURCE_DIGEST"))
                .expect("build.rs supplies 12 hex digits"),
        }
    }
}

impl fmt::Display for BuildId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.release;
        write!(formatter, "{major}.{minor}.{patch}+{}", hex::encode(self.source_digest))
    }
}

/// Returns `RELEASE+SOURCE_DIGEST (commit COMMIT, peer protocol N)`. Only a release build from a
/// Git checkout names the commit.
pub fn get_version() -> &'static str {
    static VERSION: LazyLock<String> = LazyLock::new(|| {
        let build = BuildId::get_own();
        let commit = option_env!("RAMPART_COMMIT").map(|commit| format!("commit {commit}, "));
        format!("{build} ({}peer protocol {PEER_PROTOCOL_VERSION})", commit.unwrap_or_default())
    });
    &VERSION
}
