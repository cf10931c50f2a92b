//! Runs [`lanternpost_fuzz::device`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::device::check(input);
});
