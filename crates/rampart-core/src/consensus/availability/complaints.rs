//! Finds the authors whose batches their peers must fetch from others (B6,
//! journal/partial-batches.md).
//!
//! A complaint proves nothing: `f` liars that withhold from `f` honest servers look like `f` liars
//! that accuse `f` honest authors. So complaints only size a limit that honest authors can obey.

use super::batch_store::Proposal;
use crate::consensus::common::Environment;
use crate::protocol::ConsensusMessage;
use rampart_types::{BatchHeader, Committee, Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The rounds in which the author's own copy of an overdue batch withdraws the complaint.
const GRACE_ROUNDS: u64 = 8;
/// The rounds by which each batch that its author never sent extends the complaint.
const ROUNDS_PER_WITHHELD_BATCH: u64 = 32;
const MAX_COMPLAINT_ROUNDS: u64 = 2048;
/// The rounds after which an unchanged complaint or limit is sent again.
pub const REFRESH_ROUNDS: u64 = 16;
/// The rounds after which a peer's complaint or limit expires unless it is sent again.
pub const EXPIRY_ROUNDS: u64 = 40;
/// The smallest factor by which the reply budget of a complaining peer grows. It is that of `f`
/// complaints, so more of them give liars nothing more.
const MIN_REPLY_FACTOR: f64 = 1.5;
/// The largest factor by which the reply budget of a complaining peer grows.
const MAX_REPLY_FACTOR: f64 = 3.0;
/// The part of the author budget that a reply budget carries in a round, on the link for which
/// `round_payload_bytes` is sized. No complaint lowers the estimate further.
const NOMINAL_REPLY_SHARE: f64 = 0.3125;

struct Complaint {
    authors: ServerSet,
    author_count: usize,
    reply_bytes_per_second: u32,
    received_in: Round,
}

/// This server's complaint, and the latest one of each peer.
pub struct Complaints {
    /// The batches that this server had to request, by author, with the round of the request.
    overdue: BTreeMap<(ServerIndex, BatchHeader), Round>,
    /// The authors that never sent such a batch, with the round in which the complaint ends.
    withholders: BTreeMap<ServerIndex, Round>,
    complaints: BTreeMap<ServerIndex, Complaint>,
    /// This server's last broadcast complaint, and its round.
    last_sent: (ServerSet, Round),
    /// The rate at which this server replies to each peer, and takes each peer to reply.
    reply_bytes_per_second: f64,
    /// For each author, the number of complaints that name it.
    counts: Vec<usize>,
    updated_in: Round,
    /// The last round whose batches a stall may have lost, as a partition does. They cause no complaint.
    excused_until: Round,
}

impl Complaints {
    /// Starts without complaints.
    pub fn new(committee: Committee, reply_bytes_per_second: f64) -> Self {
        Self {
            reply_bytes_per_second,
            last_sent: (ServerSet::EMPTY, Round(0)),
            overdue: BTreeMap::new(),
            withholders: BTreeMap::new(),
            complaints: BTreeMap::new(),
            counts: vec![0; committee.get_size()],
            updated_in: Round(0),
            excused_until: Round(0),
        }
    }

    /// Records that this server has to request a batch.
    pub fn observe_overdue(
        &mut self,
        environment: &Environment,
        (round, author, header): Proposal,
    ) {
        if round > self.excused_until {
            self.overdue.entry((author, header)).or_insert(environment.get_base_round());
        }
    }

    /// Records that `sender` has sent the batch `header`.
    pub fn observe_batch(&mut self, sender: ServerIndex, header: BatchHeader) {
        self.overdue.remove(&(sender, header));
    }

    /// Returns whether `author` has lately never sent a batch that this server needed.
    pub fn is_withholding(&self, author: ServerIndex) -> bool {
        self.withholders.contains_key(&author)
    }

    /// Returns the authors that this server's last complaint names.
    pub fn get_own_complaint(&self, environment: &Environment) -> ServerSet {
        let complaint = self.complaints.get(&environment.view.context.own_index);
        complaint.map_or(ServerSet::EMPTY, |complaint| complaint.authors)
    }

    /// Returns the number of servers that complain of `author`.
    pub fn get_count(&self, author: ServerIndex) -> usize {
        self.counts[author.as_usize()]
    }

    /// Returns the bytes of one author's batches that each holder can supply to each complaining
    /// server in a round, or `None` without complaints.
    ///
    /// It takes the lowest rate that a complaint states, because a single honest server with a
    /// faster link would otherwise acknowledge more than the others can fetch. It takes the longest
    /// complaint, so that liars cannot raise the result.
    pub fn estimate_holder_capacity(&self, environment: &Environment) -> Option<f64> {
        let round_seconds = environment.view.timing.get_active_round_duration().as_secs_f64();
        let lowest_rate = self.complaints.values().map(|it| it.reply_bytes_per_second).min()?;
        let budget_bytes = environment.view.context.federation.get_author_bytes_per_round();
        let reply_bytes = (f64::from(lowest_rate) * round_seconds)
            .max(budget_bytes as f64 * NOMINAL_REPLY_SHARE)
            .min(self.reply_bytes_per_second * round_seconds);
        let author_count = self.complaints.values().map(|it| it.author_count).max()?;
        Some(reply_bytes * self.compute_reply_factor() / author_count as f64)
    }

    /// Returns the factor by which the reply budget of `server` grows.
    pub fn get_reply_factor_of(&self, server: ServerIndex) -> f64 {
        if self.complaints.contains_key(&server) { self.compute_reply_factor() } else { 1.0 }
    }

    /// Returns the factor by which the reply budget of a complaining peer grows. Up to `f` of
    /// them together get at most the budgets of half of the servers.
    fn compute_reply_factor(&self) -> f64 {
        let factor = self.counts.len() as f64 / 2.0 / self.complaints.len().max(1) as f64;
        factor.clamp(MIN_REPLY_FACTOR, MAX_REPLY_FACTOR)
    }

    /// Replaces the complaint of `sender`. One that names more than `f` authors counts as empty.
    pub fn receive_complaint(
        &mut self,
        environment: &Environment,
        sender: ServerIndex,
        authors: ServerSet,
        reply_bytes_per_second: u32,
    ) {
        self.remove_complaint(sender);
        let authors = authors & environment.view.context.federation.members;
        if (1..=environment.get_committee().get_max_faulty()).contains(&authors.len()) {
            authors.iter().for_each(|author| self.counts[author.as_usize()] += 1);
            let author_count = authors.len();
            let received_in = environment.get_base_round();
            self.complaints.insert(
                sender,
                Complaint { authors, author_count, reply_bytes_per_second, received_in },
            );
        }
    }

    fn remove_complaint(&mut self, sender: ServerIndex) {
        if let Some(Complaint { authors, .. }) = self.complaints.remove(&sender) {
            authors.iter().for_each(|author| self.counts[author.as_usize()] -= 1);
        }
    }

    /// Once a round, expires the peers' complaints and updates this server's.
    pub fn update_complaints(&mut self, environment: &Environment) {
        let round = environment.get_base_round();
        if environment.view.timing.is_stalled(environment.view.now) {
            self.excused_until = round + 2;
            self.overdue.clear();
        }
        if std::mem::replace(&mut self.updated_in, round) == round {
            return;
        }
        let expired =
            self.complaints.iter().filter(|(_, it)| it.received_in + EXPIRY_ROUNDS <= round);
        let expired: ServerSet = expired.map(|(sender, _)| *sender).collect();
        expired.iter().for_each(|sender| self.remove_complaint(sender));
        self.update_own_complaint(environment);
    }

    /// Adds this server's complaint to the write of its new vertex, if it has changed or is old.
    /// A message of its own would double the number of writes while an overload delays batches.
    pub fn broadcast_complaint(&mut self, environment: &mut Environment) {
        let (authors, round) =
            (self.update_own_complaint(environment), environment.get_base_round());
        let (sent_authors, sent_in) = self.last_sent;
        if authors != sent_authors || !authors.is_empty() && sent_in + REFRESH_ROUNDS <= round {
            self.last_sent = (authors, round);
            environment.effects.broadcast_after_write(ConsensusMessage::Complaint {
                authors: Box::new(authors),
                reply_bytes_per_second: self.reply_bytes_per_second as u32,
            });
        }
    }

    fn update_own_complaint(&mut self, environment: &Environment) -> ServerSet {
        let max_count = environment.get_committee().get_max_faulty();
        let authors = self.select_authors(environment.get_base_round(), max_count);
        let own_index = environment.view.context.own_index;
        self.receive_complaint(environment, own_index, authors, self.reply_bytes_per_second as u32);
        authors
    }

    /// Returns up to `max_count` authors, those that have withheld the most batches first.
    fn select_authors(&mut self, round: Round, max_count: usize) -> ServerSet {
        self.withholders.retain(|_, until| *until > round);
        for ((author, _), _) in
            self.overdue.extract_if(.., |_, requested_in| *requested_in + GRACE_ROUNDS <= round)
        {
            let until = self.withholders.entry(author).or_insert(round);
            *until = (*until + ROUNDS_PER_WITHHELD_BATCH).min(round + MAX_COMPLAINT_ROUNDS);
        }
        let mut ends = self.withholders.clone();
        for (author, _) in self.overdue.keys() {
            let until = ends.entry(*author).or_insert(round);
            *until = *until + 1;
        }
        let mut authors: Vec<_> = ends.into_iter().collect();
        authors.sort_by_key(|(_, until)| std::cmp::Reverse(*until));
        authors.into_iter().take(max_count).map(|(author, _)| author).collect()
    }
}
