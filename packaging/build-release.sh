#!/usr/bin/env bash
# Builds dist/rampart-VERSION-TARGET.tar.gz and its SHA-256 file, and prints the archive's path.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package rampart --package rampart-testbed
binary_directory=${CARGO_TARGET_DIR:-target}/release
version=$("$binary_directory/rampart" --version | cut -d ' ' -f 2)
name=rampart-$version-$(rustc --print host-tuple)

rm -rf "dist/$name"
mkdir -p "dist/$name"
cp "$binary_directory/rampart" "$binary_directory/rampart-testbed" "dist/$name"
strip "dist/$name/rampart" "dist/$name/rampart-testbed"
cp -R README.md CHANGELOG.md docs packaging/*.service packaging/nginx.conf packaging/monitoring "dist/$name"

cd dist
tar -czf "$name.tar.gz" "$name"
rm -r "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$PWD/$name.tar.gz"
