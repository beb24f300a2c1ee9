//! More than `f` lost disks, forks and upgrades, on real processes and on a simulated clock.

mod consent;
mod erased_plans;
mod evidence;
mod local_federation;
mod lost_disks;
mod mirrors;
mod moved_homes;
mod orders;
mod previous_release;
mod random_orders;
mod refusals;
mod restored_homes;
mod split_attempts;
#[path = "../support/mod.rs"]
mod support;
mod switches;
mod upgrade;

use serde_json::Value;
use std::{fs, path::Path};
use support::command::{CommandResult, RunningCommand};
use support::{TestCluster, wait_until};

impl TestCluster {
    fn run_command(&self, arguments: &str) -> CommandResult {
        self.start_command(arguments).wait_for_result()
    }

    fn start_command(&self, arguments: &str) -> RunningCommand {
        RunningCommand::start(self.get_directory(), arguments)
    }

    fn run_step(&self, step: &str, index: usize) -> CommandResult {
        self.run_command(&format!("resume {step} --json --home server-{index} --dir resume"))
    }

    #[track_caller]
    fn run_steps(&self, step: &str, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.run_step(step, index).expect_json(0);
        }
    }

    /// Returns the option with which the refusal of a step ends.
    #[track_caller]
    fn expect_refusal(&self, step: &str, index: usize, cause: &str) -> String {
        let refusal = self.run_step(step, index);
        refusal.expect_failure(1, cause);
        refusal.stderr[refusal.stderr.rfind("--discard-after").unwrap()..].trim_end().to_owned()
    }

    /// Returns the status of a server, or null if it does not answer.
    fn fetch_status(&self, index: usize) -> Value {
        let result = self.run_command(&format!("status --json --server {}", self.get_url(index)));
        if result.exit_code == Some(0) { result.expect_json(0) } else { Value::Null }
    }

    fn has_cause(&self, index: usize, code: &str) -> bool {
        let status = self.fetch_status(index);
        status["causes"].as_array().into_iter().flatten().any(|cause| cause["code"] == code)
    }

    fn wait_for_cause(&self, index: usize, code: &str) {
        wait_until(&format!("server {index} reports {code}"), || self.has_cause(index, code));
    }

    fn wait_for_equal_heads(&self, indexes: std::ops::Range<usize>) {
        wait_until("the commit indexes are equal", || {
            let heads: Vec<_> =
                indexes.clone().map(|it| self.fetch_status(it)["commit_index"].as_u64()).collect();
            heads.iter().all(|head| head.is_some() && *head == heads[0])
        });
    }

    /// Wipes servers 2 and 3 of four, and resumes.
    fn resume_after_two_lost_disks(&mut self) {
        (2..4).for_each(|index| self.wipe(index));
        (2..4).for_each(|index| self.start_server(index));
        self.wait_for_cause(0, "too_many_lost_disks");
        self.wait_for_equal_heads(0..4);
        (0..4).for_each(|index| self.kill(index));
        self.run_steps("export", 0..4);
        self.run_steps("plan", [0]);
        self.run_steps("sign", 0..4);
        self.run_steps("finish", 0..4);
        (0..4).for_each(|index| self.start_server(index));
        self.wait_until_current(&[0, 1, 2, 3]);
    }

    fn submit_vote(&self, index: usize) -> CommandResult {
        if !self.get_directory().join("account.json").exists() {
            self.run_command("keygen --output account.json --test-account 0").expect_success();
        }
        let url = self.get_url(index);
        self.run_command(&format!("submit --json --server {url} --key account.json --kind vote"))
    }

    /// Returns the receipt of a new event.
    fn save_vote(&self, index: usize) -> Value {
        self.submit_vote(index).expect_json(0)
    }

    /// Waits until a server serves the position of `receipt`, and compares the verified entry.
    #[track_caller]
    fn expect_entry(&self, index: usize, receipt: &Value) {
        let (url, position) = (self.get_url(index), &receipt["entry"]["position"]);
        wait_until(&format!("server {index} serves position {position}"), || {
            self.fetch_status(index)["committed_position"].as_u64() >= position.as_u64()
        });
        let command = format!("tail --json --server {url} --from {position} --count 1");
        assert_eq!(self.run_command(&command).expect_json(0), receipt["entry"], "server {index}");
    }

    /// Copies the data directories of `indexes` at one instant.
    fn back_up_data(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.pause(*index));
        for home in indexes.iter().map(|index| self.get_home(*index)) {
            copy_directory(&home.join("data"), &home.join("backup"));
        }
        indexes.iter().for_each(|index| self.resume(*index));
    }

    /// Restores the copy so that the server cannot detect it, as a snapshot of the machine does.
    fn restore_data(&mut self, index: usize) {
        self.restore_copied_files(index);
        // The home's stamp would prove the rollback.
        fs::remove_file(self.get_home(index).join(rampart_server::STAMP_FILE_NAME)).unwrap();
        self.confirm_intact(index).expect_success();
    }

    fn confirm_intact(&self, index: usize) -> CommandResult {
        self.run_command(&format!("confirm-intact --home server-{index}"))
    }

    /// Kills a server and replaces its data directory with the copy.
    fn restore_copied_files(&mut self, index: usize) {
        self.wipe(index);
        copy_directory(&self.get_home(index).join("backup"), &self.get_home(index).join("data"));
    }
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}
