//! Runs [`lanternpost_fuzz::commands`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::commands::check(input);
});
