#!/usr/bin/env python3
"""Usage: member_changes.py SERVER_COUNT RATE SECONDS [CLUSTER_UP_OPTION...]

Adds a member, removes it, and rotates a member's keys under load. Prints the duration of each
change, and the longest pause of commits on one server while it lasted.
"""

import sys
import time

from cluster import (
    RAMPART,
    print_figures,
    print_report,
    run_command,
    start_cluster,
    wait_for_report,
)
from pauses import PauseMonitor

SERVER_COUNT, RATE, SECONDS = map(int, sys.argv[1:4])
# The time before the first change and after each switch, which belongs to that measurement.
SETTLING_SECONDS = 5

with start_cluster(SERVER_COUNT, "--accounts", 100_000, "--day-seconds", 600, *sys.argv[4:]) as cluster:
    bench = cluster.start_bench("--rate", RATE, "--seconds", SECONDS)
    try:
        cluster.wait_for_status(0, lambda status: status["committed_position"] > 3 * RATE)
        monitors = [PauseMonitor(cluster, [index]) for index in (1, SERVER_COUNT // 2, SERVER_COUNT - 1)]
        load_ends_at = time.monotonic() + SECONDS - SETTLING_SECONDS
        changes: dict[str, list[object]] = {
            "none": [],
            "add": ["cluster", "add", "--dir", cluster.directory],
            "remove": ["cluster", "remove", "--dir", cluster.directory, "--server", SERVER_COUNT],
            "rotate": ["member", "rotate-keys", "--home", cluster.get_home(2)],
        }
        for number, (name, arguments) in enumerate(changes.items()):
            started_at = time.monotonic()
            if arguments:
                run_command(RAMPART, *arguments)
            cluster.wait_for_status(1, lambda status, number=number: status["configuration_number"] == number)  # type: ignore[misc]
            seconds = time.monotonic() - started_at
            time.sleep(SETTLING_SECONDS)
            assert time.monotonic() < load_ends_at, f"the load has ended before the change {name}; raise SECONDS"
            print_figures(name, seconds=seconds, pause_seconds=max(it.take_longest_pause() for it in monitors))
        report = wait_for_report(bench)
    finally:
        bench[0].kill()
    print_report("load", report)
    print_figures("slowest event", latency_ms=report["latency_ms"]["max"])
