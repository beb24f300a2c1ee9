#!/usr/bin/env python3
"""Usage: rolling_upgrade.py NEXT_PROGRAM [CLUSTER_UP_OPTION...]

Upgrades seven servers under load to the next protocol version, one at a time, and checks every answer.
If NEXT_PROGRAM does not exist, it is built from HEAD by next_version.py.
"""

import json
import pathlib
import sys
import time

from cluster import (
    RAMPART,
    Cluster,
    print_figures,
    print_report,
    run_command,
    start_cluster,
    wait_for_report,
)
from next_version import VERSION, build_next_program
from pauses import PauseMonitor

NEXT_PROGRAM = pathlib.Path(sys.argv[1]).absolute()
SERVER_COUNT, RATE, SECONDS = 7, 2000, 60


def replace_program(cluster: Cluster, index: int, program: pathlib.Path, state: str = "current") -> None:
    cluster.kill_server(index)
    cluster.start_server(index, [program, "run"])
    cluster.wait_for_status(index, lambda status: status["state"] == state, 30)


def wait_for_summary(cluster: Cluster, field: str, expected: int) -> None:
    cluster.wait_for_status(0, lambda status: status["membership"][field] == expected, 30)


def create_proposal(cluster: Cluster, index: int, *options: object) -> str:
    reply = run_command(RAMPART, "proposal", "create", "--home", cluster.get_home(index), "--json", *options)
    return str(json.loads(reply)["id"])


def expect_halt(cluster: Cluster, index: int) -> None:
    cause = cluster.wait_for_status(index, lambda status: status["state"] == "halted", 30)["causes"][0]
    assert cause["code"] == "upgrade_required" and f"version {VERSION + 1}" in cause["message"], cause


def upgrade_servers(cluster: Cluster, monitor: PauseMonitor) -> None:
    for index in range(4):
        replace_program(cluster, index, NEXT_PROGRAM)
    wait_for_summary(cluster, "upgraded_member_count", 4)
    create_proposal(cluster, 0, "--protocol-version", VERSION + 1)
    proposal_id = create_proposal(cluster, 1, "--set", "post_min_age=4")
    for index in range(2, 6):
        home, url = cluster.get_home(index), cluster.servers[1]["api_url"]
        run_command(RAMPART, "proposal", "vote", "--home", home, "--server", url, proposal_id, "yes")
    run_command(RAMPART, "member", "rotate-keys", "--home", cluster.get_home(3))
    for index in range(SERVER_COUNT):
        cluster.wait_for_status(index, lambda status: status["configuration_number"] == 2, 30)
    print_figures("mixed versions change a parameter and a key", pause_seconds=monitor.take_longest_pause())

    replace_program(cluster, 3, RAMPART)
    wait_for_summary(cluster, "upgraded_member_count", 3)
    wait_for_summary(cluster, "protocol_version", VERSION)
    print_figures("a server goes back", pause_seconds=monitor.take_longest_pause())

    # Six of seven members exceed vote_version_percent, so they vote by themselves.
    for index in range(3, 6):
        replace_program(cluster, index, NEXT_PROGRAM)
    wait_for_summary(cluster, "protocol_version", VERSION + 1)
    expect_halt(cluster, 6)
    print_figures("the version is activated", pause_seconds=monitor.take_longest_pause())

    day = cluster.get_status(0)["day"]
    cluster.wait_for_status(5, lambda status: status["day"] > day, 30)
    replace_program(cluster, 5, RAMPART, "halted")
    expect_halt(cluster, 5)
    for index in (5, 6):
        replace_program(cluster, index, NEXT_PROGRAM)
    print_figures("late servers halt and upgrade", pause_seconds=monitor.take_longest_pause())


if not NEXT_PROGRAM.exists():
    build_next_program(NEXT_PROGRAM, "rampart")
OPTIONS = ["--accounts", 10_000, "--day-seconds", 4, "--config", "vote_version_percent=80", *sys.argv[2:]]
with start_cluster(SERVER_COUNT, *OPTIONS) as running_cluster:
    bench = running_cluster.start_bench("--rate", RATE, "--seconds", SECONDS)
    try:
        running_cluster.wait_for_status(0, lambda status: status["committed_position"] > RATE)
        started_at = time.monotonic()
        upgrade_servers(running_cluster, PauseMonitor(running_cluster, range(SERVER_COUNT)))
        assert time.monotonic() - started_at < SECONDS - 2, "the load has ended before the upgrade"
        report = wait_for_report(bench)
    finally:
        bench[0].kill()
    print_report("load", report)
    assert report["violation_count"] == report["unknown_count"] == 0
    for server_index in range(SERVER_COUNT):
        running_cluster.kill_server(server_index)
        run_command(NEXT_PROGRAM, "audit", "--home", running_cluster.get_home(server_index))
