#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rampart_fuzz::http1_request::check_input(input);
});
