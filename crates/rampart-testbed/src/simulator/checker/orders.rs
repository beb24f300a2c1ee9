//! The checks of orders, which do not rely on the control state's count (E4).

use rampart_types::{AccountKey, Day, Entry, ErasurePolicy, ErasureTarget, Event, Record, Verdict};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct OrderChecker {
    /// The targets that enough policy keys have signed. No other body may ever be absent.
    pub signed_targets: BTreeSet<ErasureTarget>,
    signers: BTreeMap<Vec<ErasureTarget>, BTreeSet<AccountKey>>,
    approval_days: BTreeMap<Vec<ErasureTarget>, Day>,
    day_target_counts: BTreeMap<Day, u64>,
}

impl OrderChecker {
    /// Returns whether `entry` is the stub of `known`, and an order can explain that.
    pub fn is_ordered_stub(&self, known: &Entry, entry: &Entry) -> bool {
        *entry == known.to_stub()
            && ErasureTarget::from_entry(known).is_some_and(|it| self.signed_targets.contains(&it))
    }

    /// Takes the next authorized control `event`, and returns whether `policy` allows its `verdict` on `day`.
    pub fn check_verdict(
        &mut self,
        event: &Event,
        verdict: Verdict,
        day: Day,
        policy: Option<ErasurePolicy>,
    ) -> bool {
        match (Record::decode(event.get_body()), policy, verdict) {
            (Some(Record::Order(targets)), Some(policy), Verdict::Accepted | Verdict::Approved) => {
                let signers = self.signers.entry(targets.clone()).or_default();
                signers.extend(policy.keys.iter().find(|key| **key == event.get_header().account));
                if verdict == Verdict::Accepted {
                    return true;
                }
                let target_count = self.day_target_counts.entry(day).or_default();
                *target_count += targets.len() as u64;
                self.approval_days.insert(targets, day);
                std::mem::take(signers).len() as u64 >= policy.threshold
                    && *target_count <= policy.daily_target_limit
            }
            (Some(Record::Enact(targets)), Some(policy), Verdict::Enacted) => {
                self.approval_days.remove(&targets).is_some_and(|it| it + policy.grace_days <= day)
            }
            _ => verdict == Verdict::Accepted,
        }
    }
}
