//! Chooses the server for each attempt, and avoids servers that have failed.

use crate::server_list::ServerList;
use rampart_client::ServerClient;
use rampart_types::{ServerIndex, api::Role, api::ServerState};
use rand::seq::SliceRandom;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::time::Duration;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Router {
    clients: Vec<ServerClient>,
    is_suspected: Vec<Arc<AtomicBool>>,
    /// The usable servers in random order. A server's clients move to its successor, so the load
    /// of a failed range of indexes spreads over the cluster.
    ring: Vec<ServerIndex>,
    /// For each server, its index in `ring`.
    ring_indexes: Vec<Option<usize>>,
}

impl Router {
    pub fn new(clients: Vec<ServerClient>, usable_servers: &ServerList) -> anyhow::Result<Self> {
        usable_servers.validate(clients.len())?;
        let mut ring: Vec<_> = usable_servers.iter().collect();
        anyhow::ensure!(!ring.is_empty(), "all servers are excluded");
        ring.shuffle(&mut rand::rng());
        let mut ring_indexes = vec![None; clients.len()];
        for (ring_index, server) in ring.iter().enumerate() {
            ring_indexes[server.as_usize()] = Some(ring_index);
        }
        let is_suspected = clients.iter().map(|_| Arc::default()).collect();
        Ok(Self { clients, is_suspected, ring, ring_indexes })
    }

    /// Returns the client for submissions to `server`.
    pub fn get_client(&self, server: ServerIndex) -> &ServerClient {
        &self.clients[server.as_usize()]
    }

    pub fn list_usable_servers(&self) -> Vec<ServerIndex> {
        self.ring.clone()
    }

    /// Returns `origin` unless it is suspected or not usable.
    pub fn select_first_server(&self, origin: ServerIndex) -> ServerIndex {
        match self.ring_indexes[origin.as_usize()] {
            Some(_) if !self.is_suspected[origin.as_usize()].load(Relaxed) => origin,
            _ => self.select_next_server(origin),
        }
    }

    /// Returns the first unsuspected successor of `server`, or its direct successor if all are
    /// suspected.
    pub fn select_next_server(&self, server: ServerIndex) -> ServerIndex {
        let ring_index = self.ring_indexes[server.as_usize()].unwrap_or(server.as_usize());
        let get_successor = |distance| self.ring[(ring_index + distance) % self.ring.len()];
        (1..=self.ring.len())
            .map(get_successor)
            .find(|successor| !self.is_suspected[successor.as_usize()].load(Relaxed))
            .unwrap_or_else(|| get_successor(1))
    }

    /// Returns up to `count` unsuspected predecessors of `origin`. Single retries go to its successors.
    pub fn list_hedge_servers(&self, origin: ServerIndex, count: usize) -> Vec<ServerIndex> {
        let ring_index = self.ring_indexes[origin.as_usize()].unwrap_or(origin.as_usize());
        let (earlier, later) = self.ring.split_at(ring_index % self.ring.len());
        let is_usable =
            |it: &ServerIndex| *it != origin && !self.is_suspected[it.as_usize()].load(Relaxed);
        later.iter().chain(earlier).rev().copied().filter(is_usable).take(count).collect()
    }

    /// Avoids `server` until its status shows that it works.
    pub fn suspect_server(&self, server: ServerIndex) {
        let is_suspected = self.is_suspected[server.as_usize()].clone();
        if is_suspected.swap(true, Relaxed) {
            return;
        }
        let client = self.get_client(server).clone();
        tokio::spawn(async move {
            let mut interval = MIN_PROBE_INTERVAL;
            while !client.get_status().await.is_ok_and(|reply| {
                reply.body.is_accepting_events
                    || reply.label.state == ServerState::Current && reply.body.role == Role::Member
            }) {
                tokio::time::sleep(interval).await;
                interval = MAX_PROBE_INTERVAL.min(2 * interval);
            }
            is_suspected.store(false, Relaxed);
        });
    }
}
