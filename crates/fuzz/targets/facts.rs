//! Runs [`lanternpost_fuzz::facts`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::facts::check(input);
});
