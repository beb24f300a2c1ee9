//! The accounts that sign the workload, and the verdicts that their events must get.

use super::Session;
use crate::workload::Author;
use anyhow::{Context, Result, ensure};
use rampart_types::api::BulkOutcomes;
use rampart_types::crypto::AccountSigner;
use rampart_types::{Day, Digest, EventKind, Nonce, Parameters, ServerIndex, Verdict};

/// The number of accounts that a generator registers on a cluster without test accounts.
const REGISTERED_ACCOUNT_COUNT: u64 = 500;

/// What the generator knows about an account before its event is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Registration {
    OnDay(i32),
    /// The key is new.
    Absent,
    /// A test account that the genesis does not import. Any client may register it at any time.
    Unknown,
    /// The servers are in opaque-payload mode, and accept every event.
    Ignored,
}

pub(super) enum Accounts {
    /// The test accounts `0..count` of the genesis.
    Imported { count: u64, registration_day: i32 },
    /// Accounts that this generator has registered.
    Registered { key_seed: [u8; 32], registration_days: Vec<i32> },
}

impl Registration {
    /// Returns whether an event of `kind` on `day` may get `verdict`. This restates the account
    /// rules, so that it checks the ledger independently.
    pub fn allows_verdict(
        self,
        parameters: &Parameters,
        kind: EventKind,
        day: Day,
        verdict: Verdict,
    ) -> bool {
        let min_age = match kind {
            EventKind::Registration | EventKind::Vote => 0,
            EventKind::Post => parameters.post_min_age,
            EventKind::Moderation => parameters.moderation_min_age,
            EventKind::Control => return verdict == Verdict::Unauthorized,
        };
        let is_registration = kind == EventKind::Registration;
        let expected = match self {
            Self::Unknown => {
                let cases = [Self::Absent, Self::OnDay(0), Self::OnDay(day.0 as i32)];
                return cases
                    .iter()
                    .any(|case| case.allows_verdict(parameters, kind, day, verdict));
            }
            Self::Ignored => Verdict::Accepted,
            Self::Absent if is_registration => Verdict::Accepted,
            Self::Absent => Verdict::UnknownAccount,
            Self::OnDay(_) if is_registration => Verdict::AlreadyRegistered,
            Self::OnDay(first_day)
                if i64::from(day.0) - i64::from(first_day) < i64::from(min_age) =>
            {
                Verdict::AccountTooYoung
            }
            Self::OnDay(_) => Verdict::Accepted,
        };
        verdict == expected
    }
}

impl Accounts {
    /// Returns the test accounts of the genesis, which may be none.
    pub async fn find_test_accounts(session: &Session, server: ServerIndex) -> Result<Self> {
        let count =
            session.get_federation().genesis.accounts.as_ref().map_or(0, |accounts| accounts.count);
        if let Some(last_index) = count.checked_sub(1) {
            let key = AccountSigner::for_test_account(last_index).get_account_key();
            if let Some(account) = session.get_client(server).get_account(&key).await?.body {
                return Ok(Self::Imported {
                    count,
                    registration_day: account.registration_day.try_into()?,
                });
            }
        }
        Ok(Self::Imported { count: 0, registration_day: 0 })
    }

    /// Returns the test accounts of the genesis, or registers new accounts if there are none.
    pub async fn find_or_register(session: &Session, server: ServerIndex) -> Result<Self> {
        match Self::find_test_accounts(session, server).await? {
            Self::Imported { count: 0, .. } => Self::register_accounts(session, server)
                .await
                .context("the genesis has no test accounts, and registering accounts failed"),
            accounts => Ok(accounts),
        }
    }

    pub fn get_count(&self) -> u64 {
        match self {
            Self::Imported { count, .. } => *count,
            Self::Registered { registration_days, .. } => registration_days.len() as u64,
        }
    }

    /// Returns the key of `author`.
    pub fn derive_signer(&self, author: Author) -> (AccountSigner, Registration) {
        match (self, author) {
            (_, Author::New) => (AccountSigner::from_seed(rand::random()), Registration::Absent),
            (Self::Imported { count, registration_day }, Author::Existing(index)) => (
                AccountSigner::for_test_account(index),
                if index < *count {
                    Registration::OnDay(*registration_day)
                } else {
                    Registration::Unknown
                },
            ),
            (Self::Registered { key_seed, registration_days }, Author::Existing(index)) => (
                derive_own_signer(key_seed, index),
                Registration::OnDay(registration_days[index as usize]),
            ),
        }
    }

    async fn register_accounts(session: &Session, server: ServerIndex) -> Result<Self> {
        let (client, federation) = (session.get_client(server), session.get_federation());
        let expiry_position = client.get_status().await?.body.suggested_expiry_position;
        let key_seed = rand::random();
        let sign_registration = |index| {
            let signer = derive_own_signer(&key_seed, index);
            signer.sign_event(
                &federation.id,
                EventKind::Registration,
                expiry_position,
                Nonce::default(),
                &[],
            )
        };
        let events =
            (0..REGISTERED_ACCOUNT_COUNT).map(sign_registration).collect::<Result<Vec<_>, _>>()?;
        let mut registration_days = vec![0; events.len()];
        let mut reply = client.submit_bulk(&events, super::submission::MAX_WAIT).await?;
        while let Some(frame) = reply.read_frame().await? {
            let group = match frame.outcomes {
                BulkOutcomes::Saved(group) => {
                    session.certificates.verifier.verify_saved_group(*group, &events)?
                }
                BulkOutcomes::Refused { code, .. } => {
                    anyhow::bail!("server {server} refused them: {code}")
                }
                BulkOutcomes::Unknown { .. } => {
                    anyhow::bail!("server {server} did not save them in time")
                }
            };
            for placement in group.get_placements() {
                ensure!(
                    placement.verdict == Verdict::Accepted,
                    "a new key got {:?}",
                    placement.verdict
                );
                registration_days[usize::from(placement.event_index)] =
                    placement.day.0.try_into()?;
            }
        }
        Ok(Self::Registered { key_seed, registration_days })
    }
}

fn derive_own_signer(key_seed: &[u8; 32], index: u64) -> AccountSigner {
    AccountSigner::from_seed(Digest::compute_sha256(&[key_seed, &index.to_le_bytes()]).0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use {EventKind::*, Verdict::*};

    #[test]
    fn only_the_verdicts_of_the_account_rules_are_allowed() {
        let cases: [(_, _, &[Verdict]); 9] = [
            (super::Registration::Ignored, Moderation, &[Accepted]),
            (super::Registration::OnDay(2), Post, &[Accepted]),
            (super::Registration::OnDay(3), Post, &[AccountTooYoung]),
            (super::Registration::OnDay(-85), Moderation, &[Accepted]),
            (super::Registration::OnDay(5), Vote, &[Accepted]),
            (super::Registration::OnDay(0), EventKind::Registration, &[AlreadyRegistered]),
            (super::Registration::Absent, EventKind::Registration, &[Accepted]),
            (super::Registration::Unknown, Vote, &[Accepted, UnknownAccount]),
            (super::Registration::Unknown, Moderation, &[UnknownAccount, AccountTooYoung]),
        ];
        for (registration, kind, expected) in cases {
            let is_allowed = |verdict: &_| {
                registration.allows_verdict(&Parameters::default(), kind, Day(5), *verdict)
            };
            let allowed: Vec<_> = Verdict::ALL.into_iter().filter(is_allowed).collect();
            assert_eq!(allowed, expected, "{registration:?} {kind:?}");
        }
    }
}
