//! Runs [`lanternpost_fuzz::fronts`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::fronts::check(input);
});
