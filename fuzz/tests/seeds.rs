//! Runs every target without libFuzzer, on its seeds and on a fixed set of mutations.

use rampart_fuzz::{TARGETS, Target};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MUTATION_COUNT: usize = 200;
/// Each input of these targets runs a simulation of its own.
const SLOW_TARGETS: [&str; 2] = ["history_session", "resume_file"];
const SLOW_MUTATION_COUNT: usize = 10;

fn check_target(target: &Target) {
    let (seeds, mut random) = ((target.build_seeds)(), ChaCha8Rng::seed_from_u64(1));
    for (index, seed) in seeds.iter().enumerate() {
        assert!((target.check_input)(seed), "{} rejects seed {index}", target.name);
    }
    let is_slow = SLOW_TARGETS.contains(&target.name);
    for _ in 0..if is_slow { SLOW_MUTATION_COUNT } else { MUTATION_COUNT } {
        let mut input = seeds.choose(&mut random).unwrap().clone();
        let offset = random.random_range(0..input.len());
        input[offset] ^= 1 << random.random_range(0..8);
        (target.check_input)(&input);
    }
}

#[test]
fn targets_accept_their_seeds_and_survive_mutations() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            let builder = std::thread::Builder::new().name(target.name.to_owned());
            builder.spawn_scoped(scope, || check_target(target)).unwrap();
        }
    });
}

#[test]
fn the_manual_lists_every_target() {
    let manual = include_str!("../../docs/testbed.md");
    let (_, section) = manual.split_once("## Fuzzing").unwrap();
    for Target { name, .. } in TARGETS {
        assert!(section.contains(&format!("`{name}`")), "docs/testbed.md lacks {name}");
    }
}
