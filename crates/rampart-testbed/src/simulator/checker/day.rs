//! Checks that no clock and no hardware shortens a day (P3, D3).

use super::Violation;
use crate::simulator::{Hardware, Scenario};
use rampart_core::ledger::control::DayParameters;
use rampart_types::{Day, ServerIndex, ServerSet};
use std::time::Duration;

/// Absorbs the rounding of clock rates to nanoseconds.
const ROUNDING_TOLERANCE: Duration = Duration::from_micros(10);

/// The start of each day, in simulated time.
pub struct DayChecker {
    hardware: Vec<Hardware>,
    honest_servers: ServerSet,
    required_share_count: usize,
    /// The parameters of each day whose start an honest server has served.
    pub parameters: Vec<DayParameters>,
    /// The server, the day and its duration in each observation that awaits that day's parameters.
    /// The flag tells the end of a day from a share.
    observations: Vec<(ServerIndex, Day, Duration, bool)>,
    /// When the first honest server entered each day.
    pub start_times: Vec<Duration>,
}

impl DayChecker {
    /// Returns a checker for which `required_share_count` honest shares make a certificate.
    pub fn new(scenario: &Scenario, required_share_count: usize) -> Self {
        Self {
            hardware: scenario.hardware.clone(),
            honest_servers: scenario.get_honest_set(),
            required_share_count,
            parameters: vec![(&scenario.parameters).into()],
            observations: Vec::new(),
            start_times: vec![Duration::ZERO],
        }
    }

    /// Records that honest `server` has reached `day`.
    pub fn observe_day(
        &mut self,
        now: Duration,
        server: ServerIndex,
        day: Day,
    ) -> Result<(), Violation> {
        while self.start_times.len() <= day.0 as usize {
            let ended_day = Day(self.start_times.len() as u32 - 1);
            self.check_duration(now, server, ended_day, true)?;
            self.start_times.push(now);
        }
        Ok(())
    }

    /// Checks a day share that honest `server` has sent.
    pub fn observe_share(
        &mut self,
        now: Duration,
        server: ServerIndex,
        day: Day,
    ) -> Result<(), Violation> {
        self.check_duration(now, server, day, false)
    }

    fn check_duration(
        &mut self,
        now: Duration,
        server: ServerIndex,
        day: Day,
        is_day_end: bool,
    ) -> Result<(), Violation> {
        let actual =
            self.start_times.get(day.0 as usize).map_or(Duration::ZERO, |start| now - *start);
        self.observations.push((server, day, actual, is_day_end));
        for observation in std::mem::take(&mut self.observations) {
            let (server, day, actual, is_day_end) = observation;
            let Some(&parameters) = self.parameters.get(day.0 as usize) else {
                self.observations.push(observation);
                continue;
            };
            let expected = match is_day_end {
                true => self.compute_min_day_duration(parameters),
                false => self.compute_signing_delay(server, parameters),
            };
            if actual + ROUNDING_TOLERANCE < expected {
                return Err(Violation::ShortDay { server, day, actual, expected });
            }
        }
        Ok(())
    }

    /// Returns the time after which `server` may sign: its own clock and its own chain both count.
    fn compute_signing_delay(&self, server: ServerIndex, parameters: DayParameters) -> Duration {
        let hardware = &self.hardware[server.as_usize()];
        let chain_factor = parameters.iterations as f64 / self.parameters[0].iterations as f64;
        (Duration::from_millis(parameters.min_duration_ms).div_f64(hardware.clock_rate))
            .max(hardware.chain_duration.mul_f64(chain_factor))
    }

    /// Returns the time after which enough honest servers for a certificate may have signed.
    fn compute_min_day_duration(&self, parameters: DayParameters) -> Duration {
        let mut delays: Vec<_> = self
            .honest_servers
            .iter()
            .map(|it| self.compute_signing_delay(it, parameters))
            .collect();
        delays.sort();
        delays[self.required_share_count - 1]
    }
}
