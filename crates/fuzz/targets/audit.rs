//! Runs [`lanternpost_fuzz::audit`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::audit::check(input);
});
