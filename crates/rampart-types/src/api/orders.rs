//! The API's replies about erasure orders, and the orders that a client has verified (E2, E4).

use super::JsonEntry;
use crate::{
    AccountKey, Checkpoint, CommitCertificate, Day, Digest, Entry, Epoch, ErasureOrder,
    ErasurePolicy, ErasureTarget, OrderStage, Position, TargetIndex,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The receipt of an approved or enacted order, without the certificate, which is beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderProof {
    pub entry: JsonEntry,
    /// The RFC 6962 audit path of the entry, from the leaf to the root.
    pub proof: Vec<Digest>,
}

/// The reply of `GET /v1/proofs/orders`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderProofsReply {
    /// The orders that name the requested positions before `next`.
    pub orders: Vec<OrderProof>,
    /// Absent without orders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<CommitCertificate>,
    /// The `from` of the next request.
    pub next: Position,
}

/// The reply of `GET /v1/erasures`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasuresReply {
    pub policy: Option<ErasurePolicy>,
    /// Whether a passed proposal changes the policy. No order is enacted meanwhile.
    pub is_enactment_suspended: bool,
    /// The targets of the orders that were approved on the current day.
    pub day_target_count: u64,
    pub unapproved_orders: Vec<UnapprovedOrderInfo>,
    pub approved_orders: Vec<ApprovedOrderInfo>,
    pub enacted_target_count: u64,
    /// The enacted targets whose bodies this server's segments may still hold.
    pub unremoved_target_count: u64,
}

/// An order that lacks keys, or has exceeded the daily limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnapprovedOrderInfo {
    /// That of its latest record.
    pub position: Position,
    pub target_count: u64,
    /// The policy keys that have signed it.
    pub keys: Vec<AccountKey>,
}

/// An approved order that is not enacted yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovedOrderInfo {
    /// That of the record with the verdict `approved`.
    pub position: Position,
    pub target_count: u64,
    /// The first day on which it can be enacted.
    pub enactment_day: Day,
}

/// The verified orders of the newest known epoch. A resume may have voided earlier ones.
#[derive(Default)]
pub(super) struct KnownOrders {
    /// Those of the newest verified checkpoint.
    epoch: Epoch,
    day: Day,
    pub enacted: TargetIndex,
    /// For each approved target, the position of its latest order and the last day of its grace period.
    approved: BTreeMap<ErasureTarget, (Position, Day)>,
}

impl KnownOrders {
    /// Takes a verified checkpoint.
    pub fn observe_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let (epoch, day) = (checkpoint.commit_index.get_epoch(), checkpoint.day);
        if epoch > self.epoch {
            *self = Self { epoch, day, ..Self::default() };
        } else if epoch == self.epoch && day > self.day {
            self.day = day;
            self.approved.retain(|_, (_, last_day)| *last_day >= day);
        }
    }

    /// Adds the `order` of `entry`, which the observed `checkpoint` covers.
    pub fn add_order(
        &mut self,
        (entry, order): (&Entry, &ErasureOrder),
        checkpoint: &Checkpoint,
        grace_days: u32,
    ) {
        let last_day = entry.day + grace_days;
        match order.stage {
            _ if checkpoint.commit_index.get_epoch() != self.epoch => {}
            OrderStage::Enacted => self.enacted.insert_order(entry.position, &order.targets),
            OrderStage::Approved if last_day < self.day => {}
            OrderStage::Approved => {
                for target in &order.targets {
                    let known = self.approved.entry(*target).or_default();
                    *known = (entry.position, last_day).max(*known);
                }
            }
        }
    }

    /// Returns the position of the order within its grace period that names `entry`.
    pub fn find_approved_order(&self, entry: &Entry) -> Option<Position> {
        Some(self.approved.get(&ErasureTarget::from_entry(entry)?)?.0)
    }
}
