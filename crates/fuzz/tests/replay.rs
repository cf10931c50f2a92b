//! Runs the fuzz targets without a fuzzer.

use lanternpost_fuzz::TARGETS;
use rand::{RngExt, SeedableRng};

#[test]
fn seeds_are_accepted_and_survive_mutation() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(7);
    for target in TARGETS {
        let mut rejected = 0;
        for seed in (target.seeds)() {
            assert!((target.check)(&seed), "a seed of {} is rejected", target.name);
            for _ in 0..100 {
                let mut input = seed.clone();
                let at = rng.random_range(0..input.len().min(400));
                input[at] = rng.random();
                if rng.random_bool(0.2) {
                    input.truncate(at);
                }
                rejected += usize::from(!(target.check)(&input));
            }
        }
        assert!(rejected > 0, "{} accepts anything", target.name);
    }
}
