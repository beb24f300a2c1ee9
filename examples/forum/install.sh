#!/usr/bin/env bash
# Installs the dependencies and the packed client, and builds the forum.
set -euo pipefail
cd "$(dirname "$0")"

npm --prefix ../../clients/typescript ci
package_file=$(npm pack --silent ../../clients/typescript)
npm ci --ignore-scripts
# The lock file omits the client, whose hash changes with every commit.
npm install --ignore-scripts --no-save "./$package_file"
npm run build
