//! Runs [`lanternpost_fuzz::signals`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::signals::check(input);
});
