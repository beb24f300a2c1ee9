//! The `[network]` section of a scenario.

use anyhow::{Result, ensure};
use std::num::NonZeroU64;

/// The conditions of all links while no step changes them.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkOptions {
    /// Whether links have the delays between the five sites of the wide-area model.
    pub wide_area: bool,
    /// The probability that a packet is lost, in each direction.
    pub loss_fraction: f64,
    /// The rate of each server's uplink, with packet headers. `None` is unlimited.
    pub uplink_bytes_per_second: Option<NonZeroU64>,
    pub downlink_bytes_per_second: Option<NonZeroU64>,
    /// An uplink or downlink drops a packet that would wait longer than this.
    pub queue_ms: u64,
    /// The hosts' default TCP congestion control.
    pub congestion_control: String,
    pub mtu: u16,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            wide_area: false,
            loss_fraction: 0.0,
            uplink_bytes_per_second: None,
            downlink_bytes_per_second: None,
            queue_ms: 100,
            congestion_control: "cubic".into(),
            mtu: 1500,
        }
    }
}

impl NetworkOptions {
    /// Checks that every value is within its range.
    pub fn validate(&self) -> Result<()> {
        let Self { queue_ms, mtu, congestion_control: name, .. } = self;
        ensure!((1..=10_000).contains(queue_ms), "queue_ms is {queue_ms}; expected 1 to 10000");
        ensure!(*mtu >= 576, "mtu is {mtu}; expected 576 to 65535");
        ensure!(
            !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_'),
            "congestion_control is {name:?}; expected a name such as \"cubic\" or \"bbr\""
        );
        validate_loss_fraction(self.loss_fraction)
    }
}

pub fn validate_loss_fraction(loss_fraction: f64) -> Result<()> {
    ensure!(
        (0.0..1.0).contains(&loss_fraction),
        "loss_fraction is {loss_fraction}; expected at least 0 and below 1"
    );
    Ok(())
}
