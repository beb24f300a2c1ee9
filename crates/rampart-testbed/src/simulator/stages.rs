//! Splits the latency of events into stages, from the messages that honest servers have sent.

use super::Simulation;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_types::{Batch, BatchHeader, EventId, Position, Round, ServerSet, Statement};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// Each stage ends when:
/// 1. the last vertex that proposes the event before its commit's round is sent;
/// 2. half of the vertices of the commit's round are sent;
/// 3. half of the shares of the commit's checkpoint are sent;
/// 4. the last server serves the event.
pub const STAGE_NAMES: [&str; 4] = ["proposal", "acknowledgement", "commit", "certificate"];

/// When proposals, rounds and checkpoint shares were sent.
#[derive(Default)]
pub struct StageIndex {
    batches: HashMap<EventId, Vec<BatchHeader>>,
    proposals: BTreeMap<BatchHeader, Vec<(Round, Duration)>>,
    vertex_times: BTreeMap<Round, Vec<Duration>>,
    /// By the log size and the round of a commit.
    share_times: BTreeMap<(Position, Round), Vec<Duration>>,
}

impl StageIndex {
    /// Indexes the recorded broadcasts of `servers`.
    pub fn new(simulation: &Simulation, servers: ServerSet) -> Self {
        let mut index = Self::default();
        let federation = &simulation.keys.federation;
        for sent in simulation.get_sent_messages() {
            let Message::Consensus(message) = &sent.message else { continue };
            if sent.recipients.len() == 1 || !servers.contains(sent.sender) {
                continue;
            }
            match message {
                ConsensusMessage::Vertex(vertex) => {
                    index.vertex_times.entry(vertex.round).or_default().push(sent.time);
                    if let Some(header) = vertex.batch {
                        index.proposals.entry(header).or_default().push((vertex.round, sent.time));
                    }
                }
                ConsensusMessage::Batch(payload) => {
                    let Ok(batch) = Batch::decode(&federation.id, payload.0.clone()) else {
                        continue;
                    };
                    for event in &batch.events {
                        index.batches.entry(event.get_id()).or_default().push(batch.header);
                    }
                }
                ConsensusMessage::CheckpointShare { share, .. } => {
                    let statement = simulation.keys.statements[sent.sender.as_usize()]
                        .lock()
                        .get(share)
                        .copied();
                    if let Some(Statement::Checkpoint(checkpoint)) = statement {
                        // Before round `gc_depth`, the GC round does not identify the commit's round.
                        let round = match checkpoint.gc_round {
                            Round(0) => Round(0),
                            gc_round => gc_round + federation.get_parameters().gc_depth,
                        };
                        let key = (checkpoint.log_size, round);
                        index.share_times.entry(key).or_default().push(sent.time);
                    }
                }
                _ => {}
            }
        }
        index
    }

    /// Returns the times between the median vertices of consecutive rounds.
    pub fn list_round_durations(&self) -> Vec<Duration> {
        let medians: Vec<_> = self.vertex_times.values().map(|times| get_median(times)).collect();
        medians.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).collect()
    }

    /// Returns the duration of each stage of the event `id` at `position`. Returns `None` if a
    /// liar has proposed it, or if its commit is one of the first `gc_depth` rounds.
    pub fn split_latency(
        &self,
        id: &EventId,
        position: Position,
        submitted_at: Duration,
        latency: Duration,
    ) -> Option<[Duration; 4]> {
        let ((_, round), share_times) = self.share_times.range((position, Round(0))..).next()?;
        let proposals =
            self.batches.get(id)?.iter().filter_map(|header| self.proposals.get(header));
        let (_, proposed_at) = proposals.flatten().filter(|(other, _)| other < round).max()?;
        let round_at = get_median(self.vertex_times.get(round)?);
        let served_at = submitted_at.checked_add(latency)?;
        let times = [submitted_at, *proposed_at, round_at, get_median(share_times), served_at];
        Some(std::array::from_fn(|stage| times[stage + 1].saturating_sub(times[stage])))
    }
}

fn get_median(sorted_times: &[Duration]) -> Duration {
    sorted_times[sorted_times.len() / 2]
}
