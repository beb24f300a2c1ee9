//! Sizes that trade memory against disk work.

/// Storage tuning. No value is part of a file format, so each can change between starts.
#[derive(Clone, Copy, Debug)]
pub struct StorageConfig {
    /// The number of entries after which the derived files are flushed.
    pub flush_entry_count: u64,
    /// The entry bytes after which the derived files are flushed, if that comes first.
    pub flush_bytes: u64,
    /// The number of index runs that one merge combines. At least 2.
    pub merge_fan_in: usize,
    /// The number of newest entries whose inclusion proofs need no disk read.
    pub recent_leaf_count: usize,
    /// The length of the log's tail that stays in the page cache, for live readers.
    pub cached_tail_bytes: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            flush_entry_count: 200_000,
            flush_bytes: 64 << 20,
            merge_fan_in: 8,
            recent_leaf_count: 100_000,
            cached_tail_bytes: 8 << 20,
        }
    }
}

impl StorageConfig {
    /// Returns sizes at which a few hundred entries reach every code path.
    pub fn small() -> Self {
        Self {
            flush_entry_count: 32,
            flush_bytes: 16 << 10,
            merge_fan_in: 2,
            recent_leaf_count: 16,
            cached_tail_bytes: 4 << 10,
        }
    }
}
