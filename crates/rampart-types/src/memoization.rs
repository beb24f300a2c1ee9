//! A cache for the results of expensive pure functions. It exists only within [`run_with_cache`].
//!
//! The simulator runs all members on one thread, and each repeats the others' computations; see
//! `journal/simulator-throughput.md`. A server must never enable it: an attacker can find collisions of its keys.

use std::collections::HashMap;
use std::{any::Any, cell::RefCell, hash::Hash, panic::Location};
use xxhash_rust::xxh3::Xxh3Default;

/// The results of one function by the hash of their input: the newer ones, and then the older ones.
type Generations = [HashMap<u128, Box<dyn Any>>; 2];

/// The capacity for results of at most a few KiB.
pub const SMALL_RESULT_CAPACITY: usize = 1 << 15;

thread_local! {
    static CACHE: RefCell<Option<HashMap<&'static Location<'static>, Generations>>> =
        const { RefCell::new(None) };
}

/// Calls `run`, during which this thread has an empty cache.
pub fn run_with_cache<T>(run: impl FnOnce() -> T) -> T {
    let previous_cache = CACHE.replace(Some(HashMap::new()));
    let result = run();
    CACHE.set(previous_cache);
    result
}

pub(crate) fn is_cache_enabled() -> bool {
    CACHE.with_borrow(Option::is_some)
}

/// Returns the result of `compute`, which must depend only on `input`. With a cache, each call site
/// keeps between `capacity` and `2 * capacity` results.
#[track_caller]
pub fn memoize<T: Clone + 'static>(
    capacity: usize,
    input: impl Hash,
    compute: impl FnOnce() -> T,
) -> T {
    if !is_cache_enabled() {
        return compute();
    }
    let (call_site, mut hasher) = (Location::caller(), Xxh3Default::new());
    input.hash(&mut hasher);
    let key = hasher.digest128();
    let cached_result = CACHE.with_borrow(|cache| {
        let generations = cache.as_ref()?.get(call_site)?;
        generations.iter().find_map(|it| it.get(&key)?.downcast_ref().cloned())
    });
    cached_result.unwrap_or_else(|| {
        let result = compute();
        CACHE.with_borrow_mut(|cache| {
            let cache = cache.as_mut().expect("the cache is enabled");
            let [newer, older] = cache.entry(call_site).or_default();
            if newer.len() >= capacity {
                *older = std::mem::take(newer);
            }
            newer.insert(key, Box::new(result.clone()));
        });
        result
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_are_reused_only_with_a_cache_and_within_its_capacity() {
        let count_computations = || {
            let mut computation_count = 0;
            for input in [1, 2, 1, 3, 1, 4, 5, 1] {
                let compute = || {
                    computation_count += 1;
                    input * 10
                };
                assert_eq!(memoize(2, input, compute), input * 10);
            }
            computation_count
        };
        assert_eq!(run_with_cache(count_computations), 6);
        assert_eq!(count_computations(), 8);
    }
}
