//! Runs [`lanternpost_fuzz::pieces`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::pieces::check(input);
});
