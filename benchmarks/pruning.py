#!/usr/bin/env python3
"""Servers under load write ten times their `max_disk_bytes`, with their shards on a second volume. Then all
lose power, `f` lose both volumes' contents, and the others must serve every entry that has a receipt.
It needs root for two loop mounts, so run it as `unshare --mount benchmarks/pruning.py`."""

import argparse
import contextlib
import fcntl
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator

from cluster import TESTBED, Cluster, print_figures, run_command

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
LOAD_TIMEOUT_SECONDS = 900
SEGMENT_BYTES = 1 << 20


def mount_image(directory: pathlib.Path) -> None:
    """The long commit interval keeps the kernel from writing what no server has synced."""
    run_command("mount", "-o", "loop,commit=600", directory.with_suffix(".img"), directory)


@contextlib.contextmanager
def create_volume(directory: pathlib.Path) -> Iterator[pathlib.Path]:
    directory.mkdir()
    run_command("truncate", "-s", "16G", directory.with_suffix(".img"))
    run_command("mkfs.ext4", "-q", directory.with_suffix(".img"))
    mount_image(directory)
    try:
        yield directory
    finally:
        run_command("umount", "--lazy", directory)


def drop_unsynced_writes(volume: pathlib.Path) -> None:
    assert volume.is_mount(), f"{volume} is not this script's mount"
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    run_command("umount", volume)
    mount_image(volume)


def prepare_homes(arguments: argparse.Namespace, directory: pathlib.Path, shard_volume: pathlib.Path) -> Cluster:
    hosts_path = shard_volume / "hosts.txt"
    hosts_path.write_text("127.0.0.1\n")
    options = ["--hosts", hosts_path, "--host-index", 0, "--servers-per-host", arguments.servers, "--seed", "pruning"]
    options += ["--listen-address", "127.0.0.1", "--base-port", arguments.base_port, "--accounts", 100_000]
    for parameter in [f"segment_bytes={SEGMENT_BYTES}", "stripe_entry_count=256", "replay_window=24000"]:
        options += ["--parameter", parameter]
    for setting in [
        f"max_disk_bytes={arguments.max_disk_bytes}",
        f"history_bytes_per_second={arguments.history_bytes_per_second}",
        "round_interval_ms=30",
        "worker_thread_count=2",
    ]:
        options += ["--config", setting]
    run_command(TESTBED, "hosts", "prepare", "--dir", directory, *options)
    cluster = Cluster(directory)
    for index in range(arguments.servers):
        (shard_volume / str(index)).mkdir()
        path = cluster.get_home(index) / "config.toml"
        path.write_text(f'shard_store_url = "file://{shard_volume / str(index)}"\n' + path.read_text())
    os.sync()
    return cluster


def write_history(arguments: argparse.Namespace, cluster: Cluster, shard_volume: pathlib.Path) -> None:
    """Returns once the servers have sealed ten times their limit, and prints the largest `data/` until then."""
    max_used_bytes, deadline = 0, time.monotonic() + LOAD_TIMEOUT_SECONDS
    while True:
        statuses = [cluster.get_status(index) for index in range(arguments.servers)]
        max_used_bytes = max(max_used_bytes, *(status["storage"]["used_bytes"] for status in statuses))
        sealed_bytes = SEGMENT_BYTES * min(status["history"]["sealed_segment_count"] for status in statuses)
        if sealed_bytes >= 10 * arguments.max_disk_bytes:
            break
        assert time.monotonic() < deadline, f"only {sealed_bytes} bytes are sealed: {statuses[0]}"
        time.sleep(0.5)
    first_position = min(status["history"]["first_indexed_position"] for status in statuses)
    print_figures(
        "written",
        log_size=statuses[0]["committed_position"],
        first_position=first_position,
        sealed_mb=sealed_bytes / 1e6,
        limit_mb=arguments.max_disk_bytes / 1e6,
        max_used_mb=max_used_bytes / 1e6,
        shard_mb=sum(path.stat().st_size for path in (shard_volume / "0").rglob("shard-*")) / 1e6,
    )
    for status in statuses:
        details = {key: status[key] for key in ["committed_position", "history", "storage", "causes"]}
        assert status["history"]["first_indexed_position"] > 0.8 * status["committed_position"], details


def run_test(arguments: argparse.Namespace, root: pathlib.Path, homes: pathlib.Path, shards: pathlib.Path) -> None:
    directory, history = homes / "cluster", root / "history"
    cluster = prepare_homes(arguments, directory, shards)
    lost_count = (arguments.servers - 1) // 3
    lost_servers = f"0-{lost_count - 1}"

    def run_hosts(command: str, *options: object) -> str:
        return run_command(TESTBED, "hosts", command, "--dir", directory, *options)

    try:
        run_hosts("start", "--wait-seconds", 120)
        options = ["--start-at", int(time.time()) + 3, "--rate", arguments.rate, "--seconds", LOAD_TIMEOUT_SECONDS]
        options += ["--history", history, "--vote-body-bytes", 256, "--burst-factor", 1]
        load = subprocess.Popen([str(it) for it in [TESTBED, "hosts", "load", "--dir", directory, *options]])
        try:
            write_history(arguments, cluster, shards)
            run_hosts("stop", "--signal", "kill")
            # The generator records the last receipts within a second.
            time.sleep(2)
        finally:
            load.kill()
            load.wait()
        for volume in [homes, shards]:
            drop_unsynced_writes(volume)
        for index in range(lost_count):
            shutil.rmtree(cluster.get_home(index) / "data")
            shutil.rmtree(shards / str(index))
        run_hosts("start", "--skip", lost_servers, "--wait-seconds", 120)
        for index in [lost_count, arguments.servers - 1]:
            started_at = time.monotonic()
            options = ["--history", history, "--output", root / f"verify-{index}", "--servers", index]
            print(run_hosts("verify", *options), end="")
            print_figures("read", server=index, seconds=time.monotonic() - started_at)

        (shards / "0").mkdir()
        started_at = time.monotonic()
        run_hosts("start", "--servers", 0, "--wait-seconds", 120)
        current_seconds = time.monotonic() - started_at
        sealed_count = cluster.get_status(lost_count)["history"]["sealed_segment_count"]
        cluster.wait_for_status(0, lambda _: len(list((shards / "0").rglob("shard-*"))) >= sealed_count)
        seconds = time.monotonic() - started_at
        print_figures("repaired", shard_count=sealed_count, current_s=current_seconds, seconds=seconds)
    finally:
        run_hosts("stop", "--signal", "kill")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--max-disk-bytes", type=int, default=32_000_000)
    parser.add_argument("--history-bytes-per-second", type=int, default=25_000_000)
    parser.add_argument("--rate", type=int, default=5000)
    parser.add_argument("--base-port", type=int, default=7100)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rampart-pruning-") as name:
        root = pathlib.Path(name)
        with create_volume(root / "homes") as homes, create_volume(root / "shards") as shards:
            run_test(arguments, root, homes, shards)


if __name__ == "__main__":
    main()
