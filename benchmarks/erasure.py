#!/usr/bin/env python3
"""Orders the erasure of bodies in the sealed segments of four servers under load, with no grace period.
All times start with the command. Each server stores about 400 B an event."""

import argparse
import json
import pathlib
import random
import tempfile
import time
from collections.abc import Callable

from cluster import (
    RAMPART,
    Cluster,
    JsonObject,
    print_figures,
    print_report,
    run_command,
    start_cluster,
    wait_for_report,
)

SERVER_COUNT = 4
TIMEOUT_SECONDS = 120


def read_entry(cluster: Cluster, index: int, position: int) -> JsonObject:
    return dict(json.loads(cluster.read_path(index, f"/v1/entries?from={position}&limit=1"))["entries"][0])


def list_shards(cluster: Cluster) -> set[pathlib.Path]:
    return {path for index in range(SERVER_COUNT) for path in cluster.get_home(index).glob("data/shard-*[0-9]")}


def find_body(cluster: Cluster, bodies: list[bytes]) -> pathlib.Path | None:
    """Returns a file of the cluster that has one of `bodies`."""
    for path in filter(pathlib.Path.is_file, cluster.directory.rglob("*")):
        contents = path.read_bytes() if path.exists() else b""
        if any(body in contents for body in bodies):
            return path
    return None


def measure_order(cluster: Cluster, key_path: pathlib.Path, target_count: int) -> bytes:
    """Prints when all servers have reached each stage, and returns one of the erased bodies."""
    history = cluster.get_status(0)["history"]
    positions = random.sample(range(1, history["sealed_position"] + 1), 2 * target_count + 8)
    entries = [read_entry(cluster, 0, position) for position in positions]
    entries = [entry for entry in entries if entry["kind"] in ("vote", "post") and entry["event"]["body"]][
        :target_count
    ]
    old_shards, indexes = list_shards(cluster), range(SERVER_COUNT)
    enacted_count = json.loads(cluster.read_path(0, "/v1/erasures"))["enacted_target_count"] + len(entries)

    def is_withheld(index: int) -> bool:
        return read_entry(cluster, index, entries[0]["position"])["event"]["body"] is None

    def is_removed(index: int) -> bool:
        reply = json.loads(cluster.read_path(index, "/v1/erasures"))
        return (reply["enacted_target_count"], reply["unremoved_target_count"]) == (enacted_count, 0)

    def has_one_generation(index: int) -> bool:
        shards = {path for path in list_shards(cluster) if path.is_relative_to(cluster.get_home(index))}
        return bool(shards - old_shards) and len({path.name.split("-")[1] for path in shards}) == len(shards)

    stages: dict[str, Callable[[int], bool]] = {
        "withheld": is_withheld,
        "segments": is_removed,
        "shards": has_one_generation,
    }
    options = [option for entry in entries for option in ("--position", entry["position"])]
    started_at = time.monotonic()
    run_command(RAMPART, "erasure", "approve", "--server", cluster.servers[0]["api_url"], "--key", key_path, *options)
    seconds = {"command": time.monotonic() - started_at}
    for stage, is_reached in stages.items():
        while not all(map(is_reached, indexes)):
            assert time.monotonic() - started_at < TIMEOUT_SECONDS, f"the stage {stage} is not reached"
            time.sleep(0.02)
        seconds[stage] = time.monotonic() - started_at
    print_figures("order", targets=len(entries), sealed_segments=history["sealed_segment_count"], **seconds)
    return bytes.fromhex(entries[0]["event"]["body"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--segment-count", type=int, default=2)
    parser.add_argument("--rate", type=int, default=5000, help="events a second during the orders")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        key_path = pathlib.Path(directory) / "policy.key"
        key = json.loads(run_command(RAMPART, "keygen", "--json", "--output", key_path))["account"]
        parameters = ["--parameter", f'erasure_policy.keys=["{key}"]', "--parameter", "erasure_policy.grace_days=0"]
        with start_cluster(
            SERVER_COUNT, "--base-port", arguments.base_port, "--accounts", 100_000, *parameters
        ) as cluster:
            while cluster.get_status(0)["history"]["sealed_segment_count"] < arguments.segment_count:
                wait_for_report(cluster.start_bench("--rate", 40_000, "--seconds", 20))
            bench = cluster.start_bench("--rate", arguments.rate, "--seconds", 90)
            time.sleep(5)
            bodies = [measure_order(cluster, key_path, target_count) for target_count in [1, 1, 1, 256]]
            print_report("load", wait_for_report(bench))
            path = find_body(cluster, bodies)
            assert path is None, f"{path} has an erased body"


if __name__ == "__main__":
    main()
