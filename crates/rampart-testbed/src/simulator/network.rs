//! Decides whether and when each message arrives.

use super::Scenario;
use super::machines::MachineLayout;
use super::wide_area::WideAreaLinks;
use rampart_core::link::OutgoingMessage;
use rampart_core::protocol::Message;
use rampart_types::{ServerIndex, ServerSet};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, rc::Rc, time::Duration};

/// How long messages take when no [`LinkRule`] applies.
#[derive(Clone, Debug)]
pub enum NetworkModel {
    /// Each link has a constant delay of up to `max_link_delay`, and each transmission an
    /// exponential extra delay, which reorders messages.
    Random { max_link_delay: Duration, mean_jitter: Duration },
    /// Five sites, limited uplinks and downlinks, and TCP retransmission.
    WideArea {
        /// The bytes a second of each server's uplink, and of its downlink.
        link_rates: Vec<u64>,
        packet_loss_probability: f64,
        slow_downlink: Option<SlowDownlink>,
        machines: MachineLayout,
    },
}

/// A period in which one server's downlink has only `rate_factor` times its rate.
#[derive(Clone, Debug)]
pub struct SlowDownlink {
    pub server: ServerIndex,
    pub period: Range<Duration>,
    pub rate_factor: f64,
    /// The queueing delay above which that downlink drops writes, also after `period`.
    pub max_delay: Duration,
}

/// What a [`LinkRule`] does to a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkEffect {
    /// Drops it with this probability, and tells neither server.
    Drop(f64),
    /// Closes the connection in both directions, and tells both servers.
    Disconnect,
    /// Holds it until the rule is removed, as TCP does.
    Hold,
    /// Adds a constant delay.
    Delay(Duration),
    /// Adds a uniformly random delay up to this limit.
    Reorder(Duration),
    /// Delivers it a second time, after a uniformly random delay up to this limit.
    Duplicate(Duration),
}

/// A fault of the links from `senders` to `recipients`.
#[derive(Clone)]
pub struct LinkRule {
    pub senders: ServerSet,
    pub recipients: ServerSet,
    pub effect: LinkEffect,
    /// Selects the affected messages.
    pub selector: Rc<dyn Fn(&Message) -> bool>,
}

impl LinkRule {
    /// Returns a rule for all messages.
    pub fn new(senders: ServerSet, recipients: ServerSet, effect: LinkEffect) -> Self {
        Self { senders, recipients, effect, selector: Rc::new(|_| true) }
    }

    /// Limits the rule to the messages that `selector` accepts.
    pub fn with_selector(self, selector: impl Fn(&Message) -> bool + 'static) -> Self {
        Self { selector: Rc::new(selector), ..self }
    }

    fn covers_link(&self, sender: ServerIndex, recipient: ServerIndex) -> bool {
        self.senders.contains(sender) && self.recipients.contains(recipient)
    }
}

/// Identifies an active [`LinkRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(u64);

/// One write, on its way to its recipient.
#[derive(Clone)]
pub struct Transmission {
    pub sender: ServerIndex,
    pub recipient: ServerIndex,
    /// The messages that the write completes.
    pub messages: Vec<SharedMessage>,
    pub byte_count: usize,
    /// Whether the adversarial scheduler has postponed it already.
    pub is_postponed: bool,
    /// Whether it has waited in the queue of the recipient's downlink already.
    pub has_passed_downlink: bool,
    /// Whether the recipient's limit on reads has admitted it.
    pub is_read: bool,
}

/// A decoded message that all recipients share, with its class and its encoded size.
pub type SharedMessage = OutgoingMessage<Rc<Message>>;

struct ActiveRule {
    id: RuleId,
    rule: LinkRule,
    held: Vec<Transmission>,
}

enum Links {
    Random { delays: Vec<Duration>, mean_jitter: Duration },
    WideArea(Box<WideAreaLinks>),
}

/// The links between all servers, and their active faults.
pub struct Network {
    server_count: usize,
    links: Links,
    rules: Vec<ActiveRule>,
    next_rule_id: u64,
    random: ChaCha8Rng,
}

/// Returns an exponentially distributed duration.
pub fn draw_exponential(random: &mut ChaCha8Rng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - random.random::<f64>()).ln())
}

/// Returns a uniformly distributed duration below `limit`.
pub fn draw_uniform(random: &mut ChaCha8Rng, limit: Duration) -> Duration {
    Duration::from_nanos(random.random_range(0..=limit.as_nanos() as u64))
}

impl Network {
    /// Returns a network without faults.
    pub fn new(scenario: &Scenario, mut random: ChaCha8Rng) -> Self {
        let server_count = scenario.committee.get_size();
        let links = match scenario.network {
            NetworkModel::Random { max_link_delay, mean_jitter } => {
                let get_distance = |index: usize| {
                    scenario.distances.get(&ServerIndex(index as u16)).copied().unwrap_or_default()
                };
                let draw_delay = |link| {
                    draw_uniform(&mut random, max_link_delay)
                        + get_distance(link / server_count).max(get_distance(link % server_count))
                };
                Links::Random {
                    delays: (0..server_count * server_count).map(draw_delay).collect(),
                    mean_jitter,
                }
            }
            NetworkModel::WideArea {
                ref link_rates,
                packet_loss_probability,
                ref slow_downlink,
                ref machines,
            } => Links::WideArea(Box::new(WideAreaLinks::new(
                link_rates.clone(),
                packet_loss_probability,
                slow_downlink.clone(),
                machines.clone(),
            ))),
        };
        Self { server_count, links, rules: Vec::new(), next_rule_id: 0, random }
    }

    /// Activates `rule`.
    pub fn add_rule(&mut self, rule: LinkRule) -> RuleId {
        self.next_rule_id += 1;
        let id = RuleId(self.next_rule_id);
        self.rules.push(ActiveRule { id, rule, held: Vec::new() });
        id
    }

    /// Deactivates a rule, and returns it with the transmissions that it held.
    pub fn remove_rule(&mut self, id: RuleId) -> Option<(LinkRule, Vec<Transmission>)> {
        let index = self.rules.iter().position(|active| active.id == id)?;
        let active = self.rules.remove(index);
        Some((active.rule, active.held))
    }

    /// Returns the IDs of the active rules.
    pub fn list_rules(&self) -> Vec<RuleId> {
        self.rules.iter().map(|active| active.id).collect()
    }

    /// Returns whether a rule keeps the connection between two servers closed.
    pub fn is_disconnected(&self, first: ServerIndex, second: ServerIndex) -> bool {
        self.rules.iter().any(|ActiveRule { rule, .. }| {
            rule.effect == LinkEffect::Disconnect
                && (rule.covers_link(first, second) || rule.covers_link(second, first))
        })
    }

    /// Returns whether a rule can treat the messages of one write differently on this link.
    pub fn has_rule(&self, sender: ServerIndex, recipient: ServerIndex) -> bool {
        self.rules.iter().any(|active| active.rule.covers_link(sender, recipient))
    }

    /// Returns the smallest round-trip time between two servers.
    pub fn get_round_trip(&self, first: ServerIndex, second: ServerIndex) -> Duration {
        let (first, second) = (first.as_usize(), second.as_usize());
        match &self.links {
            Links::Random { delays, .. } => {
                delays[first * self.server_count + second]
                    + delays[second * self.server_count + first]
            }
            Links::WideArea(links) => links.get_round_trip(first, second),
        }
    }

    /// Returns the time for which `transmission` still waits for its recipient's downlink.
    pub fn enter_downlink(&mut self, now: Duration, transmission: &mut Transmission) -> Duration {
        match &mut self.links {
            Links::WideArea(links) if !transmission.has_passed_downlink => {
                links.enter_downlink(now, transmission)
            }
            _ => Duration::ZERO,
        }
    }

    /// Calls `schedule` with each arrival of `transmission`. Rules judge its first message.
    pub fn transmit(
        &mut self,
        now: Duration,
        transmission: Transmission,
        mut schedule: impl FnMut(Duration, Transmission),
    ) {
        let Transmission { sender, recipient, .. } = transmission;
        let (mut extra_delay, mut duplicate_delay) = (Duration::ZERO, None);
        for ActiveRule { rule, held, .. } in &mut self.rules {
            if !rule.covers_link(sender, recipient)
                || !transmission
                    .messages
                    .first()
                    .is_some_and(|first| (rule.selector)(&first.payload))
            {
                continue;
            }
            match rule.effect {
                LinkEffect::Drop(probability) if !self.random.random_bool(probability) => {}
                LinkEffect::Drop(_) | LinkEffect::Disconnect => return,
                LinkEffect::Hold => return held.push(transmission),
                LinkEffect::Delay(delay) => extra_delay += delay,
                LinkEffect::Reorder(limit) => extra_delay += draw_uniform(&mut self.random, limit),
                LinkEffect::Duplicate(limit) => {
                    duplicate_delay = Some(draw_uniform(&mut self.random, limit));
                }
            }
        }
        let arrival = match &mut self.links {
            Links::Random { delays, mean_jitter } => {
                now + delays[sender.as_usize() * self.server_count + recipient.as_usize()]
                    + draw_exponential(&mut self.random, *mean_jitter)
            }
            Links::WideArea(links) => links.compute_arrival(now, &transmission, &mut self.random),
        } + extra_delay;
        if let Some(delay) = duplicate_delay {
            schedule(arrival + delay, transmission.clone());
        }
        schedule(arrival, transmission);
    }
}
