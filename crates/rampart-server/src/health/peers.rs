//! Joins what the links and consensus know about each member.

use crate::{BuildId, PeerMismatch, ServerHandle};
use rampart_types::api::ServerDiagnostics;
use std::{collections::BTreeMap, time::Duration};

impl ServerHandle {
    /// Returns every member of the active configuration, this server included, in index order.
    pub(crate) fn list_server_diagnostics(&self) -> Vec<ServerDiagnostics> {
        let (configuration, consensus) = (self.get_configuration(), self.get_consensus_status());
        let peers: BTreeMap<_, _> =
            self.list_peers().into_iter().map(|peer| (peer.index, peer)).collect();
        let to_milliseconds = |duration: Duration| duration.as_micros() as f64 / 1e3;
        let servers = configuration.iter_members().map(|(index, member)| {
            let peer = peers.get(&index);
            let is_connected = peer.is_none_or(|peer| peer.is_connected);
            let lateness = consensus.lateness.authors.get(index.as_usize()).copied().flatten();
            ServerDiagnostics {
                index,
                name: member.name.clone(),
                is_connected,
                mismatched_protocol_version: match peer.and_then(|peer| peer.mismatch) {
                    Some(PeerMismatch::Protocol(version)) => Some(version),
                    _ => None,
                },
                latest_round: (consensus.latest_rounds.get(index.as_usize()).copied())
                    .unwrap_or_default(),
                round_trip_ms: peer.and_then(|peer| peer.round_trip).map(to_milliseconds),
                lateness_ms: lateness.filter(|_| is_connected).map(to_milliseconds),
                version: (peer.map_or(Some(BuildId::get_own()), |peer| peer.build_id))
                    .map(|build_id| build_id.to_string()),
                is_follower: peer
                    .map_or(consensus.is_follower, |_| consensus.follower_peers.contains(index)),
            }
        });
        servers.collect()
    }
}
