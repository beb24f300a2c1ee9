#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rampart_fuzz::old_directory::check_input(input);
});
