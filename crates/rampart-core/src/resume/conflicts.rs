//! Finds the receipts that a plan may void.

use super::PlanSummary;
use crate::ledger::StoreError;
use anyhow::Result;
use rampart_types::{Checkpoint, Epoch, Federation, Position, Round, ServerIndex, ServerSet};
use std::{cmp::Ordering, fmt};

/// The number of conflicts that a refusal lists.
const MAX_LISTED_COUNT: usize = 10;

/// Where a step has found a certificate.
#[derive(Clone, PartialEq)]
pub(super) enum CertificateSource {
    /// At the end of a server's log.
    Head(ServerIndex),
    /// Behind a damaged block of a server's log.
    Detached(ServerIndex),
    /// A client has presented it to a server, or it is in that server's proof of a fork.
    Evidence(ServerIndex),
    /// Like `Evidence`, in this server's own `data/`. Anyone can put an old certificate in an export.
    OwnEvidence(ServerIndex),
    /// In a file of `--evidence`.
    File(String),
}

/// The checkpoint of a verified certificate.
#[derive(Clone, PartialEq)]
pub(super) struct KnownCertificate {
    pub source: CertificateSource,
    pub checkpoint: Checkpoint,
}

impl KnownCertificate {
    pub fn get_epoch(&self) -> Epoch {
        self.checkpoint.commit_index.get_epoch()
    }

    fn get_remedy(&self) -> &'static str {
        match self.source {
            CertificateSource::Head(_) => {
                "create the plan on that server, or see \"Resolve a fork\" in docs/guides/recover.md"
            }
            CertificateSource::Detached(_) => {
                "they follow a damaged block, so restore that block from a backup or a peer"
            }
            CertificateSource::Evidence(_)
            | CertificateSource::OwnEvidence(_)
            | CertificateSource::File(_) => "plan with the export of a server that has them",
        }
    }
}

impl fmt::Display for KnownCertificate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.source {
            CertificateSource::Head(server) | CertificateSource::Detached(server) => {
                write!(formatter, "server {server} has certified entries")
            }
            CertificateSource::Evidence(server) | CertificateSource::OwnEvidence(server) => {
                write!(formatter, "server {server} has evidence of certified entries")
            }
            CertificateSource::File(name) => write!(formatter, "{name} proves certified entries"),
        }?;
        write!(formatter, " up to position {}", self.checkpoint.log_size)
    }
}

/// What a server has signed beyond the commits that it can compute.
pub(super) struct OwnSignatures {
    pub log_size: Position,
    /// The round of the server's last vertex, if its log has lost the blocks that lead to it.
    pub detached_round: Option<Round>,
    /// The last plan that binds the server, with its checkpoint if that is known.
    pub binding_plan: Option<(PlanSummary, Option<Checkpoint>)>,
}

/// The refusal of a plan that may void receipts. `discard_after` overrides it.
#[derive(Debug, thiserror::Error)]
#[error(
    "the plan ends at position {planned_size}, and may void receipts:{}\nIf those entries cannot \
     be recovered, repeat the command with --discard-after {planned_size}",
    format_list(reasons)
)]
pub struct PlanRefusal {
    pub planned_size: Position,
    pub reasons: Vec<String>,
}

fn format_list(reasons: &[String]) -> String {
    reasons.iter().map(|reason| format!("\n- {reason}")).collect()
}

/// The reasons against one plan.
pub(super) struct PlanConflicts {
    planned: Checkpoint,
    /// Whether this server's own evidence at a pruned position gives only a warning.
    pub accepts_uncompared_evidence: bool,
    messages: Vec<String>,
    warnings: Vec<String>,
}

/// Returns `false` if the planned log is known not to start with the shorter log of a checkpoint,
/// and [`StoreError::Pruned`] if this server lacks the entries for that root.
pub(super) type PrefixCheck<'a> = &'a dyn Fn(Checkpoint) -> Result<bool, StoreError>;

impl PlanConflicts {
    pub fn new(planned: Checkpoint) -> Self {
        Self {
            planned,
            accepts_uncompared_evidence: false,
            messages: Vec::new(),
            warnings: Vec::new(),
        }
    }

    pub fn add_conflict(&mut self, message: String) {
        self.messages.push(message);
    }

    /// Adds the `certificates` that the plan does not extend. This server's log ends in `log_epoch`.
    pub fn check_certificates(
        &mut self,
        certificates: &[KnownCertificate],
        log_epoch: Epoch,
        is_prefix: PrefixCheck,
    ) -> Result<()> {
        let planned_index = self.planned.commit_index;
        let earlier = certificates.iter().filter(|it| it.checkpoint.commit_index < planned_index);
        // A resume has decided about the epochs before it once this operator or a quorum has finished
        // it. A commit proves that quorum. The first checkpoint takes only one forced `finish`.
        let decided_epoch = (earlier.clone())
            .filter(|it| it.checkpoint.commit_index > it.get_epoch().get_start_index())
            .map(KnownCertificate::get_epoch)
            .fold(log_epoch, Epoch::max);
        for certificate in earlier {
            let is_decided = certificate.get_epoch() < decided_epoch;
            let is_from_file = matches!(certificate.source, CertificateSource::File(_));
            if is_decided && !is_from_file {
                continue;
            }
            match (self.is_kept(certificate.checkpoint, is_prefix), is_decided) {
                (Ok(true), _) | (Err(StoreError::Pruned(_)), true) => {}
                (Ok(false), true) => {
                    self.warnings.push(format!("{certificate} that an earlier resume has voided"))
                }
                (Ok(false), false) => self.add_conflict(format!(
                    "{certificate} that this plan would void; {}",
                    certificate.get_remedy()
                )),
                (Err(StoreError::Pruned(_)), false) => self.add_pruned_certificate(certificate),
                (Err(error), _) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Adds a `certificate` whose root only a running server can compute, from the pruned stripe.
    fn add_pruned_certificate(&mut self, certificate: &KnownCertificate) {
        let message =
            format!("{certificate}, which this server has pruned and cannot compare with the plan");
        match certificate.source {
            // Like an absent server, it cannot sign, and compares its log when it returns.
            CertificateSource::Head(_) | CertificateSource::Detached(_) => {
                self.warnings.push(format!(
                    "{message}; that server halts after its start if they are of another branch"
                ))
            }
            // A fork that they prove halts that server, and gives each of its peers the proof.
            CertificateSource::Evidence(_) => self.warnings.push(format!(
                "{message}; that server reports a fork if they are of another branch"
            )),
            CertificateSource::OwnEvidence(_) if self.accepts_uncompared_evidence => {
                self.warnings.push(format!(
                    "{message}; after its start, present any receipt of those entries to it again"
                ))
            }
            CertificateSource::OwnEvidence(_) => self.add_conflict(format!(
                "{message}; unless this server reports a fork, run it beside its peers until it has \
                 compared them, and export again; if it cannot, they may be of another branch"
            )),
            CertificateSource::File(_) => self.add_conflict(format!(
                "{message}; pass that file to `rampart present`, and omit it once it is consistent"
            )),
        }
    }

    /// Adds the `checkpoint` of a transition that the planned log lacks. No export excuses it, because
    /// retired keys could have signed the plan and the exports.
    pub fn add_void_transition(&mut self, checkpoint: Checkpoint) {
        self.add_conflict(format!(
            "this server knows a certified change of the configuration at position {} that this \
             plan would void; plan with the export of a server that has it",
            checkpoint.log_size
        ));
    }

    /// Adds what this server has signed and cannot show to be in the planned log.
    pub fn check_own_signatures(
        &mut self,
        own: &OwnSignatures,
        is_prefix: PrefixCheck,
    ) -> Result<()> {
        if let Some(round) = own.detached_round {
            self.add_conflict(format!(
                "this server has signed vertices up to round {round}, but its log has lost the \
                 blocks after position {}; restore them from a backup or a peer",
                own.log_size
            ));
        }
        let Some((PlanSummary { epoch, log_size }, checkpoint)) = own.binding_plan else {
            return Ok(());
        };
        let is_kept = match checkpoint {
            Some(checkpoint) => match self.is_kept(checkpoint, is_prefix) {
                Err(StoreError::Pruned(_)) => false,
                result => result?,
            },
            None => log_size <= self.planned.log_size,
        };
        if !is_kept && epoch != self.planned.commit_index.get_epoch() {
            self.add_conflict(format!(
                "this server has signed the plan of epoch {epoch} with entries up to position \
                 {log_size}, which this plan would void"
            ));
        }
        Ok(())
    }

    /// Adds a conflict unless the `intact` servers include a signer of every certificate.
    pub fn check_lost_disks(
        &mut self,
        federation: &Federation,
        present: ServerSet,
        intact: ServerSet,
    ) {
        if intact.len() > federation.committee.get_max_faulty() {
            return;
        }
        let (absent, lost) = (federation.members - present, present - intact);
        let risk = match absent.is_empty() {
            true => "are a quorum, so clients may hold receipts of later entries".to_owned(),
            false => format!(
                "make a quorum with the absent servers {absent:?}, so only those may have later \
                 certified entries; wait until they have exported and signed, and collect those files"
            ),
        };
        self.add_conflict(format!(
            "servers {lost:?} have lost their disks and {risk}. If such a data/ was only unmounted, \
             moved or upgraded, put it back, run `rampart confirm-intact`, and export to a new --dir"
        ));
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns the warnings for the operator. Fails if there is a conflict, unless `discard_after`
    /// is the end of the planned log.
    pub fn resolve_conflicts(mut self, discard_after: Option<Position>) -> Result<Vec<String>> {
        let (planned_size, count) = (self.planned.log_size, self.messages.len());
        if count > MAX_LISTED_COUNT {
            self.messages.truncate(MAX_LISTED_COUNT);
            self.add_conflict(format!("and {} more", count - MAX_LISTED_COUNT));
        }
        if count > 0 {
            if discard_after != Some(planned_size) {
                return Err(PlanRefusal { planned_size, reasons: self.messages }.into());
            }
            let list = format_list(&self.messages);
            self.warnings.push(format!(
                "the entries outside the plan, which ends at position {planned_size}, become void:{list}"
            ));
        }
        Ok(self.warnings)
    }

    /// Returns `false` if the planned log is known not to start with that of `checkpoint`.
    fn is_kept(&self, checkpoint: Checkpoint, is_prefix: PrefixCheck) -> Result<bool, StoreError> {
        match checkpoint.log_size.cmp(&self.planned.log_size) {
            Ordering::Greater => Ok(false),
            Ordering::Equal => Ok(checkpoint.log_root == self.planned.log_root),
            Ordering::Less => is_prefix(checkpoint),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use borsh::BorshDeserialize;

    #[test]
    fn only_own_evidence_and_own_files_at_a_pruned_position_refuse_a_plan() {
        let empty = Checkpoint::deserialize(&mut &[0; 512][..]).unwrap();
        let checkpoint = Checkpoint { log_size: Position(1), ..empty };
        let commit_index = Epoch(1).get_start_index();
        let planned = Checkpoint { commit_index, log_size: Position(9), ..empty };
        for (source, expected) in [
            (CertificateSource::Head(ServerIndex(3)), false),
            (CertificateSource::Evidence(ServerIndex(3)), false),
            (CertificateSource::OwnEvidence(ServerIndex(0)), true),
            (CertificateSource::File("receipt.json".into()), true),
        ] {
            let certificates = [KnownCertificate { source, checkpoint }];
            let mut conflicts = PlanConflicts::new(planned);
            let is_prefix = |_| Err(StoreError::Pruned(Position(5)));
            conflicts.check_certificates(&certificates, Epoch(0), &is_prefix).unwrap();
            assert_eq!(conflicts.resolve_conflicts(None).is_err(), expected, "{}", certificates[0]);
        }
    }
}
