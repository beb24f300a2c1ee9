//! Compares new vertices with those of nearby peers, before this server references them (V8).
//!
//! If `f` authors give each honest server its own version and all reference theirs, each server
//! must fetch `2f * f` twins. Without a comparison, those references are the first evidence.

use crate::consensus::common::{Effects, View};
use crate::protocol::{ConsensusMessage, VersionCheck};
use rampart_types::{Round, ServerSet, Vertex};
use rand::Rng;
use std::collections::BTreeMap;

/// The number of checks that cover the vertices of one round.
const CHECKS_PER_ROUND: usize = 16;
/// The number of nearby peers that are drawn for a check. The nearest and one other get it.
const DRAW_COUNT: usize = 6;

/// The accepted slots that no check has covered.
#[derive(Default)]
pub struct UncheckedSlots {
    rounds: BTreeMap<Round, ServerSet>,
    slot_count: usize,
}

impl UncheckedSlots {
    /// Notes that the DAG has accepted `vertex`.
    pub fn insert(&mut self, vertex: &Vertex) {
        self.slot_count +=
            usize::from(self.rounds.entry(vertex.round).or_default().insert(vertex.author));
    }

    /// Sends the checks that are due. A small committee has few twins, and a server that is behind
    /// references nothing new, so neither sends any.
    pub fn send_checks(&mut self, view: &View, effects: &mut Effects) {
        let check_size = view.get_committee().get_size() / CHECKS_PER_ROUND;
        if self.slot_count < check_size {
            return;
        }
        let (rounds, excluded) = (std::mem::take(self).rounds, view.get_excluded());
        if check_size < 2 || view.authors.get_network_round() > view.get_base_round() + 1 {
            return;
        }
        let build_check = |(round, authors): (Round, ServerSet)| {
            let authors = Some(authors - excluded).filter(|it| !it.is_empty())?;
            let digests = view.dag.get_round(round)?.collect_digests(&authors, &[]);
            let check = VersionCheck::new(round, authors, &digests, effects.random.next_u64());
            Some(ConsensusMessage::VersionCheck(check.into()))
        };
        let checks = rounds.into_iter().filter_map(build_check).collect();
        let peers = view.dag.get_authors(view.get_base_round()) - excluded;
        let mut draw_peer = || view.peers.draw_nearby(peers, &mut effects.random);
        let mut drawn: Vec<_> = (0..DRAW_COUNT).filter_map(|_| draw_peer()).collect();
        // The first reply is the earliest, and the second comes even if the nearest peers are faulty.
        let nearest = drawn.iter().copied().min_by_key(|peer| view.peers.get_round_trip(*peer));
        let recipients = nearest.into_iter().chain(drawn.pop()).collect();
        effects.multicast(recipients, checks);
    }
}
