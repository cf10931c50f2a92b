//! Runs [`lanternpost_fuzz::groups`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::groups::check(input);
});
