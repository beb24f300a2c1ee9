//! The features that a seed adds to its faults.

use super::Scenario;
use super::scenario::create_random;
use rand::RngExt;

/// The share of the runs that combine the features which take seconds of CPU time.
const COMBINED_RUN_PROBABILITY: f64 = 0.07;
/// Larger committees take minutes for those features.
const MAX_COMBINED_SERVER_COUNT: usize = 7;

impl Scenario {
    /// Draws the rules of a new federation, control events, changes of parameters and versions, and
    /// orders. Some runs combine them with sealing, pruning, changes of members and resumes.
    #[must_use]
    pub fn with_drawn_features(mut self) -> Self {
        let random = &mut create_random(!self.seed, 40);
        let is_combined = random.random_bool(COMBINED_RUN_PROBABILITY)
            && self.committee.get_size() <= MAX_COMBINED_SERVER_COUNT;
        if random.random_bool(0.5) {
            self = self.with_content_rules(random);
        }
        let mut draw_feature = |probability, combined_probability| {
            random.random_bool(if is_combined { combined_probability } else { probability })
        };
        if draw_feature(0.0, 0.7) {
            self = if draw_feature(0.0, 0.6) {
                self.with_pruning()
            } else {
                self.with_small_segments()
            };
            // A limit of 0 is the known issue seed-01: the seals miss the timeout.
            let limit_percent = &mut self.consensus_config.twin_limit_percent;
            *limit_percent = (*limit_percent).max(3);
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
        self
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
