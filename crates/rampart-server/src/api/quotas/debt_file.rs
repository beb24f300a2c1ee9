//! Keeps the debts of single accounts across a restart, in `account-debts` of `data/` and of the home.

use super::{MIN_BURST_BYTES, Quotas, get_burst_bytes, get_debt};
use rampart_core::Timestamp;
use rampart_storage::atomic_file::create_no_follow_options;
use rampart_types::{AccountKey, Position};
use std::io::{self, ErrorKind, Read, Write};
use std::{path::Path, sync::LazyLock, time::Duration};

const FILE_NAME: &str = "account-debts";
const TEMPORARY_FILE_NAME: &str = "account-debts.new";
const CHECKSUM_CONTEXT: &str = "rampart/account_debts/v1";
/// Smaller debts are not stored, so the file omits the accounts with only a few events.
const MIN_DEBT_BYTES: usize = 64 << 10;

/// The debts after the entries up to `position`.
pub(super) struct AccountDebts {
    pub position: Position,
    /// `None` after a reboot, which restarts the clock and so hides the length of the downtime.
    pub captured_at: Option<Timestamp>,
    pub boot_id: String,
    /// After a reboot: the time from the write of the file to the boot, if the wall clock is plausible.
    time_until_boot: Option<Duration>,
    /// Each account's debts in `admitted`, `logged` and `sustained`.
    accounts: Vec<(AccountKey, [usize; 3])>,
}

/// Returns an empty string where the system has no such ID.
fn read_boot_id() -> String {
    static BOOT_ID: LazyLock<String> = LazyLock::new(|| {
        std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
    });
    BOOT_ID.clone()
}

impl AccountDebts {
    pub fn from_quotas(quotas: &Quotas, position: Position, now: Timestamp) -> Self {
        let accounts = (quotas.accounts.iter_values())
            .map(|(key, it)| (*key, [it.quota.admitted, it.quota.logged, it.sustained]))
            .map(|(key, buckets)| (key, buckets.map(|bucket| get_debt(&bucket, now))))
            .filter(|(_, debts)| debts.iter().any(|debt| *debt >= MIN_DEBT_BYTES))
            .collect();
        Self {
            position,
            captured_at: Some(now),
            boot_id: read_boot_id(),
            time_until_boot: None,
            accounts,
        }
    }

    /// After a reboot, the debts refill from the boot. The time before it refills at most one burst,
    /// and a whole one if it is unknown.
    pub fn add_to_quotas(&self, quotas: &mut Quotas) {
        quotas.debts_captured_at = self.captured_at;
        quotas.is_boot_confirmed = !self.boot_id.is_empty();
        let burst_bytes =
            get_burst_bytes(&quotas.unused_account_quota.quota.logged, MIN_BURST_BYTES);
        let captured_at = self.captured_at.unwrap_or_default();
        let rate = quotas.unused_account_quota.quota.logged.get_bytes_per_second();
        let renewed_bytes = match (self.captured_at, self.time_until_boot) {
            (Some(_), _) => 0,
            (None, Some(time)) => burst_bytes.min((rate * time.as_secs_f64()) as usize),
            (None, None) => burst_bytes,
        };
        for (key, debts @ [_, logged_debt, _]) in &self.accounts {
            if self.captured_at.is_none() && *logged_debt <= renewed_bytes {
                continue;
            }
            let debts = debts.map(|debt| debt.saturating_sub(renewed_bytes));
            let account = quotas.get_or_insert_quota(*key);
            let buckets =
                [&mut account.quota.admitted, &mut account.quota.logged, &mut account.sustained];
            std::iter::zip(buckets, debts).for_each(|(it, debt)| it.spend(debt, captured_at));
        }
    }

    /// Replaces the file without an fsync, because its loss only renews the bursts.
    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        let captured_at_ms = self.captured_at.unwrap_or_default().as_millis() as u64;
        let fields = (self.position, captured_at_ms, &self.accounts, &self.boot_id);
        let mut bytes = borsh::to_vec(&fields)?;
        bytes.extend(blake3::derive_key(CHECKSUM_CONTEXT, &bytes));
        let path = directory.join(TEMPORARY_FILE_NAME);
        create_no_follow_options()
            .write(true)
            .create(true)
            .truncate(true)
            .open(&path)?
            .write_all(&bytes)?;
        std::fs::rename(path, directory.join(FILE_NAME))
    }

    /// A time after `now` also shows a reboot.
    pub fn read_file(directory: &Path, now: Timestamp) -> io::Result<Self> {
        let mut bytes = Vec::new();
        let mut file = create_no_follow_options().read(true).open(directory.join(FILE_NAME))?;
        file.read_to_end(&mut bytes)?;
        let age = file.metadata()?.modified().ok().and_then(|time| time.elapsed().ok());
        let time_until_boot = age.and_then(|age| age.checked_sub(now));
        let (fields, _) = (bytes.split_last_chunk())
            .filter(|(fields, checksum)| blake3::derive_key(CHECKSUM_CONTEXT, fields) == **checksum)
            .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the checksum does not match"))?;
        let (position, captured_at_ms, accounts, boot_id) = borsh::from_slice(fields)?;
        let captured_at = Some(Timestamp::from_millis(captured_at_ms))
            .filter(|time| *time <= now && boot_id == read_boot_id());
        Ok(Self { position, captured_at, boot_id, time_until_boot, accounts })
    }
}
