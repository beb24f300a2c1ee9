//! Runs the steps of a resume on simulated servers (R6, M13).

use super::checker::Violation;
use super::{CrashKind, Simulation};
use anyhow::{Result, ensure};
use rampart_core::Context;
use rampart_core::ledger::{AccountRules, Application};
use rampart_core::resume::{
    EpochState, ResumeHost, ResumeMachine, ResumeOptions, ResumeRecords, ResumeStep, ResumeWrite,
    ResumeWriter, StepOutcome, StoppedServer, select_followed_epoch,
};
use rampart_storage::Wal;
use rampart_types::{
    Checkpoint, Digest, Epoch, Federation, Parameters, ServerIndex, SignatureShare, Statement,
};
use rand::RngExt;
use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc};

/// The files that the operators exchange in one attempt, by name.
pub type ResumeFiles = RefCell<BTreeMap<String, Vec<u8>>>;

/// Where a step loses power.
#[derive(Clone, Copy, Debug)]
pub enum StepCrash {
    /// Before the next record or exchanged file, once it has written this many.
    AfterRecords(u64),
    /// In the next operation on `data/`, after this many.
    AfterDiskOperations(u64),
}

/// The number of further writes that succeed.
#[derive(Clone)]
struct WriteLimit(Rc<Cell<u64>>);

impl WriteLimit {
    fn count_write(&self) -> Result<()> {
        ensure!(self.0.get() > 0, "the simulated server has lost power");
        self.0.set(self.0.get() - 1);
        Ok(())
    }
}

struct SimulatedHost<'a> {
    simulation: &'a Simulation,
    server: ServerIndex,
    files: &'a ResumeFiles,
    write_limit: WriteLimit,
    new_data_id: Digest,
}

struct SimulatedWriter {
    records: Rc<RefCell<ResumeRecords>>,
    wal: Wal,
    write_limit: WriteLimit,
    new_data_id: Digest,
}

impl ResumeHost for SimulatedHost<'_> {
    fn open_server(&self) -> Result<StoppedServer> {
        let Self { simulation, server, new_data_id, .. } = *self;
        let storage = simulation.open_server_storage(server)?;
        let records = simulation.servers[server.as_usize()].resume_records.clone();
        let epochs = EpochState { epoch: storage.get_log_epoch(), ..EpochState::default() };
        let stored_records = ResumeRecords { is_confirmed: true, ..records.borrow().clone() };
        let write_limit = self.write_limit.clone();
        Ok(StoppedServer {
            context: simulation.keys.create_first_context(server, epochs),
            keyring: simulation.create_keyring(server),
            store: Box::new(storage.log_store),
            wal: storage.wal_contents,
            records: stored_records,
            writer: Box::new(SimulatedWriter {
                records,
                wal: storage.wal,
                write_limit,
                new_data_id,
            }),
            hash_seed: 0,
        })
    }

    fn create_application(&self, parameters: &Parameters) -> Box<dyn Application> {
        Box::new(AccountRules::new(parameters))
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.files.borrow().get(name).cloned())
    }

    fn write_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.write_limit.count_write()?;
        self.files.borrow_mut().insert(name.to_owned(), bytes.to_vec());
        Ok(())
    }

    fn describe_file(&self, name: &str) -> String {
        name.to_owned()
    }

    fn read_evidence(&self, _: &Context) -> Result<Vec<(String, Checkpoint)>> {
        Ok(Vec::new())
    }

    fn report_warning(&self, message: &str) {
        tracing::debug!(server = %self.server, "{message}");
    }

    fn verify_share(
        &self,
        federation: &Federation,
        signer: ServerIndex,
        statement: &Statement,
        share: &SignatureShare,
    ) -> bool {
        let keys = &self.simulation.keys;
        let server = keys.find_server(&federation.get_member(signer).id);
        keys.statements[server.as_usize()].lock().get(share) == Some(statement)
    }
}

impl ResumeWriter for SimulatedWriter {
    fn write_record(&mut self, write: ResumeWrite) -> Result<()> {
        self.write_limit.count_write()?;
        let records = &mut *self.records.borrow_mut();
        match write {
            ResumeWrite::Epochs(state) => records.epochs = state,
            ResumeWrite::SignedPlan(bytes) => records.signed_plan = Some(bytes),
            ResumeWrite::Transitions(transitions) => records.transitions = transitions,
            ResumeWrite::SignedEpoch(epoch) => records.signed_epoch = Some(epoch),
            ResumeWrite::ForcedEpoch(epoch) => records.forced_epoch = Some(epoch),
            ResumeWrite::EnteredEpoch(epoch) if records.stored_data_id.is_some() => {
                records.entered_epoch = records.entered_epoch.max(epoch)
            }
            ResumeWrite::EnteredEpoch(_) | ResumeWrite::Confirmation => {}
            ResumeWrite::Wal(write) => self.wal.write(&write)?,
        }
        Ok(())
    }

    fn read_or_create_data_id(&mut self) -> Result<Digest> {
        let records = &mut *self.records.borrow_mut();
        if records.stored_data_id.is_none() {
            self.write_limit.count_write()?;
        }
        let id = *records.stored_data_id.get_or_insert(self.new_data_id);
        Ok(*records.original_data_id.insert(id))
    }
}

impl Simulation {
    /// Stops `server` and runs `step` on it. The inner error is a refusal, or the `crash`.
    pub fn run_resume_step(
        &mut self,
        server: ServerIndex,
        (step, options): (ResumeStep, ResumeOptions),
        files: &ResumeFiles,
        crash: Option<StepCrash>,
    ) -> Result<Result<StepOutcome>, Violation> {
        self.crash_server(server, CrashKind::Kill);
        let write_limit = WriteLimit(Rc::new(Cell::new(u64::MAX)));
        match crash {
            Some(StepCrash::AfterRecords(count)) => write_limit.0.set(count),
            Some(StepCrash::AfterDiskOperations(count)) => self.get_disk(server).fail_after(count),
            None => {}
        }
        let new_data_id = Digest(self.random.random());
        let host = SimulatedHost { simulation: self, server, files, write_limit, new_data_id };
        let result = ResumeMachine::new(&host, options).run_step(step);
        tracing::debug!(%server, ?step, ?crash, ?result, "resume step");
        // Whatever a step reports as done must be durable.
        self.crash_server(server, CrashKind::PowerLoss);
        self.apply_epoch_state(server);
        if let (ResumeStep::Sign, Ok(StepOutcome { checkpoint: Some(planned), .. })) =
            (step, &result)
        {
            self.checker.observe_plan_signature(server, *planned)?;
        }
        Ok(result)
    }

    /// Returns what resumes have committed `server` to.
    pub fn get_epoch_state(&self, server: ServerIndex) -> EpochState {
        self.servers[server.as_usize()].resume_records.borrow().epochs
    }

    /// Makes the stopped `liar` forget the plans that it has signed, so that it signs further ones.
    pub fn forget_signed_plan(&mut self, liar: ServerIndex) {
        let mut records = self.servers[liar.as_usize()].resume_records.borrow_mut();
        (records.signed_plan, records.epochs.signed_plan) = (None, None);
        drop(records);
        self.apply_epoch_state(liar);
    }

    /// Returns the epoch in which `server` has links.
    pub(super) fn get_linked_epoch(&self, server: ServerIndex) -> Epoch {
        self.get_context(server).federation.epoch
    }

    /// Restarts each running server without membership in the epoch that the members have entered.
    pub(super) fn follow_later_epochs(&mut self) -> Result<(), Violation> {
        for server in self.scenario.committee.iter() {
            let Some(members) = self.get_view(server).and_then(|it| it.peers.as_ref()) else {
                continue;
            };
            let members = members.get_members();
            let running = members.collect_peers().iter().filter(|it| self.get_view(*it).is_some());
            let epoch = select_followed_epoch(
                self.get_linked_epoch(server),
                members.get_committee(),
                running.map(|it| self.get_linked_epoch(it)),
            );
            if let Some(epoch) = epoch.filter(|_| members.find_member(server).is_none()) {
                self.crash_server(server, CrashKind::Kill);
                self.servers[server.as_usize()].resume_records.borrow_mut().epochs =
                    EpochState { epoch, ..EpochState::default() };
                self.apply_epoch_state(server);
                self.start_server(server)?;
            }
        }
        Ok(())
    }

    /// Gives the stopped `server` the context of its stored epoch.
    fn apply_epoch_state(&mut self, server: ServerIndex) {
        let context = self.keys.create_first_context(server, self.get_epoch_state(server));
        if context.federation.epoch != self.get_linked_epoch(server) {
            self.servers[server.as_usize()].epoch_changed_at = self.get_time();
            self.checker.epochs[server.as_usize()] = context.federation.epoch;
        }
        self.servers[server.as_usize()].context = context;
    }
}
