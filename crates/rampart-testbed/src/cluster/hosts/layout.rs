//! Which host runs which servers, and which host sends which events.

use crate::cluster::load::Replacement;
use crate::server_list::ServerList;
use anyhow::{Context, Result, bail, ensure};
use rampart_server::files::read_json;
use rampart_storage::atomic_file::replace_file;
use rampart_types::{MAX_SERVER_COUNT, ServerIndex};
use serde::{Deserialize, Serialize};
use std::{ops::Range, path::Path};

/// The file in a host's directory that holds its [`Layout`].
pub(super) const LAYOUT_FILE_NAME: &str = "hosts.json";
const LAYOUT_VERSION: u32 = 1;

/// The host list, as seen from one host.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    version: u32,
    pub host_index: usize,
    pub hosts: Vec<Host>,
    /// The founders that get a joiner on their host. The joiners are numbered after all founders, in this order.
    #[serde(default)]
    replaced_servers: Vec<ServerIndex>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Host {
    pub name: String,
    /// Servers are numbered consecutively in the order of the host list.
    pub servers: Range<u16>,
}

impl Layout {
    /// Parses a host list. Each line is `HOST` or `HOST SERVER_COUNT`, and `#` starts a comment.
    pub fn parse(text: &str, host_index: usize, servers_per_host: u16) -> Result<Self> {
        let (mut hosts, mut next_server) = (Vec::new(), 0u16);
        for (line, line_number) in text.lines().zip(1..) {
            let fields: Vec<_> =
                line.split('#').next().unwrap_or_default().split_whitespace().collect();
            let (name, server_count) = match fields[..] {
                [] => continue,
                [name] => (name, servers_per_host),
                [name, count] if let Ok(count) = count.parse() => (name, count),
                _ => bail!(
                    "line {line_number} of the host list is not `HOST` or `HOST SERVER_COUNT`"
                ),
            };
            let servers = next_server..next_server.saturating_add(server_count);
            next_server = servers.end;
            hosts.push(Host { name: name.to_owned(), servers });
        }
        ensure!(
            host_index < hosts.len(),
            "host index is {host_index}, but the list has {} hosts",
            hosts.len()
        );
        ensure!(
            usize::from(next_server) <= MAX_SERVER_COUNT,
            "the hosts have more than {MAX_SERVER_COUNT} servers"
        );
        Ok(Self { version: LAYOUT_VERSION, host_index, hosts, replaced_servers: Vec::new() })
    }

    /// Adds a joiner for each of the founders `servers`.
    pub fn add_joiners(&mut self, servers: &ServerList) -> Result<()> {
        let founder_count = self.count_founders();
        servers.validate(founder_count)?;
        ensure!(
            founder_count + servers.0.len() <= MAX_SERVER_COUNT,
            "founders and joiners are more than {MAX_SERVER_COUNT} servers"
        );
        self.replaced_servers = servers.iter().collect();
        Ok(())
    }

    fn count_founders(&self) -> usize {
        self.hosts.last().map_or(0, |host| host.servers.end.into())
    }

    pub fn list_replacements(&self) -> Vec<Replacement> {
        let pairs = self.replaced_servers.iter().zip(self.count_founders() as u16..);
        pairs
            .map(|(founder, index)| Replacement { founder: *founder, joiner: ServerIndex(index) })
            .collect()
    }

    /// Returns the index of the host that runs `server`.
    pub fn find_host_index(&self, server: ServerIndex) -> usize {
        let joiner_offset = server.as_usize().checked_sub(self.count_founders());
        let founder = joiner_offset.map_or(server, |offset| self.replaced_servers[offset]);
        self.hosts.partition_point(|host| host.servers.end <= founder.0)
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let layout: Self = read_json(&directory.join(LAYOUT_FILE_NAME), "host layout")
            .context("run `hosts prepare` first")?;
        ensure!(
            layout.version == LAYOUT_VERSION,
            "{LAYOUT_FILE_NAME} has version {}; expected {LAYOUT_VERSION}",
            layout.version
        );
        ensure!(
            layout.host_index < layout.hosts.len(),
            "{LAYOUT_FILE_NAME} has an invalid host_index"
        );
        Ok(layout)
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        Ok(replace_file(&directory.join(LAYOUT_FILE_NAME), &serde_json::to_vec_pretty(self)?[..])?)
    }

    pub fn list_local_founders(&self) -> ServerList {
        self.hosts[self.host_index].servers.clone().map(ServerIndex).collect()
    }

    pub fn list_local_servers(&self) -> ServerList {
        let servers = ServerList::list_all(self.count_founders() + self.replaced_servers.len());
        servers.iter().filter(|server| self.find_host_index(*server) == self.host_index).collect()
    }

    /// Returns the part of `origin_rates` that this host sends. Every host computes the same
    /// division.
    ///
    /// A host sends the events of its own servers, least busy first, up to `max_host_rate`. The
    /// rest goes to the following hosts, which are usually nearby.
    pub fn select_origin_rates(
        &self,
        origin_rates: &[(ServerIndex, f64)],
        max_host_rate: f64,
    ) -> Vec<(ServerIndex, f64)> {
        let (host_count, total_rate) =
            (self.hosts.len(), origin_rates.iter().map(|(_, rate)| rate).sum::<f64>());
        let mut spare_rates = vec![max_host_rate.max(total_rate / host_count as f64); host_count];
        let mut remaining: Vec<_> = origin_rates
            .iter()
            .map(|&(origin, rate)| (origin, self.find_host_index(origin), rate))
            .collect();
        remaining.sort_by(|first, second| first.2.total_cmp(&second.2));
        let mut selected = Vec::new();
        for distance in 0..host_count {
            for (origin, own_host_index, rate) in &mut remaining {
                let host_index = (*own_host_index + distance) % host_count;
                let taken_rate = rate.min(spare_rates[host_index]);
                *rate -= taken_rate;
                spare_rates[host_index] -= taken_rate;
                if host_index == self.host_index && taken_rate > 0.0 {
                    selected.push((*origin, taken_rate));
                }
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Shape;

    #[test]
    fn host_list_numbers_servers_consecutively() {
        let text = "a\n\n# comment\nb 0 # load only\r\nc 2\n";
        let list_servers =
            |index| Layout::parse(text, index, 3).unwrap().list_local_servers().to_string();
        assert_eq!([0, 1, 2].map(list_servers), ["0,1,2", "", "3,4"]);
        assert!(Layout::parse(text, 3, 3).is_err());
        assert!(Layout::parse("a\nb two", 0, 3).unwrap_err().to_string().contains("line 2"));
    }

    #[test]
    fn hosts_together_send_each_origin_rate_within_their_limit() {
        let origin_rates =
            Shape::default().compute_origin_rates(5, 30_000.0, &"0-399".parse().unwrap());
        let mut sent_rates = [0.0; 400];
        for host_index in 0..100 {
            let layout = Layout::parse(&"host\n".repeat(100), host_index, 4).unwrap();
            let selected = layout.select_origin_rates(&origin_rates, 2000.0);
            assert!(selected.iter().map(|(_, rate)| rate).sum::<f64>() < 2000.001);
            selected.iter().for_each(|(origin, rate)| sent_rates[origin.as_usize()] += rate);
        }
        assert!(
            origin_rates
                .iter()
                .all(|(origin, rate)| (sent_rates[origin.as_usize()] - rate).abs() < 1e-6)
        );
    }
}
