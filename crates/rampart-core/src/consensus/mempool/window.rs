//! Bounds the delay of a stage by bounding the own bytes in it (Little's law).

use super::recent_bytes::RecentBytes;
use crate::Timestamp;
use rampart_types::BatchHeader;
use std::{collections::VecDeque, time::Duration};

/// The own batches that have not completed a stage. They may total what completed it within the
/// last target delay, so the delay settles at that target whatever resource sets the throughput.
#[derive(Default)]
pub(super) struct Window {
    in_flight: VecDeque<(BatchHeader, Timestamp)>,
    in_flight_bytes: usize,
    /// The batches that entered up to this time are late only after twice `target_delay`.
    extended_until: Option<Timestamp>,
    completed: RecentBytes,
    target_delay: Duration,
    /// The smallest size under congestion, and the smallest while the capacity is unknown.
    min_bytes: usize,
    initial_bytes: usize,
    /// The delay of the last batch that has completed the stage.
    last_delay: Duration,
    /// Set when a batch exceeds `target_delay`, and cleared when one takes less than two thirds of it.
    is_congested: bool,
}

impl Window {
    /// Returns an empty window that always allows `min_bytes`.
    pub fn new(min_bytes: usize, target_delay: Duration) -> Self {
        Self { min_bytes, target_delay, ..Self::default() }
    }

    /// Marks the stage as congested on other evidence, and returns whether it was not before.
    pub fn set_congested(&mut self) -> bool {
        !std::mem::replace(&mut self.is_congested, true)
    }

    /// Returns the present delay of the stage.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.in_flight
            .front()
            .map_or(Duration::ZERO, |(_, sent_at)| now - *sent_at)
            .max(self.last_delay)
    }

    /// Returns the delay above which the stage is congested.
    pub fn get_target_delay(&self) -> Duration {
        self.target_delay
    }

    /// Returns the bytes that may enter. Under congestion a batch gets the throughput of
    /// `batch_period`, so that no bursts build up.
    pub fn get_free_bytes(&self, batch_period: Duration) -> usize {
        let free_bytes = self.get_size().saturating_sub(self.in_flight_bytes);
        let paced_bytes = self.get_bytes_per_second() * batch_period.as_secs_f64();
        if self.is_congested { free_bytes.min(paced_bytes.ceil() as usize) } else { free_bytes }
    }

    /// Returns the bytes in a congested stage beyond the size of the window.
    pub fn get_excess_bytes(&self) -> usize {
        if self.is_congested { self.in_flight_bytes.saturating_sub(self.get_size()) } else { 0 }
    }

    /// Returns the rate that the window sustains at its target delay.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.get_size() as f64 / self.target_delay.as_secs_f64()
    }

    /// Returns that rate if the stage is congested.
    pub fn get_capacity(&self) -> Option<f64> {
        self.is_congested.then(|| self.get_bytes_per_second())
    }

    /// Returns the size below which the window never shrinks.
    pub fn get_min_bytes(&self) -> usize {
        self.min_bytes
    }

    /// Returns the bytes that may be in the stage.
    pub fn get_size(&self) -> usize {
        let initial_bytes = if self.is_congested { 0 } else { self.initial_bytes };
        self.completed.get_byte_count().max(self.min_bytes).max(initial_bytes)
    }

    /// Moves the measured period to end at `now`.
    pub fn advance_to(&mut self, now: Timestamp, target_delay: Duration, initial_bytes: usize) {
        let cutoff = now.saturating_sub(target_delay);
        (self.target_delay, self.initial_bytes) = (target_delay, initial_bytes);
        self.completed.expire_samples(cutoff);
        let is_late = |(_, sent_at): &(_, Timestamp)| {
            let is_extended = Some(*sent_at) <= self.extended_until;
            now - *sent_at > if is_extended { target_delay * 2 } else { target_delay }
        };
        self.is_congested |= self.in_flight.iter().take_while(|it| it.1 < cutoff).any(is_late);
    }

    /// Counts the first proposal of a batch.
    pub fn add_batch(&mut self, header: BatchHeader, now: Timestamp) {
        self.in_flight.push_back((header, now));
        self.in_flight_bytes += header.size as usize;
    }

    /// Doubles the time after which a batch and all earlier ones are late, unless it is late already.
    pub fn extend_deadline(&mut self, header: BatchHeader, now: Timestamp) {
        if let Some((_, sent_at)) = self.in_flight.iter().rfind(|(sent, _)| *sent == header)
            && now - *sent_at < self.target_delay
        {
            self.extended_until = Some(*sent_at);
        }
    }

    /// Removes a batch that has completed the stage, and all earlier ones: those wait in no queue.
    /// A header can enter twice, and only one commit may order it.
    pub fn complete_batch(&mut self, header: BatchHeader, now: Timestamp) {
        let Some(index) = self.in_flight.iter().rposition(|(sent, _)| *sent == header) else {
            return;
        };
        self.last_delay = now - self.in_flight[index].1;
        self.is_congested &= self.last_delay >= self.target_delay * 2 / 3;
        for (completed, _) in self.in_flight.drain(..=index) {
            self.in_flight_bytes -= completed.size as usize;
            self.completed.add_bytes(completed.size as usize, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timely_extension_doubles_the_delay_that_shows_congestion() {
        let (header, delay) = (BatchHeader::compute(&[0; 200]), Duration::from_secs(3));
        let results = [(2, 5), (2, 7), (4, 5)].map(|(extension_seconds, seconds)| {
            let mut window = Window::new(30, delay);
            window.add_batch(header, Timestamp::ZERO);
            window.extend_deadline(header, Duration::from_secs(extension_seconds));
            window.advance_to(Duration::from_secs(seconds), delay, 0);
            window.get_capacity().is_some()
        });
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn one_completion_removes_every_entry_of_a_header() {
        let (header, delay) = (BatchHeader::compute(&[0; 200]), Duration::from_secs(1));
        let mut window = Window::new(100, delay);
        (0..2).for_each(|_| window.add_batch(header, Timestamp::ZERO));
        window.complete_batch(header, delay * 2);
        window.advance_to(delay * 10, delay, 0);
        assert_eq!(window.get_excess_bytes(), 0);
    }
}
