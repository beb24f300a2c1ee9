//! Restricts authors whose ordered events are repeated or stale (B5, journal/flooding.md).
//!
//! The scores follow from the log, so servers that execute the same commits restrict the same
//! authors. An author that restarts or skips commits learns its restriction from its peers. Peers
//! can cause waste in an honest author's batches by forwarding it. The author therefore stops
//! relaying far below the limit, and the penalty is a smaller budget. Only an author that keeps
//! exceeding that budget is banned.

use super::batch_store::Proposal;
use super::budget::compute_window_allowance;
use crate::consensus::committer::OrderedCommit;
use crate::consensus::common::Environment;
use crate::protocol::ConsensusMessage;
use rampart_types::{CommitIndex, Committee, MAX_EVENT_BYTES, Round, ServerIndex};
use std::collections::VecDeque;

/// The author budget divided by this is the decay of its waste in each round, and the budget
/// of a restricted author.
const RESTRICTION_DIVISOR: usize = 4;
/// The waste, in author budgets and beyond two events of the maximum size, that restricts an author.
const MAX_WASTE_ROUNDS: usize = 8;
/// An author stops relaying at the limit divided by this. The rest covers its batches in flight.
const RELAYING_DIVISOR: usize = 6;
/// The rounds without waste after which a restriction ends.
const RESTRICTION_ROUNDS: u64 = 128;
/// The number of ignored batches without `f + 1` acknowledgements at which their author is banned.
/// Each shows that `f + 1` honest servers restrict it, whose notices an honest author obeys.
const MAX_UNACKNOWLEDGED_COUNT: u32 = 16;
/// A notice overstates a restriction by this many rounds, so that not every extension needs one.
const NOTICE_MARGIN_ROUNDS: u64 = 64;
/// The rounds for which the acknowledgements of an ignored batch are watched. Its bytes are kept as
/// long.
const WATCHED_ROUNDS: u64 = crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;

#[derive(Clone, Copy, Default)]
struct Author {
    wasted_bytes: usize,
    updated_in: Round,
    restricted_until: Round,
    /// The round of the last notice to this author on its current link.
    notified_until: Round,
    /// The ignored batches of this restriction that did not gain `f + 1` acknowledgements.
    unacknowledged_count: u32,
}

/// The waste of each author.
pub struct WasteBudget {
    authors: Vec<Author>,
    /// The round and the batches' authors of each commit that the ledger has not executed.
    commits: VecDeque<(CommitIndex, Round, Vec<ServerIndex>)>,
    /// The round of the last executed commit.
    executed_round: Round,
    /// Whether a majority is restricted. The cause is then the clients, and nobody's batches are
    /// ignored.
    is_suspended: bool,
    ignored: Vec<Proposal>,
    /// The round of each peer's last notice to this server.
    notice_rounds: Vec<Round>,
}

impl WasteBudget {
    /// Starts without waste.
    pub fn new(committee: Committee) -> Self {
        Self {
            authors: vec![Author::default(); committee.get_size()],
            commits: VecDeque::new(),
            executed_round: Round(0),
            is_suspended: false,
            ignored: Vec::new(),
            notice_rounds: vec![Round(0); committee.get_size()],
        }
    }

    /// Remembers whose batches `commit` orders.
    pub fn observe_ordered(&mut self, commit: &OrderedCommit) {
        let authors = commit.batches.iter().map(|batch| batch.author).collect();
        self.commits.push_back((commit.index, commit.resume_state.round, authors));
    }

    /// Forgets the commits up to `executed_index`.
    pub fn observe_executed(&mut self, executed_index: CommitIndex) {
        while let Some((_, round, _)) =
            self.commits.pop_front_if(|(index, ..)| *index <= executed_index)
        {
            self.executed_round = round;
        }
    }

    /// Takes the wasted bytes of each batch of the commit at `commit_index`.
    pub fn observe_waste(
        &mut self,
        environment: &Environment,
        commit_index: CommitIndex,
        wasted_sizes: &[usize],
    ) {
        self.observe_executed(commit_index - 1);
        let is_match = |(index, ..): &mut (CommitIndex, _, _)| *index == commit_index;
        let Some((_, round, authors)) = self.commits.pop_front_if(is_match) else { return };
        let sizes = authors.into_iter().zip(wasted_sizes.iter().copied());
        self.add_waste(environment, round, sizes);
    }

    /// Charges authors for their wasted bytes in the commit of `round`.
    pub fn add_waste(
        &mut self,
        environment: &Environment,
        round: Round,
        sizes: impl Iterator<Item = (ServerIndex, usize)>,
    ) {
        self.executed_round = round;
        let max_bytes = compute_max_waste(environment);
        for (index, size) in sizes.filter(|(_, size)| *size > 0) {
            let wasted_bytes = self.get_wasted_bytes(environment, index) + size;
            let author = &mut self.authors[index.as_usize()];
            (author.wasted_bytes, author.updated_in) = (wasted_bytes.min(max_bytes), round);
            let is_restricted = author.restricted_until > round;
            if !is_restricted {
                author.unacknowledged_count = 0;
            }
            if is_restricted || wasted_bytes > max_bytes {
                author.restricted_until = author.restricted_until.max(round + RESTRICTION_ROUNDS);
            }
        }
        let restricted = self.authors.iter().filter(|author| author.restricted_until > round);
        self.is_suspended = restricted.count() >= environment.get_committee().get_majority();
    }

    /// Repeats the notice to `peer`, which may have restarted.
    pub fn handle_connection(&mut self, peer: ServerIndex) {
        self.authors[peer.as_usize()].notified_until = Round(0);
    }

    /// Tells each restricted peer until which round its larger batches are ignored.
    pub fn send_notices(&mut self, environment: &mut Environment) {
        for peer in environment.get_other_servers().iter() {
            let is_restricted = self.is_restricted(peer);
            let author = &mut self.authors[peer.as_usize()];
            if is_restricted && author.restricted_until > author.notified_until {
                author.notified_until = author.restricted_until + NOTICE_MARGIN_ROUNDS;
                let notice = ConsensusMessage::Restricted { until: author.notified_until };
                environment.effects.send(peer, notice);
            }
        }
    }

    /// Takes the notice of `sender`, and restricts this server until the highest round that `f + 1`
    /// peers name, which liars cannot inflate.
    pub fn receive_notice(&mut self, environment: &Environment, sender: ServerIndex, until: Round) {
        self.notice_rounds[sender.as_usize()] = until;
        let mut rounds = self.notice_rounds.clone();
        let rank = rounds.len() - environment.get_committee().get_weak_quorum();
        let own = &mut self.authors[environment.view.context.own_index.as_usize()];
        own.restricted_until = own.restricted_until.max(*rounds.select_nth_unstable(rank).1);
    }

    /// Returns whether this server may put forwarded events in its batches.
    pub fn allows_relaying(&self, environment: &Environment) -> bool {
        let own_index = environment.view.context.own_index;
        let max_bytes = compute_max_waste(environment) / RELAYING_DIVISOR;
        !self.is_restricted(own_index) && self.get_wasted_bytes(environment, own_index) <= max_bytes
    }

    /// Returns the mean size of the batches that this server may propose.
    pub fn get_own_budget(&self, environment: &Environment) -> usize {
        let own_index = environment.view.context.own_index;
        let is_near_limit =
            self.get_wasted_bytes(environment, own_index) > compute_max_waste(environment) * 2 / 3;
        match is_near_limit || self.is_restricted(own_index) {
            true => compute_restricted_budget(environment),
            false => environment.view.context.federation.get_author_bytes_per_round(),
        }
    }

    /// Returns the size of the largest batch of (`round`, `author`) that servers do not ignore.
    pub fn compute_allowance(
        &self,
        environment: &Environment,
        round: Round,
        author: ServerIndex,
    ) -> usize {
        let budget_bytes = match self.is_restricted(author) {
            true => compute_restricted_budget(environment),
            false => environment.view.context.federation.get_author_bytes_per_round(),
        };
        compute_window_allowance(environment, round, author, budget_bytes)
    }

    /// Returns whether the batch `header` of a restricted peer exceeds its budget, and then watches it.
    pub fn try_ignore(
        &mut self,
        environment: &Environment,
        (round, author, header): Proposal,
    ) -> bool {
        let is_ignored = self.is_restricted(author)
            && author != environment.view.context.own_index
            && header.size as usize > self.compute_allowance(environment, round, author);
        if is_ignored {
            self.ignored.push((round, author, header));
        }
        is_ignored
    }

    /// Removes the ignored batches that `f + 1` servers acknowledge, and that a commit will therefore
    /// order. That happens while an honest server has not executed the author's waste.
    pub fn take_acknowledged(&mut self, environment: &Environment) -> Vec<Proposal> {
        let weak_quorum = environment.get_committee().get_weak_quorum();
        let is_acknowledged = |(round, author, _): &mut Proposal| {
            environment.view.dag.count_acknowledgers(*round, *author) >= weak_quorum
        };
        self.ignored.extract_if(.., is_acknowledged).collect()
    }

    /// Stops watching old ignored batches, and bans the authors of too many. Their bytes would
    /// otherwise keep filling this server's downlink.
    pub fn expire_ignored(&mut self, environment: &mut Environment) {
        let base_round = environment.get_base_round();
        let is_old = |(round, ..): &mut Proposal| *round + WATCHED_ROUNDS <= base_round;
        for (_, index, _) in self.ignored.extract_if(.., is_old) {
            let count = &mut self.authors[index.as_usize()].unacknowledged_count;
            *count += 1;
            if *count >= MAX_UNACKNOWLEDGED_COUNT {
                environment.view.peers.ban(
                    index,
                    &"batches above the restricted budget",
                    environment.view.now,
                );
            }
        }
    }

    fn is_restricted(&self, author: ServerIndex) -> bool {
        !self.is_suspended && self.authors[author.as_usize()].restricted_until > self.executed_round
    }

    fn get_wasted_bytes(&self, environment: &Environment, author: ServerIndex) -> usize {
        let author = &self.authors[author.as_usize()];
        let round_count = (self.executed_round - author.updated_in.0).0 as usize;
        let decayed_bytes = round_count.saturating_mul(compute_restricted_budget(environment));
        author.wasted_bytes.saturating_sub(decayed_bytes)
    }
}

fn compute_restricted_budget(environment: &Environment) -> usize {
    environment.view.context.federation.get_author_bytes_per_round().div_ceil(RESTRICTION_DIVISOR)
}

fn compute_max_waste(environment: &Environment) -> usize {
    MAX_WASTE_ROUNDS * environment.view.context.federation.get_author_bytes_per_round()
        + 2 * MAX_EVENT_BYTES
}
