#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rampart_fuzz::chain::check_input(input);
});
