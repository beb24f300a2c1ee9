//! Gives the resume's state machine a home and a directory of exchanged files.

use super::Resume;
use crate::commands::present::read_certificates;
use crate::output::print_diagnostic;
use anyhow::{Context as _, Result, ensure};
use rampart_core::Context;
use rampart_core::ledger::Application;
use rampart_core::resume::{
    MAX_FILE_BYTES, ResumeHost, ResumeRecords, ResumeWrite, ResumeWriter, StoppedServer,
};
use rampart_server::{Home, HomeKeyring, RollbackDetector, generate_seed};
use rampart_storage::Wal;
use rampart_storage::atomic_file::{create_directory, replace_file};
use rampart_types::api::ConfigurationsReply;
use rampart_types::{
    Checkpoint, CommitCertificate, ConfigurationNumber, Digest, Epoch, Federation, FederationId,
    Parameters,
};
use rayon::prelude::*;
use std::os::unix::fs::MetadataExt;
use std::{fs, path::Path, sync::Arc};

/// The file in `data/` that holds [`ResumeRecords::signed_epoch`].
const SIGNER_MARKER_NAME: &str = "signed-epoch";
/// The file in `data/` that holds [`ResumeRecords::forced_epoch`].
const FORCED_MARKER_NAME: &str = "forced-epoch";

pub(super) struct HomeHost<'a> {
    pub resume: &'a Resume,
    pub home: &'a Home,
}

struct HomeWriter {
    home: Home,
    federation_id: FederationId,
    detector: RollbackDetector,
    wal: Wal,
}

impl ResumeHost for HomeHost<'_> {
    fn open_server(&self) -> Result<StoppedServer> {
        let home = self.home;
        let (federation, keys) = (home.read_federation()?, home.read_member_keys()?);
        check_owner(home, rustix::process::geteuid().as_raw())?;
        let storage = home
            .open_storage(&federation, keys, &home.read_config()?)
            .context("a resume needs the data directory of a stopped server")?;
        let (federation_id, detector) = (federation.id, RollbackDetector::open(home));
        let plan_path = home.get_signed_plan_path();
        let has_signed_plan = (plan_path.try_exists())
            .with_context(|| format!("cannot read {}", plan_path.display()))?;
        let read_marker = |name| {
            fs::read_to_string(home.get_data_directory().join(name)).ok()?.parse().ok().map(Epoch)
        };
        let records = ResumeRecords {
            epochs: home.read_epoch_state(federation_id)?,
            // The machine reports an unreadable plan like a corrupt one.
            signed_plan: has_signed_plan.then(|| read_bytes(&plan_path).unwrap_or_default()),
            transitions: home.read_chain()?,
            signed_epoch: read_marker(SIGNER_MARKER_NAME),
            forced_epoch: read_marker(FORCED_MARKER_NAME),
            entered_epoch: detector.read_entered_epoch(),
            stored_data_id: detector.read_stored_id(),
            original_data_id: detector.read_original_id(),
            is_confirmed: detector.is_confirmed(),
            has_entered_unchecked_epoch: home.has_entered_unchecked_epoch(&storage)?,
        };
        let keyring = Arc::new(HomeKeyring::open(home, Default::default())?);
        let federation = Federation { epoch: storage.get_log_epoch(), ..federation };
        let writer = HomeWriter { home: home.clone(), federation_id, detector, wal: storage.wal };
        Ok(StoppedServer {
            context: keyring.build_first_context(Arc::new(federation))?,
            keyring,
            store: Box::new(storage.log_store),
            wal: storage.wal_contents,
            records,
            writer: Box::new(writer),
            hash_seed: u64::from_le_bytes(generate_seed()?.as_chunks().0[0]),
        })
    }

    fn create_application(&self, parameters: &Parameters) -> Box<dyn Application> {
        (self.resume.create_application)(parameters)
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.resume.directory.join(name);
        path.exists().then(|| read_bytes(&path)).transpose()
    }

    fn write_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let directory = &self.resume.directory;
        create_directory(directory, 0o777)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(replace_file(&directory.join(name), bytes)?)
    }

    fn describe_file(&self, name: &str) -> String {
        self.resume.directory.join(name).display().to_string()
    }

    /// The operator has chosen these files, so unlike an export an invalid one fails the step.
    fn read_evidence(&self, context: &Context) -> Result<Vec<(String, Checkpoint)>> {
        let mut checkpoints = Vec::new();
        for path in &self.resume.evidence_paths {
            let name = path.display().to_string();
            let verify = |certificate: CommitCertificate| {
                (context.verifier.verify_quorum(&certificate.to_statement(), &certificate.quorum))
                    .with_context(|| {
                        format!("{name} has a certificate that is not valid in this federation")
                    })?;
                Ok((name.clone(), certificate.checkpoint))
            };
            let verified = read_certificates(path)?.into_par_iter().map(verify);
            checkpoints.extend(verified.collect::<Result<Vec<_>>>()?);
        }
        Ok(checkpoints)
    }

    fn report_warning(&self, message: &str) {
        print_diagnostic(format_args!("warning: {message}"));
    }
}

impl ResumeWriter for HomeWriter {
    fn write_record(&mut self, write: ResumeWrite) -> Result<()> {
        let write_file = |path: &Path, bytes: &[u8]| {
            replace_file(path, bytes).with_context(|| format!("cannot write {}", path.display()))
        };
        let write_marker = |name, epoch: Epoch| {
            write_file(&self.home.get_data_directory().join(name), epoch.to_string().as_bytes())
        };
        match write {
            ResumeWrite::Epochs(state) => self.home.write_epoch_state(self.federation_id, state),
            ResumeWrite::SignedPlan(bytes) => write_file(&self.home.get_signed_plan_path(), &bytes),
            ResumeWrite::Transitions(configurations) => {
                let configuration_number = ConfigurationNumber(configurations.len() as u32);
                self.home.write_chain(&ConfigurationsReply { configuration_number, configurations })
            }
            ResumeWrite::SignedEpoch(epoch) => write_marker(SIGNER_MARKER_NAME, epoch),
            ResumeWrite::ForcedEpoch(epoch) => write_marker(FORCED_MARKER_NAME, epoch),
            ResumeWrite::EnteredEpoch(epoch) => self.detector.write_entered_epoch(epoch),
            ResumeWrite::Confirmation => {
                self.detector.renew_files();
                Ok(())
            }
            ResumeWrite::Wal(write) => Ok(self.wal.write(&write)?),
        }
    }

    fn read_or_create_data_id(&mut self) -> Result<Digest> {
        self.detector.read_or_create_id()
    }
}

/// Reads a file of a resume.
pub(super) fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let metadata = fs::metadata(path)?;
    ensure!(
        metadata.is_file() && metadata.len() <= MAX_FILE_BYTES,
        "expected a regular file of at most {MAX_FILE_BYTES} bytes"
    );
    Ok(fs::read(path)?)
}

/// Fails if the server could not open the files that `user_id` creates in its home.
pub(crate) fn check_owner(home: &Home, user_id: u32) -> Result<()> {
    let paths = [home.get_data_directory(), home.get_keys_directory()];
    let Some((path, metadata)) = paths.iter().find_map(|it| Some((it, it.metadata().ok()?))) else {
        return Ok(());
    };
    let owner_id = metadata.uid();
    ensure!(
        owner_id == user_id,
        "{} belongs to user {owner_id}, but this command runs as user {user_id}; repeat it with \
         `sudo -u '#{owner_id}'`",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_of_the_data_directory_may_run_a_step() {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::new(directory.path());
        std::fs::create_dir(home.get_data_directory()).unwrap();
        let user_id = rustix::process::geteuid().as_raw();
        check_owner(&home, user_id).unwrap();
        let message = check_owner(&home, user_id + 1).unwrap_err().to_string();
        assert!(message.contains(&format!("sudo -u '#{user_id}'")), "{message}");
    }
}
