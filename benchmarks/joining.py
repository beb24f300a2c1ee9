#!/usr/bin/env python3
"""One of four servers loses its disk and joins from a snapshot under load, once for each log length.
The history is registrations first, and then votes. Each server stores about 400 B an event."""

import argparse
import asyncio
import contextlib
import functools
import re
import shutil
import threading
import time

from cluster import Cluster, print_figures, print_report, start_cluster, wait_for_report

SERVER_COUNT = 4
JOINER_INDEX = 3
TIMEOUT_SECONDS = 300


def limit_downlink(cluster: Cluster, base_port: int, bytes_per_second: int) -> None:
    """Makes the joiner reach its peers only through a proxy, which limits the sum of what they send to it."""
    first_port, busy_until = base_port + 2 * SERVER_COUNT, 0.0

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_limited: bool) -> None:
        nonlocal busy_until
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                if is_limited:
                    busy_until = max(busy_until, time.monotonic() - 0.01) + len(data) / bytes_per_second
                    await asyncio.sleep(busy_until - time.monotonic())
                writer.write(data)
                await writer.drain()

    async def forward_link(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy_bytes(reader, peer_writer, False), copy_bytes(peer_reader, writer, True))

    async def run_proxy() -> None:
        for index in range(JOINER_INDEX):
            handle_link = functools.partial(forward_link, base_port + 2 * index)
            await asyncio.start_server(handle_link, "127.0.0.1", first_port + index)
        await asyncio.Event().wait()

    def replace_port(match: re.Match[str]) -> str:
        index, is_api_port = divmod(int(match[1]) - base_port, 2)
        return match[0] if is_api_port else f"127.0.0.1:{first_port + index}"

    path = cluster.get_home(JOINER_INDEX) / "config.toml"
    path.write_text(re.sub(r"127\.0\.0\.1:(\d+)", replace_port, path.read_text()))
    threading.Thread(target=asyncio.run, args=[run_proxy()], daemon=True).start()


def observe_join(cluster: Cluster) -> None:
    """Starts the joiner on an empty disk, and prints when it reaches each stage."""
    reference, started_at = cluster.get_status(0), time.monotonic()
    cluster.start_server(JOINER_INDEX)
    stages: dict[str, float] = {}
    while "current" not in stages:
        status = cluster.wait_for_status(JOINER_INDEX, lambda _: True)
        snapshot, seconds = status["history"]["snapshot"], time.monotonic() - started_at
        assert seconds < TIMEOUT_SECONDS, f"not current after {TIMEOUT_SECONDS} s: {status}"
        for stage, is_reached in [
            ("manifest", snapshot is not None),
            ("chunks", snapshot is not None and snapshot["stored_chunk_count"] == snapshot["chunk_count"]),
            ("installed", status["history"]["first_indexed_position"] > 1),
            ("current", status["state"] == "current"),
        ]:
            if is_reached:
                stages.setdefault(stage, seconds)
        time.sleep(0.05)
    assert status["committed_position"] >= reference["committed_position"], f"current too early: {status}"
    metrics = cluster.get_metrics(JOINER_INDEX)
    print_figures(
        "join",
        log_size=reference["committed_position"],
        sealed_segments=reference["history"]["sealed_segment_count"],
        first_position=status["history"]["first_indexed_position"],
        **{f"{stage}_s": seconds for stage, seconds in stages.items()},
        downloaded_mb=metrics["downloaded_bytes_total"] / 1e6,
        cpu_s=metrics["process_cpu_seconds_total"],
        resident_mib=metrics["process_resident_bytes"] / 2**20,
    )


def print_sealing_costs(cluster: Cluster) -> None:
    """Prints the CPU time for each encoded entry of server 0, and the sizes of its files."""
    history, cpu_seconds = cluster.get_status(0)["history"], cluster.read_thread_cpu_seconds([0])
    paths = list(cluster.get_home(0).glob("data/*"))
    print_figures(
        "sealing",
        encoded=history["encoded_position"],
        **{f"{name}_us": 1e6 * cpu_seconds[name] / history["encoded_position"] for name in ["idle-encoder", "history"]},
        **{
            f"{prefix}_mb": sum(path.stat().st_size for path in paths if path.name.startswith(prefix)) / 1e6
            for prefix in ["entries", "shard", "table", "chunk"]
        },
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--registrations", type=int, default=12_000_000)
    parser.add_argument("--votes", type=int, nargs="*", default=[0, 6_000_000], help="the events before each join")
    parser.add_argument("--history-rate", type=int, default=70_000)
    parser.add_argument("--live-rate", type=int, default=30_000)
    parser.add_argument("--live-seconds", type=int, default=60)
    parser.add_argument("--downlink-bytes", type=int, default=25_000_000, help="a second; default: 200 Mbit/s")
    parser.add_argument("--base-port", type=int, default=7100)
    arguments = parser.parse_args()
    options = ["--accounts", 1_000_000, "--day-seconds", 20, "--base-port", arguments.base_port]
    options += ["--parameter", "registration_step=1000000000"]
    with start_cluster(SERVER_COUNT, *options) as cluster:

        def run_load(name: str, event_count: int, *options: object) -> None:
            """Adds `event_count` entries, in further runs if the servers refuse some."""
            end, rate = cluster.get_status(0)["committed_position"] + event_count, arguments.history_rate
            while (missing_count := end - cluster.get_status(0)["committed_position"]) > 0:
                load = ["--rate", rate, "--seconds", missing_count // rate + 1, "--exclude", JOINER_INDEX]
                print_report(name, wait_for_report(cluster.start_bench(*load, *options)))

        cluster.kill_server(JOINER_INDEX)
        limit_downlink(cluster, arguments.base_port, arguments.downlink_bytes)
        only_registrations = ["--registration-fraction", 1, "--post-fraction", 0, "--moderation-fraction", 0]
        run_load("registrations", arguments.registrations, *only_registrations)
        print_sealing_costs(cluster)
        for vote_count in arguments.votes:
            run_load("votes", vote_count)
            shutil.rmtree(cluster.get_home(JOINER_INDEX) / "data")
            load = ["--rate", arguments.live_rate, "--seconds", arguments.live_seconds, "--exclude", JOINER_INDEX]
            bench = cluster.start_bench(*load)
            observe_join(cluster)
            print_report("live", wait_for_report(bench))
            cluster.kill_server(JOINER_INDEX)


if __name__ == "__main__":
    main()
