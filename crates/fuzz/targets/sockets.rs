//! Runs [`lanternpost_fuzz::sockets`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::sockets::check(input);
});
