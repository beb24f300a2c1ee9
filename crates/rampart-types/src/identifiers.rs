//! Distinct types for counters and fixed-length byte strings.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, ops, str::FromStr};

/// The largest integer that every JSON parser represents exactly.
pub const MAX_JSON_INTEGER: u64 = (1 << 53) - 1;

macro_rules! define_counter {
    ($(#[$doc:meta])* $name:ident, $integer:ty) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        /// Saturates, because peers choose many of the operands.
        impl ops::Add<$integer> for $name {
            type Output = Self;
            fn add(self, offset: $integer) -> Self {
                Self(self.0.saturating_add(offset))
            }
        }

        /// Saturates at zero.
        impl ops::Sub<$integer> for $name {
            type Output = Self;
            fn sub(self, offset: $integer) -> Self {
                Self(self.0.saturating_sub(offset))
            }
        }
    };
}

define_counter!(
    /// A server's index among the members of one configuration.
    ServerIndex, u16
);
define_counter!(
    /// A DAG round. The first vertices are in round 1.
    Round, u64
);
define_counter!(
    /// An entry's position in the log, from 1. Also the log size that ends with that entry.
    Position, u64
);
define_counter!(
    /// The number of `day_end` entries before a point in the log.
    Day, u32
);
define_counter!(
    /// A commit's sequence number, from 1 above its epoch's start index.
    CommitIndex, u64
);
define_counter!(
    /// Identifies one DAG of a federation. It is 0 at the founding, and each resume raises it.
    Epoch, u64
);
define_counter!(
    /// A configuration's sequence number. That of the genesis is 0.
    ConfigurationNumber, u32
);

impl ServerIndex {
    /// The index of a server that is no member. No committee contains it.
    pub const NONE: Self = Self(u16::MAX);

    /// Returns the index for use with slices.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

/// A string that is not the hex encoding of the expected number of bytes.
#[derive(Debug, thiserror::Error)]
#[error("expected {digit_count} hex digits: {cause}")]
pub struct HexError {
    digit_count: usize,
    cause: hex::FromHexError,
}

macro_rules! define_byte_array {
    ($(#[$doc:meta])* $name:ident, $length:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = HexError;
            fn from_str(text: &str) -> Result<Self, HexError> {
                let mut bytes = [0; $length];
                // The vectorized decoder would also accept a longer text with the prefix `0x`.
                if text.len() != 2 * $length || const_hex::decode_to_slice(text, &mut bytes).is_err() {
                    hex::decode_to_slice(text, &mut bytes)
                        .map_err(|cause| HexError { digit_count: 2 * $length, cause })?;
                }
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

define_byte_array!(
    /// A SHA-256 or BLAKE3 hash.
    Digest, 32
);
define_byte_array!(
    /// The SHA-256 hash of a federation's keys and parameters.
    FederationId, 32
);
define_byte_array!(
    /// The SHA-256 hash of an event's signed bytes.
    EventId, 32
);
define_byte_array!(
    /// Distinguishes otherwise equal events of one account.
    Nonce, 8
);
define_byte_array!(
    /// An account's Ed25519 public key.
    AccountKey, 32
);
define_byte_array!(
    /// A server's Ed25519 public key, for vertices and TLS.
    IdentityKey, 32
);
define_byte_array!(
    /// A member's first identity key. It names the member in every configuration.
    MemberId, 32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64
);
define_byte_array!(
    /// A compressed BLS12-381 public key in G2.
    BlsPublicKey, 96
);
define_byte_array!(
    /// A compressed BLS12-381 signature in G1.
    BlsSignature, 48
);
/// The size of a compressed point in a [`SignatureShare`].
pub const COMPRESSED_SHARE_BYTES: usize = 48;
define_byte_array!(
    /// One server's BLS signature in G1: uncompressed, so that an aggregator needs no square root, or
    /// compressed and followed by zeros, which a vertex omits on a link.
    SignatureShare, 96
);
define_byte_array!(
    /// The hash of a round's threshold signature.
    Coin, 32
);

impl Digest {
    /// Returns the SHA-256 hash of the concatenation of `parts`. Public formats use this hash.
    pub fn compute_sha256(parts: &[&[u8]]) -> Self {
        use sha2::Digest as _;
        let mut hasher = sha2::Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns the SHA-256 hash of `prefix || message` for each of `messages`. Independent hashes
    /// share vector lanes, which is about three times as fast as one at a time.
    pub fn compute_sha256_each(prefix: &[u8], messages: &[&[u8]]) -> Vec<Self> {
        // The library compares the prefixes of all lanes. On the dangling pointer of an empty slice,
        // the masked load of glibc's AVX-512 `memcmp` takes longer than the hash.
        static MAPPED_BYTES: [u8; 64] = [0; 64];
        let prefix = if prefix.is_empty() { &MAPPED_BYTES[..0] } else { prefix };
        let mut hashes = vec![[0; 32]; messages.len()];
        tape_sha256::hash_many_prefixed(prefix, messages, &mut hashes);
        hashes.into_iter().map(Self).collect()
    }

    /// Returns the BLAKE3 hash of `bytes`. Formats that only servers read use this hash.
    pub fn compute_blake3(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}
