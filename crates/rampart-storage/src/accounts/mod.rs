//! All accounts, imported or registered, in tables in memory. A lookup never reads a file.

mod imported;
mod registration_table;
mod registrations;

pub use imported::*;
pub(crate) use registration_table::RegistrationTable;
pub(crate) use registrations::{RegistrationPrefix, Registrations};

use rampart_types::AccountKey;
use siphasher::sip128::SipHasher13;
use std::sync::{LazyLock, mpsc};

/// The accounts that a start reads at once, so that a chunk stays in the CPU cache.
const ACCOUNTS_PER_CHUNK: usize = 1 << 13;
/// The chunks by which reading may run ahead of insertion.
const MAX_QUEUED_CHUNK_COUNT: usize = 8;

/// What the tables store in place of a key: its 128-bit SipHash under a secret of this process.
///
/// No file or message depends on the secret, so nobody can search for a collision, and each attempt
/// costs one lookup. It matches one given account with probability 2^-128, or 2^-96 in the table of
/// imported accounts, which compares a lookup with four accounts on average. Five years of 200,000
/// lookups a second on 1,000 servers are 2^55 attempts, so any false match has probability 2^-39.
#[derive(Clone, Copy)]
pub(crate) struct Fingerprint {
    prefix: [u8; 12],
    suffix: u32,
}

impl Fingerprint {
    #[inline]
    pub fn from_key(account: &AccountKey) -> Self {
        static HASHER: LazyLock<SipHasher13> =
            LazyLock::new(|| SipHasher13::new_with_key(&rand::random()));
        let hash = HASHER.hash(&account.0).as_u128();
        Self { prefix: hash.to_le_bytes().as_chunks().0[0], suffix: (hash >> 96) as u32 }
    }
}

/// Runs `produce_chunks`, whose chunks of about `account_count` accounts in all go to `insert_chunk`
/// in order. For more than one chunk, a second thread runs `insert_chunk`.
fn pipeline_chunks<T: Send, R>(
    account_count: usize,
    produce_chunks: impl FnOnce(&mut dyn FnMut(T)) -> R,
    mut insert_chunk: impl FnMut(T) + Send,
) -> R {
    if account_count <= ACCOUNTS_PER_CHUNK {
        return produce_chunks(&mut insert_chunk);
    }
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_CHUNK_COUNT);
        scope.spawn(|| receiver.into_iter().for_each(insert_chunk));
        produce_chunks(&mut |chunk| sender.send(chunk).expect("the receiver outlives the sender"))
    })
}
