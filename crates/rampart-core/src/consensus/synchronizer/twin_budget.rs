//! Limits the twins that each peer may supply (V8, P7).

use crate::Timestamp;
use crate::consensus::common::Timing;
use rampart_types::{Committee, EdgeGroup, Round, ServerIndex, Vertex};
use std::collections::BTreeMap;

/// The memory of one unit of an allowance. A vertex with up to three edge groups costs one unit.
const UNIT_BYTES: usize = 2048;
/// The memory of a pending twin, without its edge groups.
const TWIN_BASE_BYTES: usize = 1100;
/// The memory that the twins of any `f` suppliers can occupy at the highest allowance.
const MAX_FAULTY_TWIN_BYTES: usize = 512 << 20;

/// Returns the allowance outside a stall. One honest vertex can reference a twin of every liar.
pub fn compute_base_allowance(committee: Committee) -> usize {
    16 + committee.get_max_faulty()
}

/// The units that each peer has been charged for twins above the floor, pending or accepted.
pub struct TwinBudget {
    charges: BTreeMap<Round, Vec<(ServerIndex, usize)>>,
    spent_units: Vec<usize>,
    allowance: usize,
    base_allowance: usize,
    max_allowance: usize,
    /// When a shortage last raised the allowance.
    raised_at: Timestamp,
}

impl TwinBudget {
    /// Returns a budget without charges.
    pub fn new(committee: Committee) -> Self {
        let base_allowance = compute_base_allowance(committee);
        Self {
            charges: BTreeMap::new(),
            spent_units: vec![0; committee.get_size()],
            allowance: base_allowance,
            base_allowance,
            raised_at: Timestamp::ZERO,
            max_allowance: MAX_FAULTY_TWIN_BYTES / UNIT_BYTES / committee.get_max_faulty().max(1),
        }
    }

    /// Returns the units that `supplier` has left.
    pub fn get_balance(&self, supplier: ServerIndex) -> usize {
        self.allowance.saturating_sub(self.spent_units[supplier.as_usize()])
    }

    /// Charges `twin` to `supplier`, and returns whether that peer had any balance.
    pub fn try_charge(&mut self, supplier: ServerIndex, twin: &Vertex) -> bool {
        let has_balance = self.get_balance(supplier) > 0;
        if has_balance {
            let byte_count = TWIN_BASE_BYTES + twin.edges.len() * size_of::<EdgeGroup>();
            let unit_count = byte_count.div_ceil(UNIT_BYTES);
            self.spent_units[supplier.as_usize()] += unit_count;
            self.charges.entry(twin.round).or_default().push((supplier, unit_count));
        }
        has_balance
    }

    /// Raises the allowance during a stall, because an honest peer's vertex can need the twins
    /// that every liar has shown to that peer.
    pub fn raise_allowance(&mut self) {
        self.allowance = (self.allowance + self.base_allowance).min(self.max_allowance);
    }

    /// Notes that a vertex needs twins, and that none of its sources has a balance. While the next
    /// quorum is overdue, that raises the allowance once in the duration of a round.
    pub fn observe_shortage(&mut self, timing: &Timing, now: Timestamp) {
        let duration = timing.get_round_duration();
        if now >= timing.get_round_advanced_at() + duration * 3 / 2
            && now >= self.raised_at + duration
        {
            self.raised_at = now;
            self.raise_allowance();
        }
    }

    /// Lowers a raised allowance after a round of progress.
    pub fn lower_allowance(&mut self) {
        self.allowance = (self.allowance * 15 / 16).max(self.base_allowance);
    }

    /// Refunds the twins at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        let retained = self.charges.split_off(&(floor + 1));
        let refunded = std::mem::replace(&mut self.charges, retained);
        for (supplier, unit_count) in refunded.into_values().flatten() {
            self.spent_units[supplier.as_usize()] -= unit_count;
        }
    }
}
