#!/usr/bin/env bash
# Builds and runs the forum on a development federation of four servers, until Ctrl-C.
# Usage: start.sh [DATA_DIRECTORY [PORT]]
set -euo pipefail
data_directory=$(realpath -m "${1:-$(dirname "$0")/data}")
cd "$(dirname "$0")"

run_rampart() { cargo run --quiet --bin rampart -- "$@"; }

./install.sh
# In a real federation, an account may post after 3 days and moderate after 90.
run_rampart cluster up --servers 4 --dir "$data_directory/cluster" --day-seconds 600 --detach \
  --parameter post_min_age=0 --parameter moderation_min_age=0
trap 'run_rampart cluster down --dir "$data_directory/cluster"' EXIT
read -ra server_urls < <(node -p 'require(process.argv[1]).servers.map((server) => server.api_url).join(" ")' "$data_directory/cluster/cluster.json")
node dist/src/main.js --genesis "$data_directory/cluster/genesis.json" --database "$data_directory/forum.sqlite" \
  --port "${2:-8080}" "${server_urls[@]}"
