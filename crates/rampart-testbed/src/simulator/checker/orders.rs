//! The checks of orders, which do not rely on the control state's count (E4).

use rampart_types::{
    AccountKey, Day, Entry, ErasurePolicy, ErasureTarget, Event, Position, Record, Verdict,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct OrderChecker {
    /// The targets of the log's approved orders. No reader may lack another body.
    approved_targets: BTreeSet<ErasureTarget>,
    /// The size of the longest certifiable log. A liar can give out an order's receipt before an honest
    /// server serves that order.
    pub certifiable_size: Position,
    /// The stubs that only such a receipt can explain, each with the `certifiable_size` at its time.
    unexplained_stubs: BTreeSet<(Position, ErasureTarget)>,
    signers: BTreeMap<Vec<ErasureTarget>, BTreeSet<AccountKey>>,
    approval_days: BTreeMap<Vec<ErasureTarget>, Day>,
    day_target_counts: BTreeMap<Day, u64>,
}

impl OrderChecker {
    /// Returns whether `entry` is the stub of `known`, and an approved order can explain that. If the
    /// order must follow the `log_size` served entries, [`Self::find_unexplained_stub`] checks it later.
    pub fn check_stub(&mut self, known: &Entry, entry: &Entry, log_size: Position) -> bool {
        let target = ErasureTarget::from_entry(known).filter(|_| *entry == known.to_stub());
        target.is_some_and(|target| {
            self.approved_targets.contains(&target) || {
                self.unexplained_stubs.insert((self.certifiable_size, target));
                self.certifiable_size > log_size
            }
        })
    }

    /// Returns a stub whose order the log of `log_size` entries should have approved, and has not.
    pub fn find_unexplained_stub(&mut self, log_size: Position) -> Option<ErasureTarget> {
        self.unexplained_stubs.retain(|(_, target)| !self.approved_targets.contains(target));
        self.unexplained_stubs.first().filter(|(size, _)| *size <= log_size).map(|it| it.1)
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
                self.approved_targets.extend(&targets);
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

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{EntryContent, EventHeader, EventKind, FederationId, Nonce, Signature};

    #[test]
    fn a_stub_needs_an_order_that_is_approved_in_the_certifiable_log() {
        let header = EventHeader {
            account: AccountKey::default(),
            kind: EventKind::Post,
            expiry_position: Position(1),
            nonce: Nonce::default(),
        };
        let event =
            Event::new(&FederationId::default(), &header, b"body", |_| Signature::default());
        let content = EntryContent::Event { event: event.unwrap(), verdict: Verdict::Accepted };
        let known = Entry { position: Position(1), day: Day(0), content };
        let target = ErasureTarget::from_entry(&known).unwrap();
        let create_checker =
            || OrderChecker { certifiable_size: Position(9), ..Default::default() };
        assert!(!create_checker().check_stub(&known, &known.to_stub(), Position(9)));

        let mut checker = create_checker();
        assert!(checker.check_stub(&known, &known.to_stub(), Position(5)));
        assert_eq!(checker.find_unexplained_stub(Position(8)), None);
        assert_eq!(checker.find_unexplained_stub(Position(9)), Some(target));
        checker.approved_targets.insert(target);
        assert_eq!(checker.find_unexplained_stub(Position(9)), None);
        assert!(checker.check_stub(&known, &known.to_stub(), Position(9)));
    }
}
