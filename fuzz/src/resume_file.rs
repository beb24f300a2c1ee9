//! An export, a plan or a signature behind its checksum, as the next step of a resume reads it. That
//! step may refuse, but the simulator's checkers must find no violation.

use crate::prefix_selector;
use rampart_core::resume::{ResumeOptions, ResumeStep};
use rampart_testbed::simulator::{ROUND_INTERVAL, ResumeFiles, Scenario, Simulation};
use rampart_types::{Committee, Digest, ServerIndex};

const CHECKSUM_BYTES: usize = size_of::<Digest>();
/// Each step, with the file that it writes on server 1.
const STEPS: [(ResumeStep, &str); 4] = [
    (ResumeStep::Export, "export-1.bin"),
    (ResumeStep::Plan, "plan.bin"),
    (ResumeStep::Sign, "signature-1.bin"),
    (ResumeStep::Finish, "finished-1.bin"),
];

fn run_step(
    simulation: &mut Simulation,
    server: u16,
    step: ResumeStep,
    files: &ResumeFiles,
) -> bool {
    let step = (step, ResumeOptions::default());
    simulation.run_resume_step(ServerIndex(server), step, files, None).unwrap().is_ok()
}

/// Returns a federation whose servers 1 to 3 have run the steps up to `last_index`, and their files.
fn run_steps(last_index: usize) -> (Simulation, ResumeFiles) {
    let mut simulation = Simulation::new(Scenario::new(1, Committee::new(4).unwrap())).unwrap();
    simulation.run_for(ROUND_INTERVAL * 12).unwrap();
    let files = ResumeFiles::default();
    assert!(run_step(&mut simulation, 0, ResumeStep::Export, &files));
    for (step, _) in &STEPS[..=last_index] {
        let last_server = if *step == ResumeStep::Plan { 1 } else { 3 };
        (1..=last_server)
            .for_each(|server| assert!(run_step(&mut simulation, server, *step, &files)));
    }
    (simulation, files)
}

pub fn check_input(input: &[u8]) -> bool {
    let [index @ 0..3, contents @ ..] = input else { return false };
    let index = usize::from(*index);
    let (mut simulation, files) = run_steps(index);
    let bytes = [contents, &Digest::compute_blake3(contents).0].concat();
    files.borrow_mut().insert(STEPS[index].1.to_owned(), bytes);
    run_step(&mut simulation, 0, STEPS[index + 1].0, &files)
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |index: usize| {
        let bytes = run_steps(index).1.borrow()[STEPS[index].1].clone();
        prefix_selector(index as u8, &bytes[..bytes.len() - CHECKSUM_BYTES])
    };
    (0..3).map(build_seed).collect()
}
