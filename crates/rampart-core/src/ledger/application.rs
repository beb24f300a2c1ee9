//! The rules that give an ordered event its verdict (L3).

use super::StoreError;
use rampart_types::{AccountKey, Day, EventHeader, EventKind, Parameters, Verdict};

/// Returns the day of an account's accepted registration before the event that is being decided.
pub type RegistrationLookup<'a> = &'a dyn Fn(&AccountKey) -> Result<Option<i64>, StoreError>;

/// Decides verdicts. All servers of a federation must run the same application.
pub trait Application: Send + Sync {
    /// Returns the verdict of an event that takes a position on `day`. The result must depend on
    /// the arguments alone. An accepted `registration` records `day` for its account.
    /// It is never called for a control event.
    ///
    /// Only registrations are checked for small-order keys, for which anyone can sign. So
    /// `header.account` authenticates the author only if that account is registered.
    fn decide_verdict(
        &self,
        header: &EventHeader,
        day: Day,
        get_registration_day: RegistrationLookup<'_>,
    ) -> Result<Verdict, StoreError>;

    /// Takes the parameters of a configuration other than 0, before the first of its verdicts.
    fn set_parameters(&mut self, _parameters: &Parameters) {}
}

/// The default application: privileges unlock with an account's age.
#[derive(Clone, Copy, Debug)]
pub struct AccountRules {
    post_min_age: u32,
    moderation_min_age: u32,
}

impl AccountRules {
    /// Returns the rules with the age thresholds of `parameters`.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            post_min_age: parameters.post_min_age,
            moderation_min_age: parameters.moderation_min_age,
        }
    }
}

impl Application for AccountRules {
    fn set_parameters(&mut self, parameters: &Parameters) {
        *self = Self::new(parameters);
    }

    fn decide_verdict(
        &self,
        header: &EventHeader,
        day: Day,
        get_registration_day: RegistrationLookup<'_>,
    ) -> Result<Verdict, StoreError> {
        let age = get_registration_day(&header.account)?
            .map(|registration_day| i64::from(day.0) - registration_day);
        let min_age = match header.kind {
            EventKind::Registration if age.is_some() => return Ok(Verdict::AlreadyRegistered),
            EventKind::Registration => return Ok(Verdict::Accepted),
            EventKind::Vote => 0,
            EventKind::Post => self.post_min_age,
            EventKind::Moderation => self.moderation_min_age,
            EventKind::Control => unreachable!("the executor decides control events"),
        };
        Ok(match age {
            None => Verdict::UnknownAccount,
            Some(age) if age < i64::from(min_age) => Verdict::AccountTooYoung,
            Some(_) => Verdict::Accepted,
        })
    }
}
