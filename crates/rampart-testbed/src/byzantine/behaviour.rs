//! The named behaviours of liars.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// One way to deviate from the protocol. A liar may combine several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// Signs two versions of every round, and shows each to half of the honest servers.
    Equivocate,
    /// Like `equivocate`, but one liar at a time, so that each exclusion starts separately.
    EquivocateInTurn,
    /// Signs many versions of every round, which reference the accomplices' forks.
    ForkBomb,
    /// Also sends signed vertices of future rounds with invented parents.
    FutureVertices,
    /// Announces batches and never sends them.
    WithholdBatches,
    /// Proposes batches with a swapped body or signature, or with malformed bytes.
    ForgeBatches,
    /// Discards forwarded events without a refusal.
    DropForwards,
    /// Proposes forwarded events in batches that only accomplices receive and acknowledge.
    BatchForAccomplices,
    /// Reveals each vertex to a few honest servers at the end of its round, and to the rest later.
    RevealLate,
    /// Reveals each vertex only to `f + 1` honest servers or fewer.
    RevealSelectively,
    /// Sends invalid coin, checkpoint and day shares.
    BadShares,
    /// Sends no checkpoint or day shares, and empty coin shares.
    NoShares,
    /// Acknowledges no batch.
    NoAcks,
    /// Never references, acknowledges or answers the honest server with the lowest index.
    Censor,
    /// Proposes other servers' events again, and repeats old messages and day certificates.
    Replay,
    /// Sends batches of the maximum size, forwarded events and requests as fast as rounds allow.
    Flood,
    /// Answers no request for vertices, parents, batches or certificates.
    IgnoreRequests,
    /// Answers a starting server with false rounds and with its oldest or a forged vertex. Reports an
    /// empty log to freshness probes.
    FalseRecovery,
    /// Serves altered entries, day proofs and certificates, and overstates its log to freshness probes.
    FalseHistory,
    /// Serves no history, or one entry at a time after a long delay.
    StallHistory,
    /// Computes each day's hash chain without waiting for a worker, and signs the day's end at once.
    FastHash,
    /// Runs the day clock 100 times too fast.
    RaceClock,
    /// Like `flood`, but with batches and forwards of the largest size and rate that earn no ban.
    FloodWithinRules,
    /// Sends nothing to a fixed part of the honest servers, or gets banned by that part alone.
    WithholdFromSome,
    /// Sends nothing to a part of the honest servers that each liar draws anew every few rounds.
    WithholdInTurn,
    /// Sends the largest batches of new valid events to two honest servers, and answers no request
    /// for a batch.
    BatchForTwo,
    /// Like `batch-for-two`, to one honest server.
    BatchForOne,
    /// Like `batch-for-two`, to as many honest servers as make a majority with the liars.
    BatchForMajority,
    /// Like `batch-for-two`, to just under half of the honest servers.
    BatchForHalf,
    /// Like `batch-for-two`, to as many honest servers as make a quorum with the liars.
    BatchForQuorum,
    /// Like `batch-for-two`, to all honest servers but one.
    BatchForAllButOne,
    /// Makes `batch-for-two` and its variants choose other recipients for each batch.
    RotateTargets,
    /// Makes `batch-for-two`, its variants and `flood-within-rules` exceed the author rate.
    ExceedLimits,
    /// Makes `batch-for-two` and its variants acknowledge the liars' batches of 32 rounds together.
    DelayAcks,
    /// Makes `batch-for-two` and its variants send the batches of 32 rounds together.
    DelayBatches,
    /// Makes `batch-for-two` and its variants answer the requests for seven of eight batches, so that
    /// the liars keep their rank as sources.
    AnswerMostRequests,
    /// Asks all peers to pin its newest batch in every round, and claims to hold it.
    FalsePins,
    /// Like `equivocate`, but each liar draws its own halves, and none passes on a proof.
    EquivocateRandomly,
    /// Like `equivocate-randomly`, with a separate version for each honest server.
    EquivocatePerServer,
    /// Reveals each vertex only to one honest server, the same for all colluding peers.
    RevealToOne,
    /// Reports every honest author as withholding, and announces vertices that it does not supply.
    FalseReports,
    /// Signs vertices with the most edges and edge groups that are valid.
    WideVertices,
    /// Delays each vertex to a changing half of the honest servers by up to three rounds.
    RandomDelays,
    /// Makes each peer measure a round trip between zero and an hour. A process instead waits for a
    /// round trip of 5 s, announces a vertex to that peer, sends it only to the others, and falls silent.
    FalseRoundTrips,
    /// Relays single events, which follow a timeout, and discards other forwards. A third of the
    /// Byzantine servers starts at the onset, and each further third when the retries arrive.
    DropRetries,
    /// Refuses each forward just before its origin's timeout.
    RefuseForwardsLate,
    /// Forwards new valid events to every honest server in every round, whatever they refuse.
    FloodForwards,
    /// Passes the vertices of `f` honest authors on at once, so that they overtake their broadcasts.
    RelayVertices,
    /// Delays each vertex to all honest servers by four measured rounds, from ten rounds after the onset.
    SlowVertices,
    /// Makes the floods request only the largest batches, and no more than a holder queues. No request
    /// is refused, and the replies use the flooder's whole share of the uplink.
    RequestLargeBatches,
    /// Limits the `reveal` and `withhold` behaviours for vertices to 4 of every 48 rounds.
    Intermittent,
    /// Like `intermittent`, but each server has its own phase.
    Staggered,
    /// Like `equivocate-in-turn`, with turns of one round, and no liar passes on a proof.
    TwinEachRound,
    /// Like `reveal-selectively`, for one liar's vertex in each round. The other liars reference it.
    HideEachRound,
    /// Takes one of the other behaviours, by the liar's rank among its accomplices.
    Mix,
}

impl Behaviour {
    /// Returns every behaviour except [`Behaviour::Mix`].
    pub fn list_concrete() -> &'static [Self] {
        Self::value_variants().split_last().map_or(&[], |(_, concrete)| concrete)
    }

    /// Returns the behaviours of [`Behaviour::Mix`]: those that deviate without another one, and that
    /// need no accomplice with the same behaviour for each round.
    pub fn list_mixed() -> Vec<Self> {
        let is_mixed = |it: &Self| {
            !it.is_modifier() && !matches!(it, Self::TwinEachRound | Self::HideEachRound)
        };
        Self::list_concrete().iter().copied().filter(is_mixed).collect()
    }

    /// Returns whether the behaviour only changes other ones.
    pub fn is_modifier(self) -> bool {
        use Behaviour::*;
        matches!(
            self,
            RotateTargets
                | ExceedLimits
                | DelayAcks
                | DelayBatches
                | AnswerMostRequests
                | RequestLargeBatches
                | Intermittent
                | Staggered
        )
    }

    /// Returns whether the behaviour needs vertices that an honest proposer would not sign.
    pub(super) fn needs_own_proposer(self) -> bool {
        use Behaviour::*;
        matches!(
            self,
            Equivocate
                | EquivocateInTurn
                | EquivocateRandomly
                | EquivocatePerServer
                | TwinEachRound
                | FalseReports
                | WideVertices
                | ForkBomb
                | WithholdBatches
                | ForgeBatches
                | BatchForAccomplices
                | NoAcks
                | Censor
                | Replay
                | Flood
                | FloodWithinRules
                | BatchForTwo
                | BatchForOne
                | BatchForMajority
                | BatchForHalf
                | BatchForQuorum
                | BatchForAllButOne
        )
    }
}

impl std::fmt::Display for Behaviour {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = self.to_possible_value().ok_or(std::fmt::Error)?;
        formatter.write_str(value.get_name())
    }
}
