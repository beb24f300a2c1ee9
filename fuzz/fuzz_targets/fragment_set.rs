#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rampart_fuzz::fragment_set::check_input(input);
});
