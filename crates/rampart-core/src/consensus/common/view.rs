//! The state that the components of consensus read.

use super::cpu_shortage::CpuShortage;
use super::timing::Timing;
use crate::consensus::dag::{Authors, Dag};
use crate::link::PeerTable;
use crate::{Context, Timestamp};
use rampart_types::{Committee, Parameters, Round, ServerSet};

/// The DAG and the links at the time of the current call. Only the machine changes them.
pub struct View {
    pub context: Context,
    pub now: Timestamp,
    pub dag: Dag,
    pub authors: Authors,
    pub peers: PeerTable,
    /// The peers that are followers, and so get no vertices, batches or shares (Y2).
    pub followers: ServerSet,
    pub timing: Timing,
    pub cpu_shortage: CpuShortage,
}

impl View {
    /// Returns the quorum arithmetic.
    pub fn get_committee(&self) -> Committee {
        self.context.federation.committee
    }

    /// Returns the protocol parameters.
    pub fn get_parameters(&self) -> &Parameters {
        self.context.federation.get_parameters()
    }

    /// Returns all servers but this one.
    pub fn get_other_servers(&self) -> ServerSet {
        let mut servers = self.context.federation.members;
        servers.remove(self.context.own_index);
        servers
    }

    /// Returns the other servers that are no followers.
    pub fn get_other_voters(&self) -> ServerSet {
        self.get_other_servers() - self.followers
    }

    /// Returns whether `servers` are a quorum with the followers, and none without them.
    pub fn needs_followers(&self, servers: ServerSet) -> bool {
        (servers.len() + 1..=(servers | self.followers).len())
            .contains(&self.get_committee().get_quorum())
    }

    /// Returns the round on which the DAG can be extended: its quorum round, or its floor after a join.
    pub fn get_base_round(&self) -> Round {
        self.dag.get_quorum_round().max(self.dag.get_floor())
    }

    /// Returns the round of the latest vertex that this server is known to have signed.
    pub fn get_own_round(&self) -> Round {
        self.authors.get_latest_round(self.context.own_index)
    }

    /// Returns the other servers that are excluded as equivocators (V8).
    pub fn get_excluded(&self) -> ServerSet {
        self.authors.get_excluded(self.get_base_round()) & self.get_other_servers()
    }
}
