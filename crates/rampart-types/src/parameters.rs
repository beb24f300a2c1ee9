//! The protocol parameters: as files list them, and as this release interprets them.

use crate::{
    AccountKey, ErasurePolicy, EventKind, MAX_BODY_BYTES, MAX_JSON_INTEGER, MAX_POLICY_KEY_COUNT,
    MAX_SERVER_COUNT, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, ops::RangeInclusive, str::FromStr};

/// The largest supported `gc_depth`.
pub const MAX_GC_DEPTH: u64 = 1000;
/// The largest supported `round_payload_bytes`.
pub const MAX_ROUND_PAYLOAD_BYTES: u64 = 1 << 24;
/// The parameters of a genesis or plan of version 1.
const VERSION_1_NAMES: [&str; 9] = [
    "wave_length",
    "leader_slot_count",
    "gc_depth",
    "round_payload_bytes",
    "replay_window",
    "day_iterations",
    "day_min_duration_ms",
    "post_min_age",
    "moderation_min_age",
];

/// The value of a parameter. Its JSON type selects the variant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected an unsigned integer, a boolean or a list of keys")]
pub enum ParameterValue {
    Integer(u64),
    Boolean(bool),
    Keys(Vec<AccountKey>),
}

/// Parameters by name. Digests cover this form, so a verifier needs to know no name, and a new
/// parameter changes no existing digest.
pub type ParameterMap = BTreeMap<String, ParameterValue>;

/// The reason that parameters are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("parameter {name} is {value}; expected {} to {}", range.start(), range.end())]
    Range { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("parameter stripe_entry_count is {0}; expected a power of two")]
    StripeEntryCount(u64),
    #[error("parameter erasure_policy.keys has the key {0} twice, or that is no valid account key")]
    PolicyKey(AccountKey),
    #[error("parameters are invalid: {0}")]
    Field(String),
    #[error("parameter {0:?} does not exist in version 1")]
    NotInVersion1(String),
}

/// The protocol parameters on which all servers agree.
///
/// A field that version 1 lacks has a `serde` default: the value in every federation whose genesis
/// does not name it. That value must never change. [`Default`] gives the values of new federations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Rounds from a leader slot to its certifying round, both included. 4 selects short waves,
    /// which commit three rounds earlier than those of 6; see `journal/short-waves.md`.
    pub wave_length: u64,
    /// The leaders of a commit with short waves, and otherwise the leader slots of a round.
    pub leader_slot_count: u64,
    /// Rounds that a commit looks back from the previous commit.
    pub gc_depth: u64,
    /// Mean batch bytes in a round, divided equally among all authors.
    pub round_payload_bytes: u64,
    /// The largest distance from an event's position to its expiry position.
    pub replay_window: u64,
    /// Sequential SHA-256 steps in a day proof.
    pub day_iterations: u64,
    /// The time that a server counts on its monotonic clock before it signs a day's end.
    pub day_min_duration_ms: u64,
    /// The account age in days from which posts are accepted.
    pub post_min_age: u32,
    /// The account age in days from which moderation is accepted.
    pub moderation_min_age: u32,
    /// A segment ends with the first stripe at which its binary entries reach this size.
    #[serde(default = "get_constant::<{ 256 << 20 }>")]
    pub segment_bytes: u64,
    /// The positions in a stripe, which is one Merkle subtree.
    #[serde(default = "get_constant::<4096>")]
    pub stripe_entry_count: u64,
    /// No change may leave fewer members. `None` selects nine tenths of the founders, rounded up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_member_count: Option<u64>,
    /// Whether a rejected event is a stub from its execution on (E1). No change can unset it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_rejected_bodies: bool,
    /// A longer body of that kind gets the verdict `body_too_large`. `None` admits 16 KiB.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        rename = "max_body_bytes.registration"
    )]
    pub max_registration_body_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "max_body_bytes.vote")]
    pub max_vote_body_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "max_body_bytes.post")]
    pub max_post_body_bytes: Option<u64>,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        rename = "max_body_bytes.moderation"
    )]
    pub max_moderation_body_bytes: Option<u64>,
    /// The accepted registrations of one day after which the next needs one more bit of work (N4).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registration_step: Option<u64>,
    /// The keys that may order erasures (E3). [`ErasurePolicy`] describes these four parameters.
    #[serde(default, skip_serializing_if = "Vec::is_empty", rename = "erasure_policy.keys")]
    pub erasure_keys: Vec<AccountKey>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "erasure_policy.threshold")]
    pub erasure_threshold: Option<u64>,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        rename = "erasure_policy.grace_days"
    )]
    pub erasure_grace_days: Option<u64>,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        rename = "erasure_policy.daily_target_limit"
    )]
    pub erasure_daily_target_limit: Option<u64>,
}

fn get_constant<const VALUE: u64>() -> u64 {
    VALUE
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            wave_length: 4,
            leader_slot_count: 1,
            gc_depth: 40,
            round_payload_bytes: 6_400_000,
            replay_window: 3_600_000,
            day_iterations: 400_000_000_000,
            day_min_duration_ms: 86_400_000,
            post_min_age: 3,
            moderation_min_age: 90,
            segment_bytes: 256 << 20,
            stripe_entry_count: 4096,
            min_member_count: None,
            drop_rejected_bodies: true,
            max_registration_body_bytes: Some(256),
            max_vote_body_bytes: Some(256),
            max_post_body_bytes: Some(16 << 10),
            max_moderation_body_bytes: Some(4 << 10),
            registration_step: Some(65_536),
            erasure_keys: Vec::new(),
            erasure_threshold: None,
            erasure_grace_days: None,
            erasure_daily_target_limit: None,
        }
    }
}

impl Parameters {
    /// Interprets and validates `map`.
    pub fn from_map(map: &ParameterMap) -> Result<Self, ParameterError> {
        let parameters: Self = serde_path_to_error::deserialize(serde_json::json!(map))
            .map_err(|error| ParameterError::Field(error.to_string()))?;
        parameters.validate()?;
        Ok(parameters)
    }

    /// Returns every parameter that is set.
    pub fn to_map(&self) -> ParameterMap {
        serde_json::from_value(serde_json::json!(self)).expect("each field is a ParameterValue")
    }

    /// Returns only the parameters that a genesis of version 1 has.
    pub fn to_version_1_map(&self) -> ParameterMap {
        let mut map = self.to_map();
        map.retain(|name, _| VERSION_1_NAMES.contains(&name.as_str()));
        map
    }

    /// Returns these parameters without E1 and N4, which an upgraded federation lacks.
    #[must_use]
    pub fn without_content_rules(self) -> Self {
        Self {
            drop_rejected_bodies: false,
            max_registration_body_bytes: None,
            max_vote_body_bytes: None,
            max_post_body_bytes: None,
            max_moderation_body_bytes: None,
            registration_step: None,
            ..self
        }
    }

    /// Returns the size limit of an accepted body of `kind`.
    #[inline]
    pub fn get_max_body_bytes(&self, kind: EventKind) -> usize {
        let limit = match kind {
            EventKind::Registration => self.max_registration_body_bytes,
            EventKind::Vote => self.max_vote_body_bytes,
            EventKind::Post => self.max_post_body_bytes,
            EventKind::Moderation => self.max_moderation_body_bytes,
            EventKind::Control => None,
        };
        limit.map_or(MAX_BODY_BYTES, |limit| limit as usize)
    }

    /// Returns whether an acknowledgement in an edge of `depth` is an endorsement (B6).
    pub fn is_endorsement_depth(&self, depth: u16) -> bool {
        u64::from(depth) >= self.gc_depth * 3 / 4
    }

    /// Checks that every parameter is within its supported range.
    pub fn validate(&self) -> Result<(), ParameterError> {
        let limit_body =
            |name, limit: Option<u64>| (name, limit.unwrap_or(0), 0..=MAX_BODY_BYTES as u64);
        let key_count = self.erasure_keys.len() as u64;
        // An empty list of keys turns the policy off, whatever its threshold.
        let max_threshold = if key_count == 0 { MAX_POLICY_KEY_COUNT as u64 } else { key_count };
        let limits = [
            ("wave_length", self.wave_length, 4..=8),
            ("leader_slot_count", self.leader_slot_count, 1..=16),
            ("gc_depth", self.gc_depth, 12..=MAX_GC_DEPTH),
            ("round_payload_bytes", self.round_payload_bytes, 1 << 12..=MAX_ROUND_PAYLOAD_BYTES),
            ("replay_window", self.replay_window, 1..=100_000_000),
            ("day_iterations", self.day_iterations, 1..=MAX_JSON_INTEGER),
            ("day_min_duration_ms", self.day_min_duration_ms, 1..=365 * 86_400_000),
            // A segment and one more stripe of the largest entries stay below 2 GiB.
            ("segment_bytes", self.segment_bytes, 1 << 10..=1 << 30),
            ("stripe_entry_count", self.stripe_entry_count, 1..=1 << 14),
            limit_body("max_body_bytes.registration", self.max_registration_body_bytes),
            limit_body("max_body_bytes.vote", self.max_vote_body_bytes),
            limit_body("max_body_bytes.post", self.max_post_body_bytes),
            limit_body("max_body_bytes.moderation", self.max_moderation_body_bytes),
            ("registration_step", self.registration_step.unwrap_or(1), 1..=MAX_JSON_INTEGER),
            ("erasure_policy.keys' length", key_count, 0..=MAX_POLICY_KEY_COUNT as u64),
            ("erasure_policy.threshold", self.erasure_threshold.unwrap_or(1), 1..=max_threshold),
            // These two bound the open orders in the control state.
            ("erasure_policy.grace_days", self.erasure_grace_days.unwrap_or(0), 0..=90),
            (
                "erasure_policy.daily_target_limit",
                self.erasure_daily_target_limit.unwrap_or(1),
                1..=10_000,
            ),
        ];
        limits.into_iter().try_for_each(|(name, value, range)| check_range(name, value, range))?;
        if let Some(key) = ErasurePolicy::find_invalid_key(&self.erasure_keys) {
            return Err(ParameterError::PolicyKey(key));
        }
        if !self.stripe_entry_count.is_power_of_two() {
            return Err(ParameterError::StripeEntryCount(self.stripe_entry_count));
        }
        let range = 1..=MAX_SERVER_COUNT as u64;
        self.min_member_count.map_or(Ok(()), |count| check_range("min_member_count", count, range))
    }

    /// Checks that a federation of `member_count` members satisfies `min_member_count`, and that its
    /// `seal` records fill at most a quarter of a segment. They could otherwise fill segments endlessly.
    pub fn check_member_count(&self, member_count: usize) -> Result<(), ParameterError> {
        let min_bytes =
            member_count as u64 * crate::parameter_hazards::MIN_SEGMENT_BYTES_PER_MEMBER;
        check_range("segment_bytes", self.segment_bytes, min_bytes..=1 << 30)?;
        let range = 1..=member_count as u64;
        self.min_member_count.map_or(Ok(()), |count| check_range("min_member_count", count, range))
    }
}

fn check_range(
    name: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), ParameterError> {
    if range.contains(&value) { Ok(()) } else { Err(ParameterError::Range { name, value, range }) }
}

/// Validates the parameters of a genesis or plan of `version` with `member_count` members, and
/// returns the bytes that its ID covers.
pub(crate) fn encode_founding_parameters(
    version: u32,
    map: &ParameterMap,
    member_count: usize,
) -> Result<Vec<u8>, ParameterError> {
    let parameters = Parameters::from_map(map)?;
    parameters.check_member_count(member_count)?;
    if version > 1 {
        return Ok(encode(map));
    }
    if let Some(name) = map.keys().find(|name| !VERSION_1_NAMES.contains(&name.as_str())) {
        return Err(ParameterError::NotInVersion1(name.clone()));
    }
    Ok(encode(&(
        [parameters.wave_length, parameters.leader_slot_count, parameters.gc_depth],
        [parameters.round_payload_bytes, parameters.replay_window],
        [parameters.day_iterations, parameters.day_min_duration_ms],
        [parameters.post_min_age, parameters.moderation_min_age],
    )))
}

/// Writes the JSON form.
impl fmt::Display for ParameterValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        serde_json::json!(self).fmt(formatter)
    }
}

/// Parses the JSON form.
impl FromStr for ParameterValue {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(text)
            .map_err(|_| "expected an unsigned integer, true, false or a JSON list of keys")
    }
}
