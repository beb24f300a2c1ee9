//! Counts `order` records, and enacts the approved ones (E3, E4).

use super::{ControlState, LogTime};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::api::{ApprovedOrderInfo, UnapprovedOrderInfo};
use rampart_types::{
    AccountKey, ConfigurationChange, Day, Digest, ERASURE_POLICY_PREFIX, ErasurePolicy,
    ErasureTarget, IdentityKey, Position, TargetIndex, Verdict, encode,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

/// The limit on the unapproved orders of one policy key. A further one replaces the oldest.
const MAX_VOTE_COUNT: usize = 64;

/// One key's `order` record.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct OrderVote {
    targets_digest: Digest,
    position: Position,
    target_count: u16,
}

/// An order that is neither enacted nor cancelled.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ApprovedOrder {
    /// That of the record with the verdict `approved`.
    pub position: Position,
    /// The first day on which an `enact` record counts.
    pub enactment_day: Day,
    pub targets: Arc<[ErasureTarget]>,
}

/// The orders' part of the control state.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct OrderState {
    /// It is encoded first, so that snapshots share the chunks of its unchanged prefix.
    pub(super) enacted_targets: TargetIndex,
    /// The hash chain of the enacted orders, which determines `enacted_targets`.
    enacted_digest: Digest,
    /// The targets of `approved_orders` that are not enacted.
    pub(super) approved_targets: TargetIndex,
    /// By the digest of their targets.
    approved_orders: BTreeMap<Digest, ApprovedOrder>,
    /// Each policy key's unapproved orders, the oldest first.
    votes: BTreeMap<AccountKey, VecDeque<OrderVote>>,
    /// The day of the last approval, and the number of targets that were approved on it.
    day_target_count: (Day, u64),
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

fn compute_targets_digest(targets: &[ErasureTarget]) -> Digest {
    Digest::compute_blake3(&encode(&targets))
}

impl OrderState {
    pub(in crate::ledger) fn get_digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let approved_orders: Vec<_> = (self.approved_orders.iter())
                .map(|(digest, order)| (digest, order.position, order.enactment_day))
                .collect();
            let parts = (self.enacted_digest, approved_orders, &self.votes, self.day_target_count);
            Digest::compute_blake3(&encode(&parts))
        })
    }

    pub fn count_enacted_targets(&self) -> usize {
        self.enacted_targets.get_target_count()
    }

    /// Returns the number of targets of the orders that were approved on `day`.
    pub fn count_day_targets(&self, day: Day) -> u64 {
        if self.day_target_count.0 == day { self.day_target_count.1 } else { 0 }
    }

    /// Returns the orders that keys have signed without an approval, the oldest first.
    pub fn list_unapproved_orders(&self) -> Vec<UnapprovedOrderInfo> {
        let mut orders = BTreeMap::new();
        for (key, votes) in &self.votes {
            for &OrderVote { targets_digest, position, target_count } in votes {
                let (target_count, keys) = (target_count.into(), Vec::new());
                let order = UnapprovedOrderInfo { position, target_count, keys };
                let order = orders.entry(targets_digest).or_insert(order);
                order.position = order.position.max(position);
                order.keys.push(*key);
            }
        }
        let mut orders: Vec<_> = orders.into_values().collect();
        orders.sort_by_key(|order| order.position);
        orders
    }

    /// Returns the approved orders that are not enacted, the oldest first.
    pub fn list_approved_orders(&self) -> Vec<ApprovedOrderInfo> {
        let describe_order = |order: &ApprovedOrder| ApprovedOrderInfo {
            position: order.position,
            target_count: order.targets.len() as u64,
            enactment_day: order.enactment_day,
        };
        let mut orders: Vec<_> = self.approved_orders.values().map(describe_order).collect();
        orders.sort_by_key(|order| order.position);
        orders
    }

    fn list_unenacted_targets(&self, targets: &[ErasureTarget]) -> Vec<ErasureTarget> {
        targets.iter().copied().filter(|it| self.enacted_targets.find_order(it).is_none()).collect()
    }

    /// Replaces the vote of `key` for the same targets, and returns the number of keys with such a vote.
    fn add_vote(&mut self, key: AccountKey, vote: OrderVote) -> u64 {
        let is_equal = |other: &OrderVote| other.targets_digest == vote.targets_digest;
        let votes = self.votes.entry(key).or_default();
        votes.retain(|other| !is_equal(other));
        if votes.len() == MAX_VOTE_COUNT {
            votes.pop_front();
        }
        votes.push_back(vote);
        self.votes.values().filter(|votes| votes.iter().any(is_equal)).count() as u64
    }
}

impl ControlState {
    /// Returns the open orders.
    pub fn get_orders(&self) -> &OrderState {
        &self.orders
    }

    /// Returns the erasure policy of the active configuration, if it has one.
    pub fn get_erasure_policy(&self) -> Option<ErasurePolicy> {
        ErasurePolicy::from_parameters(&self.get_configuration().parameters)
    }

    /// Returns the orders for which a server submits an `enact` record on `day`.
    pub fn list_due_orders(&self, day: Day) -> Vec<&ApprovedOrder> {
        let orders = self.orders.approved_orders.values();
        let due_orders: Vec<_> = orders.filter(|order| order.enactment_day <= day).collect();
        if due_orders.is_empty() || self.is_enactment_suspended() { Vec::new() } else { due_orders }
    }

    fn get_mutable_orders(&mut self) -> &mut OrderState {
        let orders = Arc::make_mut(&mut self.orders);
        orders.digest.take();
        orders
    }

    /// An order beyond the daily limit keeps its votes, so one more record approves it on a later day.
    pub(super) fn apply_order(
        &mut self,
        key: &AccountKey,
        targets: Vec<ErasureTarget>,
        now: LogTime,
    ) -> Verdict {
        let policy = self.get_erasure_policy().filter(|policy| policy.keys.contains(key));
        let Some(policy) = policy else { return Verdict::Accepted };
        let (targets_digest, position) = (compute_targets_digest(&targets), now.position);
        let new_targets = self.orders.list_unenacted_targets(&targets);
        if new_targets.is_empty()
            || targets.last().is_some_and(|target| target.position >= position)
            || self.orders.approved_orders.contains_key(&targets_digest)
        {
            return Verdict::Accepted;
        }
        let orders = self.get_mutable_orders();
        let vote = OrderVote { targets_digest, position, target_count: targets.len() as u16 };
        let day_target_count = orders.count_day_targets(now.day) + targets.len() as u64;
        if orders.add_vote(*key, vote) < policy.threshold
            || day_target_count > policy.daily_target_limit
        {
            return Verdict::Accepted;
        }
        for votes in orders.votes.values_mut() {
            votes.retain(|vote| vote.targets_digest != targets_digest);
        }
        orders.day_target_count = (now.day, day_target_count);
        // The latest approval has the latest grace period, which a client needs (E2).
        orders.approved_targets.remove_targets(&new_targets);
        orders.approved_targets.insert_order(position, &new_targets);
        let enactment_day = now.day + policy.grace_days;
        let order = ApprovedOrder { position, enactment_day, targets: targets.into() };
        orders.approved_orders.insert(targets_digest, order);
        Verdict::Approved
    }

    pub(super) fn apply_enactment(
        &mut self,
        key: &IdentityKey,
        targets: &[ErasureTarget],
        now: LogTime,
    ) -> Verdict {
        let targets_digest = compute_targets_digest(targets);
        let order = self.orders.approved_orders.get(&targets_digest);
        if order.is_none_or(|order| now.day < order.enactment_day)
            || self.members.find_by_key(key).is_none()
            || self.refuses_enactments()
        {
            return Verdict::Accepted;
        }
        let stripe_entry_count = self.build_parameters().stripe_entry_count;
        for target in self.orders.list_unenacted_targets(targets) {
            let stripe_start = target.position - (target.position.0 - 1) % stripe_entry_count;
            self.seals.outdate_stripe(stripe_start, now.position);
        }
        let orders = self.get_mutable_orders();
        orders.approved_orders.remove(&targets_digest);
        orders.approved_targets.remove_targets(targets);
        orders.enacted_targets.insert_order(now.position, targets);
        orders.enacted_digest =
            Digest::compute_blake3(&encode(&(orders.enacted_digest, now.position, targets_digest)));
        Verdict::Enacted
    }

    /// Cancels all open orders if the activated `change` sets a parameter of the policy.
    pub(super) fn cancel_orders(&mut self, change: &ConfigurationChange) {
        if change.parameters.keys().any(|name| name.starts_with(ERASURE_POLICY_PREFIX)) {
            let orders = self.get_mutable_orders();
            (orders.votes, orders.approved_orders, orders.approved_targets) = Default::default();
        }
    }
}
