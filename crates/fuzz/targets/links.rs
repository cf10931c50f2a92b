//! Runs [`lanternpost_fuzz::links`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::links::check(input);
});
