//! Runs [`lanternpost_fuzz::attachments`] under libFuzzer.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanternpost_fuzz::attachments::check(input);
});
