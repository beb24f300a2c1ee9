#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rampart_fuzz::order_proof::check_input(input);
});
