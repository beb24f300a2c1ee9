//! Identifies the build: by a digest of its source files, and by its Git commit if it has one.

use std::path::{Path, PathBuf};
use std::{env, fs, io, process::Command};

const PRODUCT_CRATES: [&str; 6] = [
    "rampart",
    "rampart-client",
    "rampart-core",
    "rampart-server",
    "rampart-storage",
    "rampart-types",
];

fn main() -> io::Result<()> {
    env::set_current_dir("../..")?;
    let mut paths = vec![PathBuf::from("Cargo.toml"), PathBuf::from("Cargo.lock")];
    for name in PRODUCT_CRATES {
        paths.extend(["Cargo.toml", "src"].map(|path| Path::new("crates").join(name).join(path)));
    }
    let mut hasher = blake3::Hasher::new();
    // A vendored copy of this crate lacks the workspace.
    for path in paths.iter().filter(|path| path.exists()) {
        watch_path(path)?;
        hash_path(path, &mut hasher)?;
    }
    println!("cargo::rustc-env=RAMPART_SOURCE_DIGEST={}", &hasher.finalize().to_hex()[..12]);

    // A debug build omits the commit, because each commit would cause a recompilation.
    if env::var("PROFILE").is_ok_and(|profile| profile == "release")
        && Path::new(".git").exists()
        && let Some(commit) = run_git(&["describe", "--always", "--dirty", "--exclude=*"])
        && let Some(reference_log) = run_git(&["rev-parse", "--git-path", "logs/HEAD"])
    {
        watch_path(Path::new(&reference_log))?;
        println!("cargo::rustc-env=RAMPART_COMMIT={commit}");
    }
    Ok(())
}

fn watch_path(path: &Path) -> io::Result<()> {
    println!("cargo::rerun-if-changed={}", std::path::absolute(path)?.display());
    Ok(())
}

fn hash_path(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if path.is_dir() {
        let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
        let mut children = entries.collect::<io::Result<Vec<_>>>()?;
        children.sort();
        children.iter().try_for_each(|child| hash_path(child, hasher))?;
    } else if path.is_file() {
        hasher.update(path.as_os_str().as_encoded_bytes());
        hasher.update(blake3::hash(&fs::read(path)?).as_bytes());
    }
    Ok(())
}

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
