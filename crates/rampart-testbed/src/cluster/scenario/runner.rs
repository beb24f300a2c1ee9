//! Runs the steps of a scenario in order, and checks its expectations.

use super::{faults::FaultInjector, file::Step};
use crate::cluster::load::Session;
use crate::server_list::ServerList;
use anyhow::{Context, Result, bail, ensure};
use rampart_types::{
    ServerIndex,
    api::{Labelled, Status},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Long enough that a slow machine does not fail an expectation. The checker limits latency.
pub(super) const EXPECTATION_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Runner {
    pub faults: FaultInjector,
    pub session: Arc<Session>,
}

impl Runner {
    pub async fn run_steps(&mut self, steps: &[Step]) -> Result<()> {
        for step in steps {
            if let Step::Repeat { count, steps } = step {
                for _ in 0..*count {
                    Box::pin(self.run_steps(steps)).await?;
                }
            } else {
                eprintln!(
                    "{:7.2} s  {step:?}",
                    self.session.recorder.clock.get_time() as f64 / 1e3
                );
                self.run_step(step).await.with_context(|| format!("step {step:?} failed"))?;
            }
        }
        Ok(())
    }

    async fn run_step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Sleep { duration_ms } => {
                tokio::time::sleep(Duration::from_millis(*duration_ms)).await
            }
            Step::ExpectCommits { servers } => self.expect_commits(servers).await?,
            Step::ExpectNoCommits { duration_ms } => {
                self.expect_no_commits(Duration::from_millis(*duration_ms)).await?
            }
            Step::ExpectState { servers, states } => {
                self.wait_for_all(servers, |status| states.contains(&status.label.state)).await?;
            }
            Step::ExpectAdvance { servers } => {
                for server in servers.iter() {
                    let initial =
                        self.wait_for_any(&[server], |_| true).await?.label.committed_position;
                    self.wait_for_any(&[server], |status| {
                        status.label.committed_position > initial
                    })
                    .await?;
                }
            }
            Step::ExpectDay { servers, day } => {
                self.wait_for_all(servers, |status| status.label.day.0 >= *day).await?
            }
            Step::ExpectHaltReason { servers, text } => {
                let has_reason = |status: &Labelled<Status>| {
                    status.body.halt_reason.as_ref().is_some_and(|reason| reason.contains(text))
                };
                self.wait_for_all(servers, has_reason).await?;
            }
            Step::ExpectLog { servers, text, timeout_ms } => {
                let timeout = timeout_ms.map_or(EXPECTATION_TIMEOUT, Duration::from_millis);
                self.expect_log(servers, text, timeout).await?
            }
            Step::ExpectEquivocators { servers, equivocators } => {
                let names_all = |status: &Labelled<Status>| {
                    equivocators.iter().all(|server| status.body.equivocators.contains(&server))
                };
                self.wait_for_any(&servers.iter().collect::<Vec<_>>(), names_all).await?;
            }
            Step::ExpectNoEquivocators { servers } => {
                for server in servers.iter() {
                    let equivocators =
                        self.wait_for_any(&[server], |_| true).await?.body.equivocators;
                    ensure!(equivocators.is_empty(), "server {server} names {equivocators:?}");
                }
            }
            fault => self.faults.apply_step(fault)?,
        }
        Ok(())
    }

    async fn expect_commits(&mut self, servers: &ServerList) -> Result<()> {
        let (start_ms, started_at) = (self.session.recorder.clock.get_time(), Instant::now());
        loop {
            match self.session.recorder.get_latest_saved() {
                Some((send_time_ms, position)) if send_time_ms > start_ms => {
                    return self
                        .wait_for_all(servers, |status| status.label.committed_position >= position)
                        .await;
                }
                _ => ensure!(
                    started_at.elapsed() < EXPECTATION_TIMEOUT,
                    "no new event was saved in {EXPECTATION_TIMEOUT:?}"
                ),
            }
            self.faults.cluster.check_processes()?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn expect_log(
        &mut self,
        servers: &ServerList,
        text: &str,
        timeout: Duration,
    ) -> Result<()> {
        let started_at = Instant::now();
        for server in servers.iter() {
            while !self.faults.cluster.read_log(server)?.contains(text) {
                ensure!(
                    started_at.elapsed() < timeout,
                    "server {server} has not logged {text:?} in {timeout:?}"
                );
                self.faults.cluster.check_processes()?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Earlier events may still commit, from messages that were delivered before the fault.
    async fn expect_no_commits(&self, duration: Duration) -> Result<()> {
        let start_ms = self.session.recorder.clock.get_time();
        tokio::time::sleep(duration).await;
        match self.session.recorder.get_latest_saved() {
            Some((send_time_ms, position)) if send_time_ms > start_ms => {
                bail!("an event sent at {send_time_ms} ms was saved at position {position}")
            }
            _ => Ok(()),
        }
    }

    async fn wait_for_all(
        &mut self,
        servers: &ServerList,
        is_expected: impl Fn(&Labelled<Status>) -> bool,
    ) -> Result<()> {
        for server in servers.iter() {
            self.wait_for_any(&[server], &is_expected).await?;
        }
        Ok(())
    }

    async fn wait_for_any(
        &mut self,
        servers: &[ServerIndex],
        is_expected: impl Fn(&Labelled<Status>) -> bool,
    ) -> Result<Labelled<Status>> {
        let started_at = Instant::now();
        for server in servers.iter().cycle() {
            match self.session.get_client(*server).get_status().await {
                Ok(status) if is_expected(&status) => return Ok(status),
                reply => ensure!(
                    started_at.elapsed() < EXPECTATION_TIMEOUT,
                    "after {EXPECTATION_TIMEOUT:?}, the status of server {server} is {reply:?}"
                ),
            }
            self.faults.cluster.check_processes()?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("the step names no server")
    }
}
