//! Byzantine servers complete one honest server's quorum with a history that exceeds what that
//! server may supply to a peer, and then stop. Every later quorum needs that server (V9).

use crate::puppet::{ScriptedLiars, collect_ids};
use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::build_envelope;
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, RuleId, Simulation};
use rampart_types::{Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::sync::Arc;

const GC_DEPTH: u64 = 40;
const VICTIM: ServerIndex = ServerIndex(0);

struct Attack {
    simulation: Simulation,
    script: ScriptedLiars,
    honest: ServerSet,
    byzantine: ServerSet,
    /// The round in which the victim lacks `f` honest vertices.
    round: Round,
    rule: RuleId,
}

impl Attack {
    /// Keeps the Byzantine servers silent for two GC depths, and then stalls all servers.
    fn start(server_count: usize) -> TestResult<Self> {
        let mut scenario = create_liar_scenario(server_count, &[]);
        scenario.parameters.gc_depth = GC_DEPTH;
        let (committee, honest) = (scenario.committee, scenario.get_honest_set());
        let mut simulation = Simulation::new(scenario)?;
        simulation.record_messages();
        simulation.run_until("all propose", |it| have_proposed(it, honest, Round(2)))?;
        let script = ScriptedLiars::take_over(&mut simulation);
        let round = Round(2 * GC_DEPTH + 10);
        let delayed: ServerSet = honest.iter().skip(committee.get_weak_quorum()).collect();
        let is_delayed = move |message: &Message| match message {
            Message::Consensus(
                ConsensusMessage::Vertex(vertex) | ConsensusMessage::Ancestry { vertex, .. },
            ) => vertex.round >= round && delayed.contains(vertex.author),
            _ => false,
        };
        let rule = LinkRule::new(honest, build_set([VICTIM.0]), LinkEffect::Drop(1.0));
        let rule = simulation.add_rule(rule.with_selector(is_delayed));
        let others = honest - build_set([VICTIM.0]);
        simulation.run_until("the others stall", |it| have_proposed(it, others, round + 1))?;
        run_rounds(&mut simulation, 20)?;
        assert!(!have_proposed(&simulation, build_set([VICTIM.0]), round + 1));
        let byzantine = committee.to_set() - honest;
        Ok(Self { simulation, script, honest, byzantine, round, rule })
    }

    /// Returns the honest vertices of each round up to the stalled one.
    fn collect_honest_ids(&self) -> Vec<Vec<VertexId>> {
        let find_ids = |it| collect_ids(&find_vertices(&self.simulation, self.honest, Round(it)));
        (0..=self.round.0).map(find_ids).collect()
    }

    /// Signs a new version with the honest strong parents and the `weak_parents`. Each other round
    /// gets an edge to one honest vertex, which makes the version as wide as possible.
    fn sign_wide_vertex(
        &mut self,
        honest_ids: &[Vec<VertexId>],
        (author, round): (ServerIndex, Round),
        weak_parents: &[VertexId],
    ) -> Arc<Vertex> {
        let rounds = &honest_ids[(round.0 - GC_DEPTH) as usize..round.0 as usize];
        let (strong_parents, earlier_rounds) = rounds.split_last().unwrap();
        let padding = earlier_rounds.iter().map(|ids| ids[0]);
        let mut parents = [strong_parents, weak_parents].concat();
        let max_count = 4 * self.simulation.get_scenario().committee.get_size();
        parents.extend(padding.take(max_count - parents.len()));
        self.script.sign_vertex(&self.simulation, author, round, parents)
    }

    /// Gives the victim `tips`, which complete its quorum, and time to build on them.
    fn complete_quorum(&mut self, tips: &[Arc<Vertex>]) -> TestResult {
        let round = self.round;
        for _ in 0..50 {
            for tip in tips {
                let message = ConsensusMessage::Tips(vec![tip.get_id()]);
                let envelope = build_envelope(build_set([VICTIM.0]), [message]);
                self.simulation.send_envelope(tip.author, envelope)?;
            }
            let has_quorum = |it: &Simulation| get_view(it, VICTIM.0).consensus.round >= round;
            if self.script.serve_until(&mut self.simulation, 100, has_quorum)? {
                return run_rounds(&mut self.simulation, 400);
            }
        }
        panic!("the victim has not accepted the quorum of round {round}");
    }

    /// Stops the Byzantine servers, and requires new commits.
    fn converge(mut self, restarts: bool) -> TestResult {
        self.script.stop_liars(&mut self.simulation);
        self.simulation.remove_rule(self.rule);
        for server in self.honest.iter().filter(|_| restarts) {
            self.simulation.crash_server(server, CrashKind::PowerLoss);
        }
        Ok(self.simulation.converge().map(drop)?)
    }
}

#[test]
fn commits_continue_after_a_quorum_with_f_allowances_of_twins() -> TestResult {
    for restarts in [false, true] {
        let mut attack = Attack::start(13)?;
        let (honest_ids, round) = (attack.collect_honest_ids(), attack.round);
        let mut tips = Vec::new();
        // Each author signs a tree of 240 twins, which fills most of its allowance.
        for author in attack.byzantine.iter() {
            let sign_level = |attack: &mut Attack, depth: u64, parents: &[VertexId]| {
                attack.sign_wide_vertex(&honest_ids, (author, round - depth), parents).get_id()
            };
            let mut branches = Vec::new();
            for branch_depth in 1..=16 {
                let leaves: Vec<_> = (18..32).map(|it| sign_level(&mut attack, it, &[])).collect();
                branches.push(sign_level(&mut attack, branch_depth + 1, &leaves));
            }
            tips.push(attack.sign_wide_vertex(&honest_ids, (author, round), &branches));
        }
        attack.complete_quorum(&tips)?;
        attack.converge(restarts)?;
    }
    Ok(())
}

#[test]
fn commits_continue_after_a_quorum_whose_authors_fill_skipped_rounds() -> TestResult {
    let mut attack = Attack::start(31)?;
    let (honest_ids, round) = (attack.collect_honest_ids(), attack.round);
    let others = attack.honest - build_set([VICTIM.0]);
    let (mut tips, mut other_versions) = (Vec::new(), Vec::new());
    // The victim sees no twin: its peers get their versions only after it has built on its own.
    for author in attack.byzantine.iter() {
        let mut sign_version = |depth: u64, parents: &[VertexId]| {
            attack.sign_wide_vertex(&honest_ids, (author, round - depth), parents)
        };
        let versions: Vec<_> = (2..=GC_DEPTH).map(|depth| sign_version(depth, &[])).collect();
        other_versions.extend((2..=GC_DEPTH).map(|depth| sign_version(depth, &[])));
        tips.push(sign_version(0, &collect_ids(&versions)));
    }
    let rule = LinkRule::new(build_set([VICTIM.0]), others, LinkEffect::Drop(1.0));
    let rule = attack.simulation.add_rule(rule);
    attack.complete_quorum(&tips)?;
    for version in &other_versions {
        attack.script.send_vertex(&mut attack.simulation, version, others)?;
    }
    run_rounds(&mut attack.simulation, 5)?;
    attack.simulation.remove_rule(rule);
    attack.converge(false)
}
