//! Sets `host_has_ifma` and `host_has_avx2`, without which the tests of a field backend are reported as ignored.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(host_has_ifma, host_has_avx2)");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq") {
        println!("cargo::rustc-cfg=host_has_ifma");
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        println!("cargo::rustc-cfg=host_has_avx2");
    }
}
