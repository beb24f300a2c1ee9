//! What one liar does, and the choices that all accomplices derive from a shared seed.

use super::{Behaviour, signer::LyingSigner};
use rampart_core::Context;
use rampart_types::crypto::Signer;
use rampart_types::{Digest, Round, ServerIndex, ServerSet, Vertex};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The rounds for which one liar equivocates under [`Behaviour::EquivocateInTurn`].
const TURN_ROUND_COUNT: u64 = 8;
/// The limit on the round from which liars sign twins, if the seed selects it.
const MAX_FIRST_TWIN_ROUND: u64 = 24;
/// The versions of each round under [`Behaviour::ForkBomb`].
const FORK_COUNT: usize = 8;
/// The authors for which one server relays under [`Behaviour::RelayVertices`], within its uplink.
const RELAYED_AUTHOR_COUNT: usize = 4;
/// Three quarters of the honest servers are half of all servers, the most whose reports have no effect.
const MAX_CUT_OFF_EIGHTHS: usize = 6;
/// The period of [`Behaviour::Intermittent`] and [`Behaviour::Staggered`], in rounds.
const PERIOD_ROUND_COUNT: u64 = 48;
/// The rounds of each period in which they withhold vertices.
const ACTIVE_ROUND_COUNT: u64 = 4;

/// One liar's behaviours and its knowledge of the others.
#[derive(Clone)]
pub struct LiarPlan {
    behaviours: Vec<Behaviour>,
    /// All liars, this one included.
    pub(super) liars: ServerSet,
    pub(super) honest: ServerSet,
    /// The server's own keys, which sign truthfully.
    pub(super) context: Context,
    /// The number of liars with a lower index.
    rank: usize,
    seed: u64,
    pub(super) onset_round: Option<Round>,
    /// The round of the next vertex. The clones in both machines and in the signer share it.
    next_round: Arc<AtomicU64>,
}

impl LiarPlan {
    /// Returns the plan of the server in `context`. All `accomplices` must use the same `seed`.
    pub fn new(
        behaviours: &[Behaviour],
        accomplices: ServerSet,
        context: &Context,
        seed: u64,
    ) -> Self {
        let mut liars = accomplices;
        liars.insert(context.own_index);
        let rank = liars.iter().take_while(|liar| *liar < context.own_index).count();
        let mixed = Behaviour::list_mixed();
        let resolve = |behaviour: &Behaviour| match behaviour {
            Behaviour::Mix => mixed[rank % mixed.len()],
            _ => *behaviour,
        };
        Self {
            behaviours: behaviours.iter().map(resolve).collect(),
            liars,
            honest: context.federation.members - liars,
            context: context.clone(),
            rank,
            seed,
            onset_round: None,
            next_round: Arc::default(),
        }
    }

    /// Sets the round before which no behaviour applies. With `None` the seed selects an early round
    /// for twins, partial batches have a fixed one, and the rest starts at once.
    pub fn with_onset_round(self, onset_round: Option<Round>) -> Self {
        Self { onset_round, ..self }
    }

    /// Returns the behaviours, with [`Behaviour::Mix`] resolved.
    pub fn get_behaviours(&self) -> &[Behaviour] {
        &self.behaviours
    }

    /// Returns the signer that the liar's machines must use in place of `signer`.
    pub fn wrap_signer(&self, signer: Arc<dyn Signer>) -> Arc<dyn Signer> {
        Arc::new(LyingSigner::new(signer, self.clone()))
    }

    /// Notes that the next vertex is of `round`.
    pub(super) fn set_next_round(&self, round: Round) {
        self.next_round.store(round.0, Ordering::Relaxed);
    }

    /// Returns whether the server has `behaviour`, and has reached the onset round.
    pub(super) fn has_behaviour(&self, behaviour: Behaviour) -> bool {
        self.behaviours.contains(&behaviour)
            && self.next_round.load(Ordering::Relaxed) >= self.onset_round.unwrap_or_default().0
    }

    /// Returns whether the server has `behaviour`, which withholds vertices, and uses it in `round`.
    pub(super) fn is_withholding(&self, behaviour: Behaviour, round: Round) -> bool {
        let is_staggered = self.has_behaviour(Behaviour::Staggered);
        let is_periodic = is_staggered || self.has_behaviour(Behaviour::Intermittent);
        let phase = if is_staggered { self.rank as u64 } else { 0 };
        let elapsed_count = round.0.checked_sub(self.onset_round.unwrap_or_default().0);
        let is_active = |count| (count + phase) % PERIOD_ROUND_COUNT < ACTIVE_ROUND_COUNT;
        self.has_behaviour(behaviour)
            && elapsed_count.is_some_and(|count: u64| !is_periodic || is_active(count))
    }

    /// Returns whether the liar has one of the flooding behaviours.
    pub(super) fn is_flooding(&self) -> bool {
        self.has_behaviour(Behaviour::Flood) || self.has_behaviour(Behaviour::FloodWithinRules)
    }

    /// Returns the other liars.
    pub(super) fn get_accomplices(&self) -> ServerSet {
        let mut accomplices = self.liars;
        accomplices.remove(self.context.own_index);
        accomplices
    }

    /// Returns all other servers.
    pub(super) fn get_peers(&self) -> ServerSet {
        self.honest | self.get_accomplices()
    }

    /// Returns the censored server, as a set that is empty without [`Behaviour::Censor`].
    pub(super) fn get_victims(&self) -> ServerSet {
        self.honest.iter().take(usize::from(self.has_behaviour(Behaviour::Censor))).collect()
    }

    /// Returns whether the server passes on the vertices of `author` under [`Behaviour::RelayVertices`].
    pub(super) fn is_relaying(&self, author: ServerIndex) -> bool {
        let (count, mut honest) = (self.liars.len(), self.honest.iter());
        self.has_behaviour(Behaviour::RelayVertices)
            && (honest.position(|it| it == author))
                .is_some_and(|it| it < count && (it + self.rank) % count < RELAYED_AUTHOR_COUNT)
    }

    /// Returns the servers to which the liar sends nothing during `round`.
    pub(super) fn get_cut_off_servers(&self, round: Round) -> ServerSet {
        let eighth_count = match self.is_withholding(Behaviour::WithholdFromSome, round) {
            true => self.get_cut_off_eighths(),
            false => 0,
        };
        let parts = (0..eighth_count).map(|part| self.split_honest(7 - part, 8));
        parts.fold(self.get_victims(), |servers, part| servers | part)
    }

    /// Returns the further servers to which the liar sends no consensus message during `round`.
    pub(super) fn draw_cut_off_servers(&self, round: Round) -> ServerSet {
        if !self.is_withholding(Behaviour::WithholdInTurn, round) {
            return ServerSet::EMPTY;
        }
        let turn = round.0 >> (self.seed / MAX_CUT_OFF_EIGHTHS as u64 % 4);
        let is_drawn = |server: &ServerIndex| {
            let input = (turn << 32) | ((self.rank as u64) << 16) | u64::from(server.0);
            self.derive_number(input) % 8 < self.get_cut_off_eighths()
        };
        self.honest.iter().filter(is_drawn).collect()
    }

    fn get_cut_off_eighths(&self) -> usize {
        1 + self.seed as usize % MAX_CUT_OFF_EIGHTHS
    }

    /// Returns the servers by which the liar gets itself banned, which depend on the seed.
    pub(super) fn get_provoked_servers(&self, round: Round) -> ServerSet {
        match self.seed as usize / MAX_CUT_OFF_EIGHTHS % 2 {
            1 => self.get_cut_off_servers(round) - self.get_victims(),
            _ => ServerSet::EMPTY,
        }
    }

    /// Returns the number of versions that this liar signs in `round`.
    pub(super) fn get_version_count(&self, round: Round) -> usize {
        let has_turn = (round.0 / TURN_ROUND_COUNT) as usize % self.liars.len() == self.rank;
        // Twins matter most once commits have started, and before the liar is excluded.
        let draw_round = || Round(self.derive_number(0) as u64 % MAX_FIRST_TWIN_ROUND);
        if round < self.onset_round.unwrap_or_else(draw_round) {
            1
        } else if self.has_behaviour(Behaviour::ForkBomb) {
            FORK_COUNT
        } else if self.has_behaviour(Behaviour::EquivocatePerServer) {
            self.honest.len().max(1)
        } else if self.has_behaviour(Behaviour::Equivocate)
            || self.has_behaviour(Behaviour::EquivocateRandomly)
            || self.has_behaviour(Behaviour::EquivocateInTurn) && has_turn
            || self.has_behaviour(Behaviour::TwinEachRound)
                && self.find_liar_of_round(round) == Some(self.context.own_index)
        {
            2
        } else {
            1
        }
    }

    /// Returns the liar that deviates in `round` under [`Behaviour::TwinEachRound`].
    fn find_liar_of_round(&self, round: Round) -> Option<ServerIndex> {
        self.liars.iter().nth(round.0 as usize % self.liars.len())
    }

    /// Returns whether [`Behaviour::HideEachRound`] applies to `vertex`. Its turns are half a cycle
    /// after those of the twins, so that both behaviours together use two authors in each round.
    pub(super) fn is_hidden(&self, vertex: &Vertex) -> bool {
        let author = self.find_liar_of_round(vertex.round + self.liars.len() as u64 / 2);
        self.is_withholding(Behaviour::HideEachRound, vertex.round) && author == Some(vertex.author)
    }

    /// Returns a pseudo-random number that all accomplices compute from `input`.
    pub(super) fn derive_number(&self, input: u64) -> usize {
        let digest = Digest::compute_sha256(&[&self.seed.to_le_bytes(), &input.to_le_bytes()]);
        u32::from_le_bytes([digest.0[0], digest.0[1], digest.0[2], digest.0[3]]) as usize
    }

    /// Returns 1 to `f + 1` honest servers, the same for all accomplices.
    pub(super) fn choose_audience(&self, round: Round) -> ServerSet {
        if self.has_behaviour(Behaviour::RevealToOne) {
            let index = self.seed as usize % self.honest.len().max(1);
            return self.honest.iter().skip(index).take(1).collect();
        }
        let number = self.derive_number(round.0);
        let count = 1 + (number >> 16) % self.context.federation.committee.get_weak_quorum();
        let rotated = self.honest.iter().chain(self.honest.iter());
        rotated.skip(number % self.honest.len().max(1)).take(count).collect()
    }

    /// Returns part `index` of `count` disjoint parts of the honest servers.
    pub(super) fn split_honest(&self, index: usize, count: usize) -> ServerSet {
        self.honest.iter().skip(index).step_by(count).collect()
    }

    /// Returns the honest servers that get version `index` of `count` first.
    pub(super) fn choose_recipients(&self, index: usize, count: usize) -> ServerSet {
        if !self.has_behaviour(Behaviour::EquivocateRandomly) {
            return self.split_honest(index, count);
        }
        let liar = u64::from(self.context.own_index.0);
        let draw = |server: &ServerIndex| self.derive_number(liar << 32 | u64::from(server.0));
        self.honest.iter().filter(|server| draw(server) % count == index).collect()
    }

    pub(super) fn is_honest(&self, server: ServerIndex) -> bool {
        self.honest.contains(server)
    }
}
