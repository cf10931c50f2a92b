//! Runs [`lanternpost_replica::fuzzing::check_peers`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_replica::fuzzing::check_peers(input);
});
