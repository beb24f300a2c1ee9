//! Applies the fault steps, and records for each server when a fault holds it back.

use super::{cluster::ScenarioCluster, disk, file::Step};
use crate::cluster::history::{Fault, Record};
use crate::cluster::load::Recorder;
use crate::cluster::network::Direction;
use crate::server_list::ServerList;
use anyhow::{Result, ensure};
use rampart::cluster::{LOG_FILE_NAME, Signal, stop_servers};
use rampart_types::ServerIndex;
use std::{collections::BTreeSet, fs, path::PathBuf, sync::Arc, time::Duration};

/// The room that a full disk leaves for the server's own report of it.
const LOG_RESERVE_BYTES: u64 = 4096;

/// What keeps a server from following the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Stopped,
    Paused,
    FullDisk,
    Partition,
    Bandwidth,
}

pub(super) struct FaultInjector {
    pub cluster: ScenarioCluster,
    recorder: Arc<Recorder>,
    causes: BTreeSet<(ServerIndex, Cause)>,
}

impl FaultInjector {
    pub fn new(cluster: ScenarioCluster, recorder: Arc<Recorder>) -> Self {
        Self { cluster, recorder, causes: BTreeSet::new() }
    }

    /// Applies `step`, which must be a fault.
    pub fn apply_step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Kill { servers } => self.stop_servers(servers, Signal::KILL),
            Step::Terminate { servers } => self.stop_servers(servers, Signal::TERM),
            Step::Start { servers } => self.start_servers(servers),
            Step::Restart { servers } => {
                self.stop_servers(servers, Signal::KILL).and_then(|()| self.start_servers(servers))
            }
            Step::Pause { servers } => self.signal_servers(servers, Signal::STOP),
            Step::Resume { servers } => self.signal_servers(servers, Signal::CONT),
            Step::StartTwin { servers } => {
                servers.iter().try_for_each(|server| self.cluster.start_twin(server))
            }
            Step::LimitCpu { servers, cores } => {
                servers.iter().try_for_each(|server| self.cluster.limit_cpu(server, *cores))
            }
            Step::WipeDisk { servers } => {
                self.change_disks(servers, true, |data| Ok(fs::remove_dir_all(data)?))
            }
            Step::SaveDisk { servers } => servers.iter().try_for_each(|server| {
                let data = self.cluster.get_home(server).get_data_directory();
                self.cluster.copy_while_paused(server, &data, &data.with_extension("saved"))
            }),
            Step::RestoreDisk { servers } => self.change_disks(servers, true, |data| {
                disk::copy_directory(&data.with_extension("saved"), &data)
            }),
            Step::CorruptDisk { servers, file_prefix } => {
                self.change_disks(servers, true, |data| disk::corrupt_files(&data, file_prefix))
            }
            Step::TearTail { servers, tail } => {
                self.change_disks(servers, false, |data| disk::tear_tails(&data, *tail))
            }
            Step::FillDisk { servers } => {
                servers.iter().try_for_each(|server| self.fill_disk(server))
            }
            // A halted server stays behind until it restarts.
            Step::FreeDisk { servers } => servers.iter().try_for_each(|server| {
                disk::limit_file_size(self.cluster.get_process(server)?.get_pid(), None)
            }),
            _ => {
                self.change_network(step);
                Ok(())
            }
        }
    }

    fn change_network(&mut self, step: &Step) {
        let all_servers = ServerList::list_all(self.cluster.cluster.servers.len());
        let network = self.cluster.network.as_ref().expect("a network step implies a network");
        let links = network.links.clone();
        match step {
            Step::Partition { sides, one_way } => {
                let largest_index = (0..sides.len()).max_by_key(|index| sides[*index].0.len());
                for server in all_servers.iter() {
                    let side_index = sides.iter().position(|side| side.contains(server));
                    self.set_cause(
                        server,
                        Cause::Partition,
                        side_index.is_some() && side_index != largest_index,
                    );
                }
                links.partition_sides(sides, *one_way);
            }
            Step::DegradeLinks { servers, delay_ms, loss_fraction, bytes_per_second } => {
                for server in servers.iter() {
                    self.set_cause(server, Cause::Bandwidth, bytes_per_second.is_some());
                    let delay = Duration::from_millis(*delay_ms);
                    links.degrade_links(server, delay, *loss_fraction);
                    links.set_rate(server, Direction::Uplink, *bytes_per_second);
                    links.set_rate(server, Direction::Downlink, *bytes_per_second);
                }
            }
            Step::SetRates { servers, uplink_bytes_per_second, downlink_bytes_per_second } => {
                for server in servers.iter() {
                    links.set_rate(server, Direction::Uplink, *uplink_bytes_per_second);
                    links.set_rate(server, Direction::Downlink, *downlink_bytes_per_second);
                }
            }
            Step::DelayLink { sender, receiver, delay_ms } => {
                let delay = Duration::from_millis(*delay_ms);
                links.delay_link(ServerIndex(*sender), ServerIndex(*receiver), delay);
            }
            Step::Heal {} => {
                links.heal_links();
                for server in all_servers.iter() {
                    self.set_cause(server, Cause::Partition, false);
                    self.set_cause(server, Cause::Bandwidth, false);
                }
            }
            _ => unreachable!("{step:?} is not a fault"),
        }
    }

    fn stop_servers(&mut self, servers: &ServerList, signal: Signal) -> Result<()> {
        self.cluster.check_processes()?;
        for server in servers.iter() {
            self.set_cause(server, Cause::Stopped, true);
            self.set_cause(server, Cause::Paused, false);
            self.set_cause(server, Cause::FullDisk, false);
            self.cluster.send_signal(server, signal)?;
        }
        let processes = servers.iter().filter_map(|server| self.cluster.processes.remove(&server));
        stop_servers(&mut processes.collect::<Vec<_>>())
    }

    fn start_servers(&mut self, servers: &ServerList) -> Result<()> {
        for server in servers.iter() {
            self.cluster.start_server(server)?;
            self.set_cause(server, Cause::Stopped, false);
        }
        Ok(())
    }

    fn signal_servers(&mut self, servers: &ServerList, signal: Signal) -> Result<()> {
        for server in servers.iter() {
            self.set_cause(server, Cause::Paused, signal == Signal::STOP);
            self.cluster.send_signal(server, signal)?;
        }
        Ok(())
    }

    fn change_disks(
        &mut self,
        servers: &ServerList,
        loses_synced_data: bool,
        change: impl Fn(PathBuf) -> Result<()>,
    ) -> Result<()> {
        for server in servers.iter() {
            ensure!(
                !self.cluster.processes.contains_key(&server),
                "server {server} must be stopped first"
            );
            change(self.cluster.get_home(server).get_data_directory())?;
            if loses_synced_data {
                self.record_fault(server, Fault::DiskChanged);
            }
        }
        Ok(())
    }

    fn fill_disk(&mut self, server: ServerIndex) -> Result<()> {
        self.set_cause(server, Cause::FullDisk, true);
        let log_bytes =
            fs::metadata(self.cluster.get_home(server).get_directory().join(LOG_FILE_NAME))?.len();
        disk::limit_file_size(
            self.cluster.get_process(server)?.get_pid(),
            Some(log_bytes + LOG_RESERVE_BYTES),
        )
    }

    fn set_cause(&mut self, server: ServerIndex, cause: Cause, is_active: bool) {
        let has_fault =
            |causes: &BTreeSet<(ServerIndex, Cause)>| causes.iter().any(|entry| entry.0 == server);
        let had_fault = has_fault(&self.causes);
        if is_active {
            self.causes.insert((server, cause));
        } else {
            self.causes.remove(&(server, cause));
        }
        if had_fault != has_fault(&self.causes) {
            self.record_fault(server, if had_fault { Fault::Ended } else { Fault::Started });
        }
    }

    fn record_fault(&self, server: ServerIndex, fault: Fault) {
        self.recorder.add_record(Record::Fault {
            server,
            time_ms: self.recorder.clock.get_time(),
            fault,
        });
    }
}
