//! Applies a server's limit on received bytes in the wide-area model.
//!
//! A write above the limit waits before the downlink, as it would behind a closed TCP window.

use super::simulation::{Action, Task};
use super::{Simulation, network::Transmission};
use rampart_core::consensus::{ConsensusConfig, ConsensusInput};
use rampart_core::link::ReadLimiter;
use rampart_types::{Federation, ServerIndex, ServerSet};
use std::{collections::VecDeque, time::Duration};

const RETRY_DELAY: Duration = Duration::from_millis(10);

/// The limiter of one process, and the writes that it delays.
pub struct ReadLimits {
    pub limiter: ReadLimiter,
    flooding_peers: ServerSet,
    /// Each throttled sender with its writes and their send times. The longest wait is first.
    waiting: VecDeque<(ServerIndex, VecDeque<(Transmission, Duration)>)>,
}

impl ReadLimits {
    pub fn new(federation: &Federation, config: &ConsensusConfig) -> Self {
        let limiter = ReadLimiter::new(config.compute_read_rates(federation));
        Self { limiter, flooding_peers: ServerSet::EMPTY, waiting: VecDeque::new() }
    }

    fn try_read(&mut self, transmission: &mut Transmission, now: Duration) -> bool {
        transmission.is_read = self.limiter.allows_bytes(transmission.sender, now);
        if transmission.is_read {
            self.limiter.charge_read(transmission.sender, transmission.byte_count, now);
            for message in &transmission.messages {
                self.limiter.charge_message(
                    transmission.sender,
                    &message.payload,
                    message.byte_count,
                    now,
                );
            }
        }
        transmission.is_read
    }
}

impl Simulation {
    /// Tells the consensus of the running `server` if `sender`, whose write it has read, is flooding.
    pub(super) fn report_flood(&mut self, server: ServerIndex, sender: ServerIndex) {
        let now = self.get_time();
        let Some(limits) = &mut self.get_process(server).read_limits else { return };
        if limits.limiter.is_flooding(sender, limits.flooding_peers.contains(sender), now) {
            limits.flooding_peers.insert(sender);
            self.push_consensus_input(server, ConsensusInput::Flooding(sender));
        } else {
            limits.flooding_peers.remove(sender);
        }
    }

    /// Returns `transmission` if its running recipient reads it now, and queues it otherwise.
    pub(super) fn limit_read(
        &mut self,
        mut transmission: Transmission,
        sent_at: Duration,
    ) -> Option<Transmission> {
        let (now, sender, recipient) =
            (self.get_time(), transmission.sender, transmission.recipient);
        let limits = self.get_process(recipient).read_limits.as_mut();
        let Some(limits) = limits.filter(|_| !transmission.is_read) else {
            return Some(transmission);
        };
        if let Some((_, writes)) = limits.waiting.iter_mut().find(|it| it.0 == sender) {
            writes.push_back((transmission, sent_at));
        } else if limits.try_read(&mut transmission, now) {
            return Some(transmission);
        } else {
            limits.waiting.push_back((sender, [(transmission, sent_at)].into()));
            if limits.waiting.len() == 1 {
                self.schedule_task(recipient, now + RETRY_DELAY, Task::RetryReads);
            }
        }
        None
    }

    /// Delivers the waiting writes that the limits of `server` now allow.
    pub(super) fn retry_reads(&mut self, server: ServerIndex) {
        let now = self.get_time();
        while let Some(limits) = &mut self.get_process(server).read_limits
            && !limits.waiting.is_empty()
        {
            let index = limits.waiting.iter().position(|it| limits.limiter.allows_bytes(it.0, now));
            let Some((sender, mut writes)) = index.and_then(|it| limits.waiting.remove(it)) else {
                return self.schedule_task(server, now + RETRY_DELAY, Task::RetryReads);
            };
            let (mut transmission, sent_at) = writes.pop_front().expect("the sender has a write");
            limits.try_read(&mut transmission, now);
            limits.waiting.extend((!writes.is_empty()).then_some((sender, writes)));
            self.queue.push(now, Action::Deliver { transmission, sent_at });
        }
    }
}
