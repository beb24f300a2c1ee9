//! Sets `host_has_ifma`, without which the tests of the AVX-512 arithmetic are reported as ignored.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(host_has_ifma)");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq") {
        println!("cargo::rustc-cfg=host_has_ifma");
    }
}
