//! Shorthands for scripts.

use rampart_core::consensus::{Admission, Wave, permute_authors};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{ProcessView, SentMessage, Simulation, Violation};
use rampart_testbed::simulator::{ROUND_INTERVAL, Scenario};
use rampart_types::{Committee, EventId, Round, ServerIndex, ServerSet, Vertex};
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

/// Prints a violation's message, and not its fields, when a test returns it.
pub struct Failure(Violation);

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        Self(violation)
    }
}

impl fmt::Debug for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0)
    }
}

pub type TestResult<T = ()> = Result<T, Failure>;

/// Fails as the known issue `issue_id` if `duration` reaches `limit`. From `regression_seconds` on it
/// fails with another message, which no `should_panic` expects.
#[track_caller]
pub fn assert_known_delay(
    issue_id: &str,
    duration: Duration,
    limit: Duration,
    regression_seconds: u64,
) {
    assert!(
        duration < Duration::from_secs(regression_seconds),
        "regression of {issue_id}: {duration:?}; expected under {regression_seconds} s"
    );
    assert!(duration < limit, "known issue {issue_id}: {duration:?}; expected under {limit:?}");
}

pub fn build_set(indexes: impl IntoIterator<Item = u16>) -> ServerSet {
    indexes.into_iter().map(ServerIndex).collect()
}

/// Returns a scenario of honest servers without faults.
pub fn create_scenario(server_count: usize) -> Scenario {
    Scenario::new(1, Committee::new(server_count).unwrap())
}

/// Returns a scenario in which the last `f` servers lie.
pub fn create_liar_scenario(server_count: usize, behaviours: &[Behaviour]) -> Scenario {
    let mut scenario = create_scenario(server_count);
    let liars = scenario.committee.iter().skip(scenario.committee.get_quorum());
    scenario.liars = liars.map(|liar| (liar, behaviours.to_vec())).collect();
    scenario
}

/// Starts `scenario`, records its messages, and runs until the GC round is above 0.
pub fn start_simulation(scenario: Scenario) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(scenario)?;
    simulation.record_messages();
    simulation.run_until("the GC round rises", |simulation| {
        simulation.get_checker().get_latest_checkpoint().is_some_and(|it| it.gc_round > Round(2))
    })?;
    Ok(simulation)
}

pub fn is_recovery_reply(message: &Message) -> bool {
    matches!(message, Message::Consensus(ConsensusMessage::RecoveryReply { .. }))
}

pub fn get_view(simulation: &Simulation, server: u16) -> &ProcessView {
    simulation.get_view(ServerIndex(server)).expect("the server is running")
}

pub fn run_rounds(simulation: &mut Simulation, round_count: u64) -> TestResult {
    Ok(simulation.run_for(ROUND_INTERVAL * round_count as u32)?)
}

/// Submits a new event as soon as `server` admits one.
pub fn submit_event(simulation: &mut Simulation, server: u16) -> TestResult<EventId> {
    simulation.run_until("the server admits events", |simulation| {
        get_view(simulation, server).consensus.admission == Admission::Open
    })?;
    Ok(simulation.submit_event(ServerIndex(server)).unwrap().get_id())
}

/// Submits a new event to `server`, and runs until it is saved.
pub fn save_event(simulation: &mut Simulation, server: u16) -> TestResult {
    let id = submit_event(simulation, server)?;
    let is_saved = |simulation: &Simulation| simulation.get_checker().find_position(&id).is_some();
    Ok(simulation.run_until("the event is saved", is_saved)?)
}

/// Iterates over the consensus messages that `senders` have sent.
pub fn iter_messages(
    simulation: &Simulation,
    senders: ServerSet,
) -> impl DoubleEndedIterator<Item = (&SentMessage, &ConsensusMessage)> {
    simulation.get_sent_messages().iter().filter_map(move |sent| match &sent.message {
        Message::Consensus(message) if senders.contains(sent.sender) => Some((sent, message)),
        _ => None,
    })
}

/// Iterates over the vertices that `authors` have sent themselves.
pub fn iter_vertices(
    simulation: &Simulation,
    authors: ServerSet,
) -> impl Iterator<Item = &Arc<Vertex>> {
    iter_messages(simulation, authors).filter_map(|(sent, message)| match message {
        ConsensusMessage::Vertex(vertex) if vertex.author == sent.sender => Some(vertex),
        _ => None,
    })
}

/// Returns the first vertex of `round` that each of `authors` has sent.
pub fn find_vertices(
    simulation: &Simulation,
    authors: ServerSet,
    round: Round,
) -> Vec<Arc<Vertex>> {
    let mut vertices = BTreeMap::new();
    for vertex in iter_vertices(simulation, authors).filter(|vertex| vertex.round == round) {
        vertices.entry(vertex.author).or_insert_with(|| vertex.clone());
    }
    vertices.into_values().collect()
}

/// Returns whether all of the honest `authors` have sent `round` or a later one.
pub fn have_proposed(simulation: &Simulation, authors: ServerSet, round: Round) -> bool {
    authors.iter().all(|author| simulation.get_checker().get_sent_round(author) >= round)
}

/// Returns the first leader of `round`. A script has all keys, so it knows every coin in advance.
pub fn predict_leader(simulation: &Simulation, round: Round) -> ServerIndex {
    let scenario = simulation.get_scenario();
    let coin_round = Wave::for_commit(&scenario.parameters, round).get_coin_round();
    let signers = scenario.committee.iter().take(scenario.committee.get_weak_quorum());
    let sign = |signer| (signer, simulation.get_context(signer).signer.sign_coin_share(coin_round));
    let shares: Vec<_> = signers.map(sign).collect();
    let verifier = &simulation.get_context(ServerIndex(0)).verifier;
    let coin =
        rampart_types::crypto::derive_coin(&verifier.combine_coin(coin_round, &shares).unwrap());
    permute_authors(&coin, scenario.committee)[0]
}
