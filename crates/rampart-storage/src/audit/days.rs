//! Verifies the certificate and the proof of each ended day.

use super::{Audit, AuditError, AuditProgress};
use rampart_core::ledger::DayRecordKey;
use rampart_core::ledger::control::ControlState;
use rampart_types::day_proof::{self, DayProof, DayProver, SEGMENT_GROUP_SIZE, get_segment_count};
use rampart_types::{Configuration, DayEnd, Digest};
use rayon::prelude::*;
use std::sync::Arc;

impl Audit<'_> {
    /// Returns the number of proofs that were not stored.
    pub(super) fn verify_days(
        &self,
        day_ends: &[(DayEnd, Arc<Configuration>)],
        skipped_count: usize,
        control_state: &ControlState,
    ) -> Result<u64, AuditError> {
        let results = day_ends.par_iter().enumerate().skip(skipped_count).map(
            |(index, (day_end, signers))| {
                let seed = match index.checked_sub(1) {
                    Some(previous) => {
                        day_proof::compute_next_seed(&self.federation.id, &day_ends[previous].0)
                    }
                    None => day_proof::compute_first_seed(&self.federation.id),
                };
                let parameters = control_state
                    .find_day_parameters(self.federation.get_parameters(), day_end.certificate.day);
                self.verify_day((day_end, signers), seed, parameters.iterations).map(u64::from)
            },
        );
        results.collect::<Vec<_>>().into_iter().sum()
    }

    /// Returns whether the proof had to be recomputed.
    fn verify_day(
        &self,
        (day_end, signers): (&DayEnd, &Configuration),
        seed: Digest,
        iterations: u64,
    ) -> Result<bool, AuditError> {
        let (certificate, day) = (&day_end.certificate, day_end.certificate.day);
        (signers.verify_quorum(self.verifier, &certificate.to_statement(), &certificate.quorum))
            .map_err(|error| AuditError::DayCertificate(day, error))?;
        let is_certified = |proof: &DayProof| {
            (proof.day, proof.seed, proof.compute_digest()) == (day, seed, certificate.proof_digest)
        };
        let group_count = get_segment_count(iterations).div_ceil(SEGMENT_GROUP_SIZE);
        let group_iterations = iterations.div_ceil(group_count as u64);
        // A running server can add a proof at any time, and removes none.
        let has_file = self.log.has_day_record_file(DayRecordKey::Proof(day))?;
        let Some(record) = self.log.read_day_record(DayRecordKey::Proof(day))? else {
            if has_file {
                return Err(AuditError::CorruptDayProof(day));
            }
            let mut prover = DayProver::new(day, seed, iterations);
            while prover.get_proof().is_none() {
                prover.advance(group_iterations);
                (self.report_progress)(AuditProgress::DayIterations(group_iterations));
            }
            let is_valid = prover.get_proof().is_some_and(is_certified);
            return is_valid.then_some(true).ok_or(AuditError::DayProofMismatch(day));
        };
        let proof = borsh::from_slice(&record).ok().filter(is_certified);
        let proof = proof.ok_or(AuditError::DayProofMismatch(day))?;
        let error = (0..group_count).into_par_iter().find_map_first(|group| {
            let segments = group * SEGMENT_GROUP_SIZE..(group + 1) * SEGMENT_GROUP_SIZE;
            let result = proof.verify_segments(iterations, segments);
            (self.report_progress)(AuditProgress::DayIterations(group_iterations));
            result.err()
        });
        error.map_or(Ok(false), |error| Err(AuditError::DayProof(day, error)))
    }
}
