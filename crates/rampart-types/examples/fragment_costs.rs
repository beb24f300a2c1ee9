//! Measures the erasure code on one core: `cargo run --release --example fragment_costs`.

use rampart_types::fragments::encode_stripe;
use rampart_types::{Assignment, Committee, ServerIndex};
use std::time::{Duration, Instant};

const STRIPE_ENTRY_COUNT: usize = 4096;

fn measure_fastest<T>(operation: impl Fn() -> T) -> Duration {
    let measure = |_| {
        let started_at = Instant::now();
        std::hint::black_box(operation());
        started_at.elapsed()
    };
    (0..30).map(measure).min().expect("there are samples")
}

fn main() {
    let stripe: Vec<_> =
        (0..STRIPE_ENTRY_COUNT * 214).map(|index| (index * 131 % 251) as u8).collect();
    for committee in [4, 16, 100, 400, 1000].into_iter().filter_map(Committee::new) {
        let assignment = Assignment::new(committee);
        let encode = || encode_stripe(&stripe, assignment.get_fragment_indexes(ServerIndex(1)));
        println!(
            "{} members: {:.2?} an entry, shard {:.2}% of the stripe",
            committee.get_size(),
            measure_fastest(encode) / STRIPE_ENTRY_COUNT as u32,
            100.0 * encode().1.as_bytes().len() as f64 / stripe.len() as f64
        );
    }
    let (root, set) = encode_stripe(&stripe, &(0..256).map(|index| index * 7).collect::<Vec<_>>());
    let decode = || set.verify(stripe.len(), &root)?.decode_stripe();
    assert!(decode().is_some_and(|decoded| decoded == stripe));
    println!("verify and decode one stripe: {:.2?}", measure_fastest(decode));
}
