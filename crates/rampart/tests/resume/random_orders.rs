//! Steps, crashes, lost disks and damage in seeded random orders, followed by the documented steps.

use crate::local_federation::*;
use rampart_types::{Epoch, Position};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::fs;

/// The number of attempts that operators start at random.
const ATTEMPT_COUNT: usize = 4;

struct Scenario {
    federation: LocalFederation,
    random: ChaCha8Rng,
    /// Two of the four servers may lose their disks, so each certificate keeps an intact signer.
    unreliable_servers: Vec<usize>,
    corrupt_positions: Vec<Position>,
    history: Vec<String>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut scenario = Self {
            federation: LocalFederation::create(),
            random: ChaCha8Rng::seed_from_u64(seed),
            unreliable_servers: Vec::new(),
            corrupt_positions: Vec::new(),
            history: vec![format!("seed {seed}")],
        };
        scenario.unreliable_servers = scenario.draw_servers(2);
        scenario
    }

    /// Returns up to `count` servers in a random order.
    fn draw_servers(&mut self, count: usize) -> Vec<usize> {
        let mut servers = ALL_SERVERS.to_vec();
        servers.shuffle(&mut self.random);
        servers.truncate(count);
        servers
    }

    fn run_servers(&mut self) {
        let (count, tick_count) =
            (self.random.random_range(3..=4), self.random.random_range(5..60));
        let servers = self.draw_servers(count);
        self.history.push(format!("run {servers:?}"));
        if self.random.random_bool(0.5) {
            self.federation.download_log(&servers);
        }
        if self.random.random_bool(0.7) {
            // Three servers wait for the fourth before they sign.
            self.federation.run_under_load(&servers, tick_count + 400 * (4 - count));
        }
    }

    fn inject_fault(&mut self) {
        let index = self.random.random_range(0..SERVER_COUNT);
        match self.random.random_range(0..8) {
            0..3 => self.run_servers(),
            3..5 => {
                let index = self.unreliable_servers[index % 2];
                self.history.push(format!("wipe {index}"));
                self.federation.wipe(index);
            }
            5..7 => self.corrupt_entry(index),
            _ => {
                let epoch = Epoch(self.random.random_range(0..3));
                let is_accepted = self.federation.follow_epoch(index, epoch).is_ok();
                self.history.push(format!("follow {epoch} on {index}: {is_accepted}"));
            }
        }
    }

    /// Corrupts an entry of which a reliable server keeps a copy.
    fn corrupt_entry(&mut self, index: usize) {
        let position =
            Position(self.random.random_range(1..=self.federation.receipts.len() as u64));
        let has_copy = ALL_SERVERS.into_iter().any(|other| {
            other != index
                && !self.unreliable_servers.contains(&other)
                && self.federation.read_head(other).is_some_and(|head| head.log_size >= position)
        });
        // Adjacent entries may share a block.
        let is_distant = self.corrupt_positions.iter().all(|it| it.0.abs_diff(position.0) > 1);
        if has_copy && is_distant && self.federation.corrupt_entry(index, position) {
            self.corrupt_positions.push(position);
            self.history.push(format!("corrupt position {position} on {index}"));
        }
    }

    /// Runs a step, which may crash before it has replaced `epoch.json`.
    fn run_step(&mut self, (name, step): (&str, Step), attempt: usize, index: usize) -> bool {
        let epoch_path = self.federation.homes[index].get_epoch_path();
        let share_path =
            self.federation.get_attempt_directory(attempt).join(format!("signature-{index}.bin"));
        let (epoch_file, has_share) = (fs::read(&epoch_path), share_path.exists());
        let result = self.federation.try_step(step, attempt, index).map(drop);
        self.history.push(format!("{name} of attempt {attempt} on {index}: {result:?}"));
        if result.is_ok() && matches!(name, "sign" | "finish") && self.random.random_bool(0.1) {
            self.history.push("crash".to_owned());
            match epoch_file {
                Ok(bytes) => fs::write(epoch_path, bytes).unwrap(),
                Err(_) => fs::remove_file(epoch_path).unwrap(),
            }
            if !has_share && name == "sign" {
                fs::remove_file(share_path).unwrap();
            }
        }
        result.is_ok()
    }

    /// Lets some operators run each step, between faults and late steps of other attempts.
    fn run_attempt(&mut self, attempt: usize) {
        let steps = [("export", EXPORT), ("plan", PLAN), ("sign", SIGN), ("finish", FINISH)];
        for (step, min_count) in steps.into_iter().zip([3, 4, 1, 0]) {
            let count = self.random.random_range(min_count..=5);
            for index in self.draw_servers(count) {
                if self.random.random_bool(0.15) {
                    self.inject_fault();
                }
                if self.random.random_bool(0.25) {
                    let late_step = steps[self.random.random_range(2..4)];
                    let late_attempt = self.random.random_range(0..=attempt);
                    let late_server = self.random.random_range(0..SERVER_COUNT);
                    self.run_step(late_step, late_attempt, late_server);
                }
                if self.run_step(step, attempt, index) && step.0 == "plan" {
                    break;
                }
            }
        }
    }

    /// Follows "Servers in different epochs" of `docs/resume.md` and the steps of a resume.
    fn resume_with_all_operators(&mut self, attempt: usize) {
        let federation = &mut self.federation;
        let heads = ALL_SERVERS.map(|index| federation.read_head(index).map(|it| it.commit_index));
        let epoch = heads.into_iter().max().flatten().unwrap_or_default().get_epoch();
        ALL_SERVERS.into_iter().for_each(|it| drop(federation.follow_epoch(it, epoch).unwrap()));
        federation.download_log(&ALL_SERVERS);
        federation.run_steps(EXPORT, attempt, &ALL_SERVERS);
        let planner = ALL_SERVERS
            .into_iter()
            .max_by_key(|index| federation.read_head(*index).map(|it| it.commit_index));
        let steps = [("plan", PLAN), ("sign", SIGN), ("finish", FINISH)];
        for ((name, step), servers) in
            steps.into_iter().zip([planner.as_slice(), &ALL_SERVERS, &ALL_SERVERS])
        {
            for &index in servers {
                let mut result = federation.try_step(step, attempt, index).map(drop);
                // No server has served the further entries of a plan without a quorum. And a damaged
                // log counts as a third lost disk. `run` checks that neither option voids an entry.
                if let Err(message) = &result
                    && message.contains("may void receipts")
                    && message.split("\n- ").skip(1).all(|reason| {
                        reason.contains("this server has signed the plan of epoch")
                            || reason.contains("have lost their disks and are a quorum")
                    })
                {
                    let size = message.rsplit(' ').next().and_then(|it| it.parse().ok());
                    federation.discard_after = size.map(Position);
                    result = federation.try_step(step, attempt, index).map(drop);
                    federation.discard_after = None;
                }
                self.history.push(format!("final {name} on {index}: {result:?}"));
            }
        }
    }

    fn run(&mut self) {
        self.federation.save_events(&ALL_SERVERS, 6);
        for attempt in 0..self.random.random_range(1..=ATTEMPT_COUNT) {
            self.run_servers();
            self.run_attempt(attempt);
        }
        // A repair may extend a log into a later epoch, which takes a second attempt.
        for attempt in ATTEMPT_COUNT..ATTEMPT_COUNT + 2 {
            if self.federation.try_save_events(&ALL_SERVERS, SERVER_COUNT) {
                break;
            }
            self.resume_with_all_operators(attempt);
        }
        self.federation.expect_complete_logs();
    }
}

impl Drop for Scenario {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.history.join("\n"));
        }
    }
}

/// `RAMPART_RESUME_SEEDS=FIRST..END` selects other seeds.
#[test]
fn documented_steps_restore_every_entry_after_any_order_of_steps_and_faults() {
    let seeds = std::env::var("RAMPART_RESUME_SEEDS").unwrap_or("0..16".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    seeds.into_par_iter().for_each(|seed| Scenario::new(seed).run());
}
