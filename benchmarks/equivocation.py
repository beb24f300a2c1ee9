#!/usr/bin/env python3
"""Lets a third of a new cluster on this machine start to equivocate in the middle of the load."""

import argparse
import itertools
import json
import pathlib
import subprocess
import tempfile
import time

from cluster import TESTBED, Cluster, print_figures, print_report, run_command

FIRST_TWIN_ROUND = 36
# The rounds of load before and after the first twins, at the configured round interval.
LEADING_ROUND_COUNT = 10
TRAILING_ROUND_COUNT = 16
# The late servers start this many rounds before the first twins.
LATE_START_ROUND_COUNT = 1


def prepare_servers(directory: pathlib.Path, arguments: argparse.Namespace) -> None:
    hosts_path = directory / "hosts.txt"
    hosts_path.write_text("127.0.0.1\n")
    settings = {
        "round_interval_ms": arguments.round_interval_ms,
        "idle_round_interval_ms": arguments.round_interval_ms,
        "worker_thread_count": 1,
        # The replies that a round needs then have the share of the uplink that they have at 400 servers.
        "upload_bytes_per_second": 25_000_000 * arguments.server_count**2 // 400**2,
    }
    run_command(
        *(TESTBED, "hosts", "prepare", "--dir", directory / "servers", "--hosts", hosts_path, "--host-index", 0),
        *("--servers-per-host", arguments.server_count, "--seed", "equivocation", "--accounts", 10_000),
        *("--listen-address", "127.0.0.1", "--base-port", 9100),
        *("--parameter=day_iterations=100000", "--parameter=day_min_duration_ms=86400000"),
        *(f"--config={key}={value}" for key, value in settings.items()),
    )


def wait_for_round(cluster: Cluster, round_number: int) -> float:
    """Returns the time at which server 0 has reached `round_number`."""
    cluster.wait_for_status(0, lambda status: status["round"] >= round_number, 100)
    return time.monotonic()


def measure_onset(directory: pathlib.Path, arguments: argparse.Namespace) -> None:
    server_count, interval = arguments.server_count, arguments.round_interval_ms / 1000
    first_liar = server_count - (server_count - 1) // 3
    liars = f"{first_liar}-{server_count - 1}"
    late_servers = ",".join(str(first_liar - 1 - index) for index in range(arguments.late_count))
    start_command = (TESTBED, "hosts", "start", "--dir", directory)
    run_command(
        *(*start_command, "--liars", liars, "--behaviour", arguments.behaviour),
        *("--onset-round", FIRST_TWIN_ROUND, "--skip", late_servers),
    )
    cluster, history_path = Cluster(directory), directory / "history"
    wait_for_round(cluster, FIRST_TWIN_ROUND - LEADING_ROUND_COUNT - round(2 / interval))
    load_command = (
        *(TESTBED, "hosts", "load", "--dir", directory, "--history", history_path, "--exclude", liars),
        *("--idle", late_servers, "--start-at", round(time.time() + 2), "--rate", arguments.rate),
        *("--seconds", (LEADING_ROUND_COUNT + TRAILING_ROUND_COUNT) * interval),
    )
    with subprocess.Popen([str(argument) for argument in load_command]) as load:
        wait_for_round(cluster, FIRST_TWIN_ROUND - LATE_START_ROUND_COUNT)
        with subprocess.Popen([str(argument) for argument in start_command], stdout=subprocess.DEVNULL):
            rounds = range(FIRST_TWIN_ROUND - LATE_START_ROUND_COUNT, FIRST_TWIN_ROUND + 12)
            times = [wait_for_round(cluster, round_number) for round_number in rounds]
        load.wait()
    report = json.loads(run_command(TESTBED, "hosts", "report", history_path, "--exclude", liars, "--json"))
    print_report(f"n={server_count} {arguments.behaviour}", report)
    print("  round_ms", *(round(1000 * (end - start)) for start, end in itertools.pairwise(times)))
    print_figures(
        "  onset",
        equivocators=report["equivocator_count"],
        repair_requests=report["counters"]["repair_requests"],
        lost_ms=round(1000 * (times[-1] - times[0] - interval * (len(times) - 1))),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_count", type=int)
    parser.add_argument("--behaviour", default="equivocate")
    parser.add_argument("--rate", type=int, default=500)
    parser.add_argument("--round-interval-ms", type=int, default=300)
    parser.add_argument("--late-count", type=int, default=0, help="honest servers that start just before the twins")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="rampart-benchmark-") as directory:
        prepare_servers(pathlib.Path(directory), arguments)
        server_directory = pathlib.Path(directory) / "servers"
        try:
            measure_onset(server_directory, arguments)
        finally:
            run_command(TESTBED, "hosts", "stop", "--dir", server_directory, "--signal", "kill")


if __name__ == "__main__":
    main()
