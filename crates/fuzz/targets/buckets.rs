//! Runs [`lanternpost_bucket::fuzzing`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_bucket::fuzzing::check(input);
});
