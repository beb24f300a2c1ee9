//! Leader slots that only a liar's withheld vertex decides directly. Server 3 is the liar.

use crate::puppet::{ScriptedLiars, collect_ids};
use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, Simulation};
use rampart_types::{Round, ServerIndex, ServerSet, VerifiedEvent, Vertex};
use std::sync::Arc;

const LIAR: ServerIndex = ServerIndex(3);

fn start_with_scripted_liar(wave_length: u64) -> TestResult<(Simulation, ScriptedLiars)> {
    let mut scenario = create_liar_scenario(4, &[]);
    (scenario.parameters.wave_length, scenario.parameters.leader_slot_count) = (wave_length, 1);
    let mut simulation = start_simulation(scenario)?;
    let liars = ScriptedLiars::take_over(&mut simulation);
    run_rounds(&mut simulation, 20)?;
    Ok((simulation, liars))
}

/// Signs the liar's vertex of `round` on the previous vertices of `authors` and on `own_parent`.
fn sign_next_vertex(
    simulation: &mut Simulation,
    liars: &mut ScriptedLiars,
    round: Round,
    authors: ServerSet,
    own_parent: Option<&Arc<Vertex>>,
) -> TestResult<Arc<Vertex>> {
    simulation.run_until("the parents exist", |it| have_proposed(it, authors, round - 1))?;
    let mut parents = find_vertices(simulation, authors, round - 1);
    parents.extend(own_parent.cloned());
    Ok(liars.sign_vertex(simulation, LIAR, round, collect_ids(&parents)))
}

/// Calls [`hide_leader`] for the first honest leader from `min_round` on.
fn create_undecided_slot(
    simulation: &mut Simulation,
    liars: &mut ScriptedLiars,
    min_round: Round,
) -> TestResult<Arc<Vertex>> {
    let mut rounds = (min_round.0..).map(Round);
    let round = rounds.find(|round| predict_leader(simulation, *round) != LIAR).unwrap();
    let wave_length = simulation.get_scenario().parameters.wave_length;
    hide_leader(simulation, liars, predict_leader(simulation, round), round, wave_length)
}

/// Hides `leader` from `round` on until the other two honest servers have voted for no version.
/// Returns the liar's withheld vote, which would complete the direct skip.
fn hide_leader(
    simulation: &mut Simulation,
    liars: &mut ScriptedLiars,
    leader: ServerIndex,
    round: Round,
    wave_length: u64,
) -> TestResult<Arc<Vertex>> {
    let (honest, leader) = (build_set(0..3), build_set([leader.0]));
    let rule = LinkRule::new(leader, honest, LinkEffect::Hold).with_selector(move |message| {
        matches!(message, Message::Consensus(ConsensusMessage::Vertex(vertex)) if vertex.round >= round)
    });
    let rule = simulation.add_rule(rule);
    let voting_round = round + (wave_length - 2);
    let mut vertex = sign_next_vertex(simulation, liars, round, honest, None)?;
    while vertex.round < voting_round {
        liars.send_vertex(simulation, &vertex, honest)?;
        vertex =
            sign_next_vertex(simulation, liars, vertex.round + 1, honest - leader, Some(&vertex))?;
    }
    simulation.run_until("all have voted", |it| have_proposed(it, honest, voting_round))?;
    simulation.remove_rule(rule);
    Ok(vertex)
}

#[test]
fn direct_and_indirect_decision_of_one_slot_give_identical_checkpoints() -> TestResult {
    [4, 6].into_iter().try_for_each(decide_directly_and_indirectly)
}

fn decide_directly_and_indirectly(wave_length: u64) -> TestResult {
    let (mut simulation, mut liars) = start_with_scripted_liar(wave_length)?;
    let min_round = get_view(&simulation, 0).proposed_round + 3;
    let withheld_vote = create_undecided_slot(&mut simulation, &mut liars, min_round)?;

    // Server 0 gets the vote, and cannot pass it on. The liar keeps the other two going.
    let others = build_set(1..3);
    let round = withheld_vote.round + 2;
    let mut vertex = sign_next_vertex(&mut simulation, &mut liars, round, build_set(0..3), None)?;
    run_rounds(&mut simulation, 1)?;
    simulation.add_rule(LinkRule::new(build_set([0]), others, LinkEffect::Hold));
    liars.send_vertex(&mut simulation, &withheld_vote, build_set([0]))?;
    for _ in 0..10 {
        liars.send_vertex(&mut simulation, &vertex, build_set(0..3))?;
        vertex =
            sign_next_vertex(&mut simulation, &mut liars, vertex.round + 1, others, Some(&vertex))?;
    }
    let count_indirect =
        |server| get_view(&simulation, server).consensus.counters.indirect_decision_count;
    assert!(count_indirect(1) > count_indirect(0) && count_indirect(2) > count_indirect(0));
    for server in 0..3 {
        let commit_round = get_view(&simulation, server).executed.unwrap().gc_round
            + simulation.get_scenario().parameters.gc_depth;
        assert!(commit_round > withheld_vote.round, "server {server} has not passed the slot");
    }
    liars.stop_liars(&mut simulation);
    simulation.converge()?;
    Ok(())
}

#[test]
fn burst_of_commits_on_f_plus_one_servers_reaches_the_rest_after_liars_stop_liars() -> TestResult {
    let (mut simulation, mut liars) = start_with_scripted_liar(6)?;
    let mut min_round = get_view(&simulation, 0).proposed_round + 3;
    let mut withheld_votes = Vec::new();
    // Each slot is the anchor of the previous one, so all stay undecided.
    for _ in 0..16 {
        let vote = create_undecided_slot(&mut simulation, &mut liars, min_round)?;
        min_round = vote.round + 2;
        withheld_votes.push(vote);
    }
    let get_index =
        |simulation: &Simulation, server| get_view(simulation, server).consensus.commit_index;
    let first_index = get_index(&simulation, 2);
    let rule =
        simulation.add_rule(LinkRule::new(build_set(0..2), build_set([2]), LinkEffect::Drop(1.0)));
    for vote in &withheld_votes {
        liars.send_vertex(&mut simulation, vote, build_set(0..2))?;
    }
    run_rounds(&mut simulation, 10)?;
    liars.stop_liars(&mut simulation);
    assert_eq!(get_index(&simulation, 2), first_index);
    assert!((0..2).all(|server| get_index(&simulation, server) > first_index + 16));

    simulation.remove_rule(rule);
    simulation.converge()?;
    Ok(())
}

#[test]
fn a_lagging_server_with_a_burst_of_uncertified_commits_completes_the_quorum() -> TestResult {
    let (mut simulation, mut liars) = start_with_scripted_liar(8)?;
    let mut min_round = get_view(&simulation, 0).proposed_round + 3;
    let mut withheld_votes = Vec::new();
    for _ in 0..8 {
        let vote = create_undecided_slot(&mut simulation, &mut liars, min_round)?;
        min_round = vote.round + 2;
        withheld_votes.push(vote);
    }
    // Only server 0 orders the chain. The others run ahead of it, but not up to their next anchor.
    let (lagging, others) = (build_set([0]), build_set(1..3));
    let mut vertex =
        sign_next_vertex(&mut simulation, &mut liars, min_round, build_set(0..3), None)?;
    simulation.run_until("the last wave ends", |it| have_proposed(it, others, min_round))?;
    let rules = [(lagging, others), (others, lagging)]
        .map(|(from, to)| simulation.add_rule(LinkRule::new(from, to, LinkEffect::Drop(1.0))));
    for vote in &withheld_votes {
        liars.send_vertex(&mut simulation, vote, lagging)?;
    }
    for _ in 0..7 {
        liars.send_vertex(&mut simulation, &vertex, others)?;
        vertex =
            sign_next_vertex(&mut simulation, &mut liars, vertex.round + 1, others, Some(&vertex))?;
    }
    liars.stop_liars(&mut simulation);
    run_rounds(&mut simulation, 100)?;
    let get_index = |server| get_view(&simulation, server).consensus.commit_index;
    let gc_depth = simulation.get_scenario().parameters.gc_depth;
    assert!(get_index(0) > get_index(1) + 2 * gc_depth, "{} {}", get_index(0), get_index(1));

    // It learns their round and accepts a round above its own vertex, before the rest arrives.
    let delayed_rounds = get_view(&simulation, 0).proposed_round + 2..vertex.round;
    let rule = LinkRule::new(others, lagging, LinkEffect::Drop(1.0)).with_selector(move |message| {
        matches!(message, Message::Consensus(ConsensusMessage::Vertex(vertex)) if delayed_rounds.contains(&vertex.round))
    });
    let rule = simulation.add_rule(rule);
    rules.into_iter().for_each(|rule| simulation.remove_rule(rule));
    run_rounds(&mut simulation, 100)?;
    simulation.remove_rule(rule);
    simulation.converge()?;
    Ok(())
}

#[test]
fn an_anchor_decides_a_chain_of_waves_above_gc_depth_after_a_power_loss() -> TestResult {
    let (mut simulation, mut liars) = start_with_scripted_liar(6)?;
    let min_round = get_view(&simulation, 0).proposed_round + 3;
    // Each slot is the anchor of the previous one, and the only slot of its wave.
    let list_chain = |simulation: &Simulation, first_round: u64| {
        let rounds = [0, 1, 2, 3, 4, 5, 6, 7].map(|index| Round(first_round + 6 * index));
        rounds.map(|round| (predict_leader(simulation, round), round))
    };
    let first_round = (min_round.0 + 1..).find(|first_round| {
        list_chain(&simulation, *first_round).iter().all(|(leader, ..)| *leader != LIAR)
            && predict_leader(&simulation, Round(first_round - 1)) != LIAR
    });
    let first_round = first_round.unwrap();
    let honest = build_set(0..3);
    simulation
        .run_until("the chain is next", |it| have_proposed(it, honest, Round(first_round - 4)))?;
    let mut events = Vec::new();
    for (leader, round) in list_chain(&simulation, first_round) {
        events.extend(simulation.submit_event(ServerIndex(0)));
        hide_leader(&mut simulation, &mut liars, leader, round, 6)?;
    }
    // A server holds events back while its commits are overdue, and a power loss drops its queue.
    let is_proposed = |event: &&VerifiedEvent| {
        iter_messages(&simulation, honest).any(|(_, message)| {
            matches!(message, ConsensusMessage::Batch(payload)
                if payload.0.windows(event.as_bytes().len()).any(|it| it == event.as_bytes()))
        })
    };
    let event_ids: Vec<_> = events.iter().filter(is_proposed).map(|event| event.get_id()).collect();
    let gc_depth = simulation.get_scenario().parameters.gc_depth;
    let checkpoint = simulation.get_checker().get_latest_checkpoint().unwrap();
    assert_eq!(checkpoint.gc_round + gc_depth, Round(first_round - 1));
    assert!(gc_depth < 32 && !event_ids.is_empty(), "gc_depth {gc_depth}, {event_ids:?}");

    liars.stop_liars(&mut simulation);
    for server in honest.iter() {
        simulation.crash_server(server, CrashKind::PowerLoss);
        simulation.start_server(server)?;
    }
    simulation.run_until("the events of the chain are saved", |it| {
        event_ids.iter().all(|id| it.get_checker().find_position(id).is_some())
    })?;
    assert!(get_view(&simulation, 0).consensus.counters.indirect_decision_count >= 8);
    simulation.converge()?;
    Ok(())
}

/// Splits the votes on the liar's slot of `round`. Returns its withheld vertices of the last two
/// rounds of the wave, of which the second is the only one that certifies that slot. `withheld` are
/// those of the previous wave, which no other vertex of `round` reaches.
fn split_votes_on_liar(
    simulation: &mut Simulation,
    liars: &mut ScriptedLiars,
    (round, wave_length): (Round, u64),
    mut withheld: Vec<Arc<Vertex>>,
) -> TestResult<Vec<Arc<Vertex>>> {
    let (honest, voters) = (build_set(0..3), build_set(0..2));
    let voting_round = round + (wave_length - 2);
    let rule = LinkRule::new(build_set([2]), voters, LinkEffect::Hold).with_selector(move |message| {
        matches!(message, Message::Consensus(ConsensusMessage::Vertex(vertex)) if vertex.round + 1 >= voting_round)
    });
    let rule = simulation.add_rule(rule);
    for round in (round.0..voting_round.0).map(Round) {
        let authors = if withheld.is_empty() { honest } else { voters };
        withheld.push(sign_next_vertex(simulation, liars, round, authors, withheld.last())?);
    }
    simulation
        .run_until("one server abstains", |it| have_proposed(it, build_set([2]), voting_round))?;
    withheld.iter().try_for_each(|vertex| liars.send_vertex(simulation, vertex, voters))?;
    let vote = sign_next_vertex(simulation, liars, voting_round, voters, withheld.last())?;
    simulation.run_until("all have voted", |it| have_proposed(it, honest, voting_round))?;
    simulation.remove_rule(rule);
    let certifier = sign_next_vertex(simulation, liars, voting_round + 1, voters, Some(&vote))?;
    Ok(vec![vote, certifier])
}

#[test]
fn a_fallback_anchor_decides_a_chain_of_short_waves_after_a_power_loss() -> TestResult {
    decide_chain_after_power_loss(&[(0, 4), (4, 4), (8, 4)])
}

#[test]
fn a_later_fallback_anchor_decides_a_chain_above_gc_depth_after_a_power_loss() -> TestResult {
    decide_chain_after_power_loss(&[(0, 4), (4, 4), (8, 4), (12, 6), (18, 6)])
}

/// `waves` has the distance from the first round and the length of each undecided wave.
fn decide_chain_after_power_loss(waves: &[(u64, u64)]) -> TestResult {
    // Each slot of the liar would commit the previous one, and the next author's would skip it.
    let list_chain = |first_round: u64| {
        waves.iter().map(move |(distance, length)| (Round(first_round + distance), *length))
    };
    let mut scenario = create_liar_scenario(4, &[]);
    (scenario.parameters.wave_length, scenario.parameters.leader_slot_count) = (4, 1);
    // The seed determines the coins, which must select the liar in every wave of an early chain.
    let (mut simulation, first_round) = loop {
        let simulation = start_simulation(scenario.clone())?;
        let first_round =
            (get_view(&simulation, 0).proposed_round.0 + 8..500).find(|first_round| {
                // A fallback wave has the coin of the short wave three rounds later.
                list_chain(*first_round).all(|(round, length)| {
                    predict_leader(&simulation, if length == 6 { round + 3 } else { round }) == LIAR
                })
            });
        match first_round {
            Some(first_round) => break (simulation, first_round),
            None => scenario.seed += 1,
        }
    };
    let honest = build_set(0..3);
    // The liar follows the protocol until then, so that C7 does not demote it.
    simulation
        .run_until("the chain is next", |it| have_proposed(it, honest, Round(first_round - 2)))?;
    let (mut liars, mut withheld) = (ScriptedLiars::take_over(&mut simulation), Vec::new());
    let event_id = simulation.submit_event(ServerIndex(0)).unwrap().get_id();
    for wave in list_chain(first_round) {
        withheld = split_votes_on_liar(&mut simulation, &mut liars, wave, withheld)?;
    }
    liars.stop_liars(&mut simulation);

    let gc_depth = simulation.get_scenario().parameters.gc_depth;
    let anchor_round = first_round + waves.iter().map(|(_, length)| length).sum::<u64>();
    for (round, is_power_lost) in [(anchor_round + 1, true), (anchor_round + 4, false)] {
        simulation.run_until("the wave continues", |it| have_proposed(it, honest, Round(round)))?;
        let checkpoint = simulation.get_checker().get_latest_checkpoint().unwrap();
        assert_eq!(checkpoint.gc_round + gc_depth, Round(first_round - 1), "in round {round}");
        for server in honest.iter().filter(|_| is_power_lost) {
            simulation.crash_server(server, CrashKind::PowerLoss);
            simulation.start_server(server)?;
        }
    }
    simulation.run_until("the event of the chain is saved", |it| {
        it.get_checker().find_position(&event_id).is_some()
    })?;
    assert!(
        get_view(&simulation, 0).consensus.counters.indirect_decision_count >= waves.len() as u64
    );
    simulation.converge()?;
    Ok(())
}
