//! Each behaviour of liars, invalid coin shares, and false payloads and history.

use crate::support::*;
use blst::{MultiPoint, min_sig};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, NetworkModel, ROUND_INTERVAL, Scenario, run_scenario,
};
use rampart_types::crypto::Signer;
use rampart_types::{Digest, Round, ServerIndex, Signature, SignatureShare, Statement};
use std::{collections::BTreeSet, sync::Arc};

/// A compressed point of order 11 on the curve of G1.
const SMALL_ORDER_POINT: &str = "99b3e2c8c6bbf59d3c326b531fc1e639d29200c28624ac604f251a12908c9b7f735318617f625954cc71cdf03229b1ef";

/// Adds [`SMALL_ORDER_POINT`] to each coin share.
struct SmallOrderSigner(Arc<dyn Signer>);

impl Signer for SmallOrderSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        self.0.sign_vertex(digest)
    }

    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare {
        let share = self.0.sign_coin_share(certifying_round).0;
        let share = min_sig::Signature::uncompress(&share[..48]).unwrap();
        let point =
            min_sig::Signature::uncompress(&hex::decode(SMALL_ORDER_POINT).unwrap()).unwrap();
        let sum = [share, point].add().to_signature();
        assert!(!sum.subgroup_check());
        SignatureShare(sum.serialize())
    }

    fn sign_statement(&self, statement: &Statement) -> SignatureShare {
        self.0.sign_statement(statement)
    }
}

#[test]
fn federation_converges_under_each_behaviour() {
    for behaviour in Behaviour::list_concrete().iter().chain(&[Behaviour::Mix]) {
        let mut behaviours = vec![*behaviour];
        behaviours.extend(behaviour.is_modifier().then_some(Behaviour::BatchForTwo));
        if let Err(violation) = run_scenario(create_liar_scenario(7, &behaviours)) {
            panic!("{behaviour}: {violation}");
        }
    }
}

#[test]
fn no_behaviour_applies_before_the_onset_round() -> TestResult {
    let mut scenario = create_liar_scenario(7, Behaviour::list_concrete());
    scenario.onset_round = Some(Round(40));
    let mut simulation = start_simulation(scenario)?;
    simulation.run_until("the onset is near", |it| get_view(it, 0).proposed_round >= Round(38))?;
    let status = &get_view(&simulation, 0).consensus;
    assert!(status.banned_peers.is_empty() && status.equivocations.is_empty(), "{status:?}");
    for vertex in iter_vertices(&simulation, build_set(5..7)) {
        let share = simulation.get_context(vertex.author).signer.sign_coin_share(vertex.round);
        assert!(vertex.round < Round(40) && vertex.coin_share == share, "{vertex:?}");
        assert!(vertex.batch.is_none() && vertex.suspected.is_empty(), "{vertex:?}");
    }
    run_rounds(&mut simulation, 20)?;
    assert!(!get_view(&simulation, 1).consensus.equivocations.is_empty());
    Ok(())
}

#[test]
fn censored_server_keeps_up_through_a_small_reply_budget() -> TestResult {
    let mut scenario = create_liar_scenario(7, &[Behaviour::Censor]);
    scenario.consensus_config.upload_bytes_per_second = 84_000;
    scenario.fault_duration *= 10;
    run_scenario(scenario)?;
    Ok(())
}

#[test]
fn holder_of_another_fork_is_not_left_behind() -> TestResult {
    for seed in 0..20 {
        let behaviours = [Behaviour::Equivocate, Behaviour::FutureVertices];
        let network = NetworkModel::Random {
            max_link_delay: ROUND_INTERVAL * 2,
            mean_jitter: ROUND_INTERVAL / 5,
        };
        run_scenario(Scenario { seed, network, ..create_liar_scenario(4, &behaviours) })?;
    }
    Ok(())
}

#[test]
fn coin_share_with_a_small_order_point_does_not_split_the_coin() -> TestResult {
    // The lowest index, because servers combine the lowest shares that they hold.
    let liar = ServerIndex(0);
    let mut scenario = Scenario { uses_real_cryptography: true, ..create_scenario(4) };
    scenario.liars.insert(liar, vec![Behaviour::RevealSelectively]);
    let mut simulation = start_simulation(scenario)?;
    let signer = simulation.get_context(liar).signer.clone();
    simulation.replace_signer(liar, Arc::new(SmallOrderSigner(signer.clone())))?;
    save_event(&mut simulation, 1)?;
    simulation.converge()?;
    let mut vertices = iter_vertices(&simulation, build_set([0]));
    let altered =
        vertices.find(|vertex| vertex.coin_share != signer.sign_coin_share(vertex.round)).unwrap();
    assert!(get_view(&simulation, 1).consensus.latest_rounds[0] > altered.round + 3);
    Ok(())
}

#[test]
fn coins_are_combined_while_liars_send_invalid_shares_and_honest_servers_jump_rounds() -> TestResult
{
    let mut scenario = create_scenario(7);
    scenario.liars = build_set(0..2).iter().map(|liar| (liar, vec![Behaviour::NoAcks])).collect();
    scenario.liars.values_mut().for_each(|behaviours| behaviours.push(Behaviour::BadShares));
    let mut simulation = start_simulation(scenario)?;
    for jumpers in [build_set(2..4), build_set(4..6)] {
        let first_round = get_view(&simulation, 6).proposed_round;
        jumpers.iter().for_each(|server| simulation.crash_server(server, CrashKind::Kill));
        run_rounds(&mut simulation, 60)?;
        jumpers.iter().try_for_each(|server| simulation.start_server(server))?;
        save_event(&mut simulation, 6)?;
        // In these rounds only f + 1 shares are valid.
        let rounds: BTreeSet<_> =
            iter_vertices(&simulation, jumpers).map(|vertex| vertex.round).collect();
        let last_round = *rounds.last().unwrap();
        assert!((first_round.0..last_round.0).any(|round| !rounds.contains(&Round(round))));
    }
    simulation.converge()?;
    Ok(())
}

#[test]
fn forwarded_events_that_only_accomplices_acknowledge_are_sent_elsewhere() -> TestResult {
    let mut scenario = create_liar_scenario(7, &[Behaviour::BatchForAccomplices]);
    scenario.consensus_config.upload_bytes_per_second = 100_000;
    (scenario.load.events_per_second, scenario.load.busiest_server_share) = (300.0, 0.9);
    let liars = scenario.get_liar_set();
    let mut simulation = start_simulation(scenario)?;
    simulation.run_until("forwarded events are retried", |it| {
        it.sum_counters(|counters| counters.forward_retry_count) > 0
    })?;
    simulation.run_for(ROUND_INTERVAL * 40)?;
    // A probe is a copy, so an honest server may propose the same batch and thereby reveal it.
    let revealed: Vec<_> =
        iter_vertices(&simulation, build_set(0..7) - liars).map(|vertex| vertex.batch).collect();
    let hidden_vertices: Vec<_> = iter_vertices(&simulation, liars)
        .filter(|vertex| vertex.batch.is_some() && !revealed.contains(&vertex.batch))
        .collect();
    assert!(!hidden_vertices.is_empty());
    for hidden in hidden_vertices {
        for child in find_vertices(&simulation, build_set(0..7), hidden.round + 1) {
            let is_acknowledged =
                (child.edges[0].parents - child.edges[0].unacknowledged).contains(hidden.author);
            assert!(!is_acknowledged || liars.contains(child.author));
        }
    }
    simulation.converge()?;
    Ok(())
}

#[test]
fn batch_with_a_swapped_body_is_never_ordered() -> TestResult {
    // The first forgery gets its author banned, and the seed selects which byte it alters.
    for seed in 1..=8 {
        let scenario = Scenario { seed, ..create_liar_scenario(7, &[Behaviour::ForgeBatches]) };
        let mut simulation = start_simulation(scenario)?;
        save_event(&mut simulation, 0)?;
        let messages = iter_messages(&simulation, build_set(5..7));
        let batches = messages.filter(|(_, message)| matches!(message, ConsensusMessage::Batch(_)));
        assert!(batches.count() > 3);
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn catch_up_refuses_a_source_that_swaps_a_body() -> TestResult {
    let mut simulation = start_simulation(create_liar_scenario(4, &[Behaviour::FalseHistory]))?;
    simulation.crash_server(ServerIndex(0), CrashKind::PowerLoss);
    run_rounds(&mut simulation, 100)?;
    let rule = LinkRule::new(build_set(1..3), build_set([0]), LinkEffect::Drop(1.0));
    simulation.add_rule(
        rule.with_selector(|message| matches!(message, Message::Ledger(_)) && message.is_bulk()),
    );
    simulation.start_server(ServerIndex(0))?;
    let stored_size = get_view(&simulation, 0).get_served_size();
    simulation.run_until("a reply is refused", |it| {
        get_view(it, 0).ledger.counters.invalid_reply_count > 0
    })?;
    run_rounds(&mut simulation, 40)?;
    let view = get_view(&simulation, 0);
    assert!(
        view.ledger.counters.downloaded_entry_count == 0
            && view.get_served_size() < stored_size + 20
    );
    simulation.converge()?;
    Ok(())
}
