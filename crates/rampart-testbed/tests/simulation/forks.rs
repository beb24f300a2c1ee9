//! Twins, forks and invented parents.

use crate::puppet::{ScriptedLiars, collect_ids};
use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_storage::Disk;
use rampart_testbed::byzantine::{Behaviour, build_envelope};
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, Simulation};
use rampart_types::{Digest, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::sync::Arc;

fn has_accepted(simulation: &Simulation, server: u16, vertex: &Vertex) -> bool {
    let mut rounds = get_view(simulation, server).consensus.recent_rounds.iter();
    rounds.any(|summary| summary.round == vertex.round && summary.authors.contains(vertex.author))
}

fn count_equivocators(simulation: &Simulation, server: u16) -> usize {
    get_view(simulation, server).consensus.equivocations.len()
}

/// Signs a new version of each of `rounds`. Each references the previous one and the vertices
/// that `authors` have sent; the first also references `weak_parent`. Returns the last one.
fn sign_fork(
    simulation: &Simulation,
    liars: &mut ScriptedLiars,
    (liar, authors): (ServerIndex, ServerSet),
    rounds: std::ops::RangeInclusive<Round>,
    mut weak_parent: Option<VertexId>,
) -> Arc<Vertex> {
    let mut tip: Option<Arc<Vertex>> = None;
    for round in (rounds.start().0..=rounds.end().0).map(Round) {
        let mut parents = find_vertices(simulation, authors, round - 1);
        parents.retain(|parent| tip.is_none() || parent.author != liar);
        parents.extend(tip);
        let parents = collect_ids(&parents).into_iter().chain(weak_parent.take()).collect();
        tip = Some(liars.sign_vertex(simulation, liar, round, parents));
    }
    tip.unwrap()
}

#[test]
fn memory_levels_off_under_fork_bombs_and_future_vertices() -> TestResult {
    let behaviours = [Behaviour::ForkBomb, Behaviour::FutureVertices];
    let mut simulation = start_simulation(create_liar_scenario(7, &behaviours))?;
    // The write-ahead log holds every accepted vertex until it leaves memory too.
    let measure_peaks = |simulation: &mut Simulation| -> TestResult<(usize, u64)> {
        let mut peaks = (0, 0);
        for _ in 0..200 {
            run_rounds(simulation, 1)?;
            let files = simulation.get_disk(ServerIndex(0)).list_files().unwrap();
            let wal_bytes = files
                .iter()
                .filter(|(name, _)| name.starts_with("wal"))
                .map(|(_, length)| length)
                .sum();
            peaks = (
                peaks.0.max(get_view(simulation, 0).consensus.pending_vertex_count),
                peaks.1.max(wal_bytes),
            );
        }
        save_event(simulation, 0)?;
        Ok(peaks)
    };
    let first = measure_peaks(&mut simulation)?;
    measure_peaks(&mut simulation)?;
    let last = measure_peaks(&mut simulation)?;
    assert!(first.0 > 0 && last.0 <= first.0 * 3 / 2, "pending vertices: {first:?}, then {last:?}");
    assert!(first.1 > 0 && last.1 <= first.1 * 3 / 2, "stored bytes: {first:?}, then {last:?}");
    assert_eq!(count_equivocators(&simulation, 0), 2);
    assert!(
        iter_vertices(&simulation, build_set(5..7)).any(|vertex| vertex.round > Round(1 << 60))
    );
    simulation.converge()?;
    Ok(())
}

#[test]
fn lone_committer_refuses_an_invented_parent_below_its_uncertified_gc_round() -> TestResult {
    let mut simulation = start_simulation(create_liar_scenario(4, &[]))?;
    let (liar, honest) = (ServerIndex(3), build_set(0..3));
    let get_commit =
        |simulation: &Simulation, server| get_view(simulation, server).executed.unwrap();
    let round = get_view(&simulation, 0).proposed_round + 3;
    simulation.add_rule(LinkRule::new(build_set(0..4), build_set(1..3), LinkEffect::Hold).with_selector(move |message| {
        matches!(message, Message::Consensus(ConsensusMessage::Vertex(vertex)) if vertex.round >= round)
    }));
    simulation.run_until("the liar proposes", |it| get_view(it, 3).proposed_round >= round)?;
    let mut liars = ScriptedLiars::take_over(&mut simulation);
    run_rounds(&mut simulation, 3)?;
    let (commit, certified) =
        (get_commit(&simulation, 0), get_view(&simulation, 0).served.unwrap());
    assert!(
        (1..3).all(|server| get_commit(&simulation, server).commit_index < commit.commit_index)
    );
    assert!(certified.gc_round < commit.gc_round);

    let invented =
        VertexId { round: commit.gc_round, author: ServerIndex(1), digest: Digest([7; 32]) };
    let first_round = commit.gc_round + simulation.get_scenario().parameters.gc_depth;
    let tip =
        sign_fork(&simulation, &mut liars, (liar, honest), first_round..=round + 1, Some(invented));
    liars.send_vertex(&mut simulation, &tip, build_set([0]))?;
    liars.serve_until(&mut simulation, 40, |_| false)?;
    assert!(liars.fetched_counts[&ServerIndex(0)] >= (round.0 + 1 - first_round.0) as usize);
    assert!(count_equivocators(&simulation, 0) == 1 && !has_accepted(&simulation, 0, &tip));
    liars.stop_liars(&mut simulation);
    simulation.converge()?;
    Ok(())
}

#[test]
fn forks_that_fill_one_servers_budget_reach_the_others_after_everyone_restarts() -> TestResult {
    for server_count in [4, 7] {
        let mut simulation = start_simulation(create_liar_scenario(server_count, &[]))?;
        let scenario = simulation.get_scenario().clone();
        let (all, honest) = (scenario.committee.to_set(), scenario.get_honest_set());
        let active: ServerSet = honest.iter().take(scenario.committee.get_weak_quorum()).collect();
        // From here on every quorum needs the liars, so honest vertices reference the forks.
        (honest - active)
            .iter()
            .for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
        run_rounds(&mut simulation, 10)?;
        let mut liars = ScriptedLiars::take_over(&mut simulation);
        run_rounds(&mut simulation, 5)?;
        let liar_vertices = iter_vertices(&simulation, all - honest);
        let first_round = liar_vertices.map(|vertex| vertex.round).max().unwrap();
        let mut rounds = (first_round.0..first_round.0 + 200).map(Round);
        // Three times the allowance outside a stall, all in the history of server 0's vertices.
        while liars.fetched_counts.get(&ServerIndex(0)).is_none_or(|count| *count < 54) {
            let round = rounds.next().expect("server 0 fetches the forks");
            let mut tips = Vec::new();
            for (liar, target) in (all - honest).iter().zip(active.iter()) {
                if find_vertices(&simulation, build_set([liar.0]), round).is_empty() {
                    let tip =
                        sign_fork(&simulation, &mut liars, (liar, all), round - 12..=round, None);
                    liars.send_vertex(&mut simulation, &tip, build_set([target.0]))?;
                    tips.push(tip.get_id());
                }
            }
            // An excluded author's vertex is kept only after an announcement during a stall.
            let mut attempts = 0..200;
            while !liars
                .serve_until(&mut simulation, 10, |it| have_proposed(it, active, round + 1))?
            {
                assert!(
                    attempts.next().is_some(),
                    "{server_count} servers: no quorum in round {round}"
                );
                for id in &tips {
                    let envelope = build_envelope(active, [ConsensusMessage::Tips(vec![*id])]);
                    simulation.send_envelope(id.author, envelope)?;
                }
            }
        }
        liars.stop_liars(&mut simulation);
        honest.iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
        simulation.converge()?;
    }
    Ok(())
}

/// An honest server returns while the quorum of the returned round needs an excluded liar, which
/// then stops. `has_proof` selects whether the joiner knows of the exclusion when it first proposes.
fn join_beside_excluded_liar(has_proof: bool) -> TestResult<(Simulation, Round)> {
    let mut simulation = start_simulation(create_liar_scenario(4, &[]))?;
    let (liar, all) = (ServerIndex(3), build_set(0..4));
    simulation.crash_server(ServerIndex(2), CrashKind::PowerLoss);
    run_rounds(&mut simulation, 100)?;
    let round = get_view(&simulation, 3).proposed_round + 1;
    simulation.run_until("the liar proposes", |it| get_view(it, 3).proposed_round == round)?;
    let mut liars = ScriptedLiars::take_over(&mut simulation);
    let twin = sign_fork(&simulation, &mut liars, (liar, all), round..=round, None);
    liars.send_vertex(&mut simulation, &twin, build_set(0..2))?;
    simulation
        .run_until("the next round starts", |it| have_proposed(it, build_set(0..2), round + 1))?;

    // The joiner signs nothing until it has the DAG.
    let rule =
        LinkRule::new(all, build_set([2]), LinkEffect::Hold).with_selector(is_recovery_reply);
    let rule = simulation.add_rule(rule);
    let is_proof = |message: &Message| {
        matches!(message, Message::Consensus(ConsensusMessage::Equivocation(_)))
    };
    let proof_rule = LinkRule::new(all, build_set([2]), LinkEffect::Hold).with_selector(is_proof);
    let proof_rule = simulation.add_rule(proof_rule);
    simulation.start_server(ServerIndex(2))?;
    simulation
        .run_until("the joiner has the DAG", |it| get_view(it, 2).consensus.round == round)?;
    if !has_proof {
        simulation.remove_rule(rule);
        simulation.run_until("the joiner proposes", |it| get_view(it, 2).proposed_round > round)?;
    }
    simulation.remove_rule(proof_rule);
    // The joiner has fetched whichever version reached its peers first.
    for version in find_vertices(&simulation, build_set([3]), round).iter().chain([&twin]) {
        liars.send_vertex(&mut simulation, version, build_set([2]))?;
    }
    simulation.run_until("all exclude the liar", |it| {
        (0..3).all(|server| count_equivocators(it, server) == 1)
    })?;
    liars.stop_liars(&mut simulation);
    simulation.remove_rule(rule);
    simulation.converge()?;
    Ok((simulation, round))
}

#[test]
fn excluded_liar_still_completes_a_round_that_a_joiner_skipped() -> TestResult {
    let (simulation, round) = join_beside_excluded_liar(false)?;
    assert!(find_vertices(&simulation, build_set([2]), round).is_empty());
    let children = find_vertices(&simulation, build_set(0..3), round + 1);
    assert!(
        children.len() == 3
            && children.iter().all(|child| child.get_strong_parents().contains(ServerIndex(3)))
    );
    Ok(())
}

#[test]
fn joiner_fills_a_round_whose_quorum_would_need_an_excluded_liar() -> TestResult {
    let (simulation, round) = join_beside_excluded_liar(true)?;
    assert_eq!(find_vertices(&simulation, build_set([2]), round).len(), 1);
    let children = find_vertices(&simulation, build_set([2]), round + 1);
    assert_eq!(children[0].get_strong_parents(), build_set(0..3));
    Ok(())
}

#[test]
fn holder_of_both_twins_commits_the_leader_that_everyone_voted_for() -> TestResult {
    let mut simulation = start_simulation(create_liar_scenario(4, &[]))?;
    let (liar, honest) = (ServerIndex(3), build_set(0..3));
    let mut rounds = (get_view(&simulation, 3).proposed_round.0 + 2..).map(Round);
    let round = rounds.find(|round| predict_leader(&simulation, *round) == liar).unwrap();
    simulation.run_until("the leader proposes", |it| get_view(it, 3).proposed_round == round)?;
    let mut liars = ScriptedLiars::take_over(&mut simulation);
    simulation.run_until("all reference it", |it| have_proposed(it, honest, round + 1))?;
    let children = find_vertices(&simulation, honest, round + 1);
    assert!(children.iter().all(|child| child.get_strong_parents().contains(liar)));

    // The other two wait, so that server 0 has the twin before the slot is decided.
    let rule = simulation.add_rule(LinkRule::new(build_set([0]), honest, LinkEffect::Hold));
    let tip = sign_fork(&simulation, &mut liars, (liar, honest), round..=round + 1, None);
    liars.send_vertex(&mut simulation, &tip, build_set([0]))?;
    assert!(liars.serve_until(&mut simulation, 40, |it| has_accepted(it, 0, &tip))?);
    assert_eq!(liars.fetched_counts[&ServerIndex(0)], 1);
    simulation.remove_rule(rule);
    liars.stop_liars(&mut simulation);
    for server in 0..3 {
        simulation.run_until("the server commits the leader", |simulation| {
            let mut rounds = get_view(simulation, server).consensus.recent_rounds.iter();
            rounds
                .any(|summary| summary.round == round && summary.committed_leaders.contains(&liar))
        })?;
    }
    simulation.converge()?;
    Ok(())
}
