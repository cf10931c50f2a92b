//! Runs [`lanternpost_app::fuzzing::check`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_app::fuzzing::check(input);
});
