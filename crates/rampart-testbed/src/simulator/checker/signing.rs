//! Checks that no honest server sends two vertices of one round (V5, R2).
//!
//! Rounds restart in each configuration, so every round here includes its DAG's offset.

use super::Violation;
use rampart_types::{
    Committee, ConfigurationNumber, Digest, Epoch, Round, ServerIndex, ServerSet, Vertex,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Returns the value that makes the rounds of configuration `number` in `epoch` follow all earlier ones.
pub fn get_round_offset(epoch: Epoch, number: Option<ConfigurationNumber>) -> u64 {
    (epoch.0 << 48) + (u64::from(number.unwrap_or_default().0) << 32)
}

/// A rollback that the responders of a start might all be unable to show.
struct Rollback {
    /// The disk holds no vertex above this round.
    max_stored_round: Round,
    /// The highest round that the server had sent before the rollback.
    max_lost_round: Round,
}

/// The replies that the running process of a server has received to its recovery request.
#[derive(Clone, Default)]
struct Probe {
    nonce: Option<u64>,
    responders: ServerSet,
    /// The highest own round that an honest one of the first `q - 1` responders has shown.
    shown_round: Round,
}

/// The vertices that honest servers have sent.
pub struct SigningChecker {
    committee: Committee,
    digests: BTreeSet<(Round, Digest)>,
    signed_rounds: Vec<BTreeSet<Round>>,
    /// With the offsets of their DAGs.
    latest_vertices: Vec<Option<(Arc<Vertex>, u64)>>,
    /// Servers that have lost a disk and not proposed since.
    recovering_servers: ServerSet,
    /// Servers whose rollback might be invisible to all responders. They count toward `f` permanently.
    rollbacks: BTreeMap<ServerIndex, Rollback>,
    probes: Vec<Probe>,
    /// The servers in `rollbacks` that have equivocated, which peers treat as liars (V8).
    pub double_signers: ServerSet,
}

impl SigningChecker {
    /// Returns a checker that has seen no vertex.
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            digests: BTreeSet::new(),
            signed_rounds: vec![BTreeSet::new(); committee.get_size()],
            latest_vertices: vec![None; committee.get_size()],
            recovering_servers: ServerSet::EMPTY,
            rollbacks: BTreeMap::new(),
            probes: vec![Probe::default(); committee.get_size()],
            double_signers: ServerSet::EMPTY,
        }
    }

    /// Returns the honest servers that count toward `f`.
    pub fn get_faulty_servers(&self) -> ServerSet {
        self.recovering_servers | self.rollbacks.keys().copied().collect()
    }

    /// Returns the highest round that `server` has sent.
    pub fn get_sent_round(&self, server: ServerIndex) -> Round {
        self.latest_vertices[server.as_usize()]
            .as_ref()
            .map_or(Round(0), |(vertex, offset)| vertex.round + *offset)
    }

    /// Records a vertex that its honest author has sent.
    pub fn observe_vertex(
        &mut self,
        server: ServerIndex,
        vertex: &Arc<Vertex>,
        offset: u64,
    ) -> Result<(), Violation> {
        let (round, digest) = (vertex.round + offset, *vertex.get_digest());
        if !self.digests.insert((round, digest)) {
            return Ok(());
        }
        if !self.signed_rounds[server.as_usize()].insert(round) {
            if !self.is_lost_round_hidden(server, round) {
                return Err(Violation::DoubleVertex { server, round });
            }
            self.double_signers.insert(server);
        }
        if let Some(rollback) = self.rollbacks.get_mut(&server) {
            rollback.max_stored_round = rollback.max_stored_round.max(round + 1);
        }
        if round > self.get_sent_round(server) {
            self.latest_vertices[server.as_usize()] = Some((vertex.clone(), offset));
            self.recovering_servers.remove(server);
        }
        Ok(())
    }

    /// Returns whether `server` may have signed a lost round again, and not sent that vertex yet.
    pub fn may_repeat_lost_round(&self, server: ServerIndex) -> bool {
        self.is_lost_round_hidden(server, self.get_sent_round(server))
    }

    /// Returns whether a rollback lost `round`, and no responder has shown that rollback (R2).
    fn is_lost_round_hidden(&self, server: ServerIndex, round: Round) -> bool {
        self.rollbacks.get(&server).is_some_and(|rollback| {
            round <= rollback.max_lost_round
                && self.probes[server.as_usize()].shown_round <= rollback.max_stored_round
        })
    }

    /// Records a recovery request of `server`. Each process has its own `nonce`.
    pub fn observe_recovery_request(&mut self, server: ServerIndex, nonce: u64) {
        let probe = &mut self.probes[server.as_usize()];
        if probe.nonce != Some(nonce) {
            *probe = Probe { nonce: Some(nonce), ..Probe::default() };
        }
    }

    /// Records a recovery reply that has reached `server` and shows its vertex of `shown_round`.
    pub fn observe_recovery_reply(
        &mut self,
        server: ServerIndex,
        responder: ServerIndex,
        nonce: u64,
        shown_round: Round,
    ) {
        let probe = &mut self.probes[server.as_usize()];
        let is_awaited = probe.nonce == Some(nonce)
            && !probe.responders.contains(responder)
            && probe.responders.len() + 1 < self.committee.get_quorum();
        if is_awaited {
            probe.responders.insert(responder);
            probe.shown_round = probe.shown_round.max(shown_round);
        }
    }

    /// Records that `server` lost its disk, or went back to a copy from `backup_round`.
    pub fn observe_disk_loss(&mut self, server: ServerIndex, backup_round: Option<Round>) {
        self.recovering_servers.insert(server);
        let Some(backup_round) = backup_round else { return };
        // The copy may hold one vertex that was not sent yet. Any `q - 1` responders include one
        // of `f + 1` servers that have durably referenced a later vertex.
        let references_lost_vertex = |(vertex, offset): &&(Arc<Vertex>, u64)| {
            !self.get_faulty_servers().contains(vertex.author)
                && vertex.edges.iter().any(|group| {
                    group.parents.contains(server)
                        && vertex.get_parent_round(group) + *offset > backup_round + 1
                })
        };
        let witnesses = self.latest_vertices.iter().flatten().filter(references_lost_vertex);
        if witnesses.count() < self.committee.get_weak_quorum() {
            let (max_stored_round, max_lost_round) =
                (backup_round + 1, self.get_sent_round(server));
            self.rollbacks.insert(server, Rollback { max_stored_round, max_lost_round });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{Signature, SignatureShare, VertexBody};

    const SERVER: ServerIndex = ServerIndex(0);

    fn create_vertex(round: u64, version: u16) -> Arc<Vertex> {
        let body = VertexBody {
            round: Round(round),
            author: SERVER,
            edges: Vec::new(),
            suspected: [ServerIndex(version)].into_iter().collect(),
            batch: None,
            coin_share: SignatureShare([0; 96]),
            day_certificate: None,
        };
        Arc::new(Vertex::new(body, |_| Signature([0; 64])))
    }

    /// Rolls a server of 4 back from round 15 to round 10. Its peers then show `shown_rounds`.
    fn create_rollback(shown_rounds: [u64; 3]) -> SigningChecker {
        let mut checker = SigningChecker::new(Committee::new(4).unwrap());
        (1..=15)
            .for_each(|round| checker.observe_vertex(SERVER, &create_vertex(round, 0), 0).unwrap());
        checker.observe_disk_loss(SERVER, Some(Round(10)));
        checker.observe_recovery_request(SERVER, 7);
        for (round, responder) in shown_rounds.into_iter().zip(1..) {
            checker.observe_recovery_reply(SERVER, ServerIndex(responder), 7, Round(round));
        }
        checker
    }

    #[test]
    fn rollback_is_excused_only_if_no_awaited_responder_shows_it() {
        let twin = create_vertex(12, 1);
        assert!(create_rollback([10, 10, 15]).observe_vertex(SERVER, &twin, 0).is_ok());
        assert!(create_rollback([10, 15, 10]).observe_vertex(SERVER, &twin, 0).is_err());
    }

    #[test]
    fn rollback_excuses_only_the_lost_rounds() {
        let mut checker = create_rollback([10, 10, 10]);
        checker.observe_vertex(SERVER, &create_vertex(15, 1), 0).unwrap();
        checker.observe_vertex(SERVER, &create_vertex(16, 0), 0).unwrap();
        assert!(checker.observe_vertex(SERVER, &create_vertex(16, 1), 0).is_err());
    }
}
