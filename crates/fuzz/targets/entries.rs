//! Runs [`lanternpost_fuzz::entries`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::entries::check(input);
});
