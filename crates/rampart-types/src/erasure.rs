//! The policy under which a federation erases bodies, and its orders (E3, E4).

use crate::crypto::is_strong_key;
use crate::{
    AccountKey, Entry, EntryContent, EventId, ParameterMap, ParameterValue, Position, Record,
    Verdict,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, sync::Arc};

/// Starts the name of each parameter of the policy.
pub const ERASURE_POLICY_PREFIX: &str = "erasure_policy.";
/// The limit on the keys of a policy.
pub const MAX_POLICY_KEY_COUNT: usize = 64;
/// The limit on the targets of one order. Its record then has 10 KiB.
pub const MAX_ORDER_TARGET_COUNT: usize = 256;
/// The limit on the orders that one reply proves.
pub const MAX_PROVEN_ORDER_COUNT: usize = 8;

const DEFAULT_GRACE_DAYS: u32 = 7;
/// Every server keeps 48 B for each enacted target in its control state, so this adds at most 18 MB a year.
const DEFAULT_DAILY_TARGET_LIMIT: u64 = 1000;

/// Who may order erasures, and how many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasurePolicy {
    pub keys: Vec<AccountKey>,
    /// The number of `keys` whose equal `order` records approve an order.
    pub threshold: u64,
    /// The days from an order's approval until it can be enacted.
    pub grace_days: u32,
    /// The limit on the targets of the orders that are approved on one day.
    pub daily_target_limit: u64,
}

impl ErasurePolicy {
    /// Returns the policy in the validated `parameters`, unless they name no key.
    pub fn from_parameters(parameters: &ParameterMap) -> Option<Self> {
        let keys = Some(Self::get_keys(parameters)).filter(|keys| !keys.is_empty())?;
        let get_integer = |name: &str| match parameters.get(name) {
            Some(ParameterValue::Integer(value)) => Some(*value),
            _ => None,
        };
        Some(Self {
            threshold: get_integer("erasure_policy.threshold").unwrap_or(keys.len() as u64 / 2 + 1),
            grace_days: get_integer("erasure_policy.grace_days")
                .map_or(DEFAULT_GRACE_DAYS, |days| days as u32),
            daily_target_limit: get_integer("erasure_policy.daily_target_limit")
                .unwrap_or(DEFAULT_DAILY_TARGET_LIMIT),
            keys: keys.to_vec(),
        })
    }

    /// Returns the keys of that policy.
    pub fn get_keys(parameters: &ParameterMap) -> &[AccountKey] {
        match parameters.get("erasure_policy.keys") {
            Some(ParameterValue::Keys(keys)) => keys,
            _ => &[],
        }
    }

    /// Returns the first of `keys` that is repeated, or for which anyone can sign.
    pub(crate) fn find_invalid_key(keys: &[AccountKey]) -> Option<AccountKey> {
        let mut earlier_keys = BTreeSet::new();
        keys.iter().copied().find(|key| !is_strong_key(&key.0) || !earlier_keys.insert(*key))
    }
}

/// An entry that an order names. The order has no effect on an entry with another ID.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ErasureTarget {
    pub position: Position,
    pub id: EventId,
}

impl ErasureTarget {
    /// Returns the target that names `entry`, unless that is a `day_end` entry or an authorized control event.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let event = entry.get_event().filter(|_| !entry.is_control_record())?;
        Some(Self { position: entry.position, id: event.get_id() })
    }

    /// Returns whether `targets` are a valid list of a record: strictly ascending, and within the limit.
    pub(crate) fn is_valid_list(targets: &[Self]) -> bool {
        (1..=MAX_ORDER_TARGET_COUNT).contains(&targets.len())
            && targets[0].position > Position(0)
            && targets.is_sorted_by(|first, second| first < second)
    }
}

/// How far an order has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStage {
    /// Servers withhold the bodies from clients and mirrors. A change of the policy cancels that.
    Approved,
    /// Servers delete the bodies.
    Enacted,
}

/// What an entry with the verdict `approved` or `enacted` orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureOrder {
    pub stage: OrderStage,
    pub targets: Vec<ErasureTarget>,
}

impl ErasureOrder {
    /// Returns the order that `entry` approves or enacts, if any.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let (event, stage) = match &entry.content {
            EntryContent::Event { event, verdict: Verdict::Approved } => {
                (event, OrderStage::Approved)
            }
            EntryContent::Event { event, verdict: Verdict::Enacted } => {
                (event, OrderStage::Enacted)
            }
            _ => return None,
        };
        match (Record::decode(event.get_body())?, stage) {
            (Record::Order(targets), OrderStage::Approved)
            | (Record::Enact(targets), OrderStage::Enacted) => Some(Self { stage, targets }),
            _ => None,
        }
    }
}

/// For each target, the position of the first order that names it. Copies share their memory.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct TargetIndex(Arc<BTreeMap<ErasureTarget, Position>>);

impl PartialEq for TargetIndex {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl Eq for TargetIndex {}

impl TargetIndex {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_target_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the position of the order that names `target`.
    pub fn find_order(&self, target: &ErasureTarget) -> Option<Position> {
        self.0.get(target).copied()
    }

    /// Returns the position of the order that applies to `entry`.
    #[inline]
    pub fn find_entry_order(&self, entry: &Entry) -> Option<Position> {
        if self.is_empty() { None } else { self.find_order(&ErasureTarget::from_entry(entry)?) }
    }

    /// Iterates over the targets among `positions` in ascending order, each with its order's position.
    pub fn iter_targets(
        &self,
        positions: RangeInclusive<Position>,
    ) -> impl Iterator<Item = (ErasureTarget, Position)> {
        let (first, last) = positions.into_inner();
        (self.0.range(ErasureTarget { position: first, id: EventId::default() }..))
            .take_while(move |(target, _)| target.position <= last)
            .map(|(target, order_position)| (*target, *order_position))
    }

    /// Adds those of `targets` that no earlier order names.
    pub fn insert_order(&mut self, order_position: Position, targets: &[ErasureTarget]) {
        let index = Arc::make_mut(&mut self.0);
        targets.iter().for_each(|target| _ = index.entry(*target).or_insert(order_position));
    }

    pub fn remove_targets(&mut self, targets: &[ErasureTarget]) {
        let index = Arc::make_mut(&mut self.0);
        targets.iter().for_each(|target| _ = index.remove(target));
    }
}
