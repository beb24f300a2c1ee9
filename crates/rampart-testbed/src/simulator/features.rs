//! The features that a seed adds to its faults.

use super::Scenario;
use super::scenario::create_random;
use rand::RngExt;

/// The share of the runs that draw a subset of the features which take seconds of CPU time.
const COMBINED_RUN_PROBABILITY: f64 = 0.07;
/// The share of the remaining runs without a feature that get pruning, changes of members, orders and resumes.
const FULL_RUN_PROBABILITY: f64 = 0.9;
/// Larger committees take minutes for those features.
const MAX_COMBINED_SERVER_COUNT: usize = 7;

impl Scenario {
    /// Draws the rules of a new federation, control events, changes of parameters and versions, and
    /// orders. Most runs combine pruning, changes of members, orders and resumes.
    #[must_use]
    pub fn with_drawn_features(mut self) -> Self {
        let random = &mut create_random(!self.seed, 40);
        let is_small = self.committee.get_size() <= MAX_COMBINED_SERVER_COUNT;
        let is_combined = random.random_bool(COMBINED_RUN_PROBABILITY) && is_small;
        if random.random_bool(0.5) {
            self = self.with_content_rules(random);
        }
        let initial_features = self.list_features();
        let mut draw_feature = |probability, combined_probability| {
            random.random_bool(if is_combined { combined_probability } else { probability })
        };
        if draw_feature(0.0, 0.7) {
            self = if draw_feature(0.0, 0.6) {
                self.with_pruning()
            } else {
                self.with_small_segments()
            };
        }
        if draw_feature(0.0, 0.35) {
            self = self.with_member_changes();
        } else {
            if draw_feature(0.1, 0.3) {
                self = self.with_switches();
            }
            if draw_feature(0.1, 0.3) {
                self = self.with_control_events();
                self.has_version_proposals = draw_feature(0.5, 0.5);
            }
        }
        if draw_feature(0.04, 0.4) {
            self = self.with_orders();
        }
        if draw_feature(0.0, 0.3) {
            self = self.with_resumes();
        }
        // This draw is last, so that it does not change the pinned seeds, which all have a feature.
        let has_feature = self.list_features() != initial_features;
        if is_small && !has_feature && random.random_bool(FULL_RUN_PROBABILITY) {
            self = self.with_all_features();
        }
        self
    }

    /// Combines pruning, changes of members, orders and resumes, under the latest protocol version.
    #[must_use]
    pub fn with_all_features(self) -> Self {
        self.with_member_changes().with_pruning().with_orders().with_resumes().with_latest_version()
    }

    /// Makes the operators run random attempts of a resume when the faults end. Every server then runs.
    #[must_use]
    pub fn with_resumes(mut self) -> Self {
        (self.has_resumes, self.slow_servers) = (true, None);
        self.stopped_servers = Default::default();
        self
    }

    /// Returns the names of the features that the run has.
    pub fn list_features(&self) -> Vec<&'static str> {
        let features = [
            ("new federation", self.parameters.drop_rejected_bodies),
            ("small segments", self.has_small_segments()),
            ("pruning", self.has_pruning()),
            ("control events", self.control_events_per_second > 0.0),
            ("version proposals", self.has_version_proposals),
            ("switches", self.switch_count > 0 && self.member_changes.is_none()),
            ("member changes", self.member_changes.is_some()),
            ("orders", self.orders_per_second > 0.0),
            ("resumes", self.has_resumes),
        ];
        features.into_iter().filter_map(|(name, is_drawn)| is_drawn.then_some(name)).collect()
    }
}
