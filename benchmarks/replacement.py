#!/usr/bin/env python3
"""Replaces a tenth of the members under load while others are down, so that both together are `f`.
It runs the commands of several hosts on loopback, each with two founders."""

import argparse
import json
import pathlib
import signal
import subprocess
import tempfile
import time

from cluster import TESTBED, print_figures, print_report, run_command

PROPOSAL_SECOND = 5


def format_list(indexes: list[int]) -> str:
    return ",".join(map(str, indexes))


def run_test(arguments: argparse.Namespace, root: pathlib.Path) -> None:
    host_count, faulty_count = arguments.servers // 2, (2 * (arguments.servers // 2) - 1) // 3
    replaced = [2 * index + 1 for index in range(1, 1 + max(arguments.servers // 10, 1))]
    down = [index for index in range(2, 2 * host_count) if index not in replaced][: faulty_count - len(replaced)]
    excluded = format_list(down + replaced * arguments.without_notice)
    (root / "hosts.txt").write_text("127.0.0.1\n" * host_count)

    def start_hosts(command: str, *options: object) -> list[subprocess.Popen[bytes]]:
        """Starts one command on every host, with the host's index in place of `{}`. Host 0 prints."""
        line = [TESTBED, "hosts", command, "--dir", "host-{}", *options]
        return [
            subprocess.Popen(
                [str(it).replace("{}", str(index)) for it in line],
                cwd=root,
                stdout=subprocess.DEVNULL if index else None,
            )
            for index in range(host_count)
        ]

    def wait_for_hosts(processes: list[subprocess.Popen[bytes]]) -> None:
        exit_codes = [process.wait() for process in processes]
        assert not any(exit_codes), f"the hosts have the exit codes {exit_codes}"

    options = ["--hosts", "hosts.txt", "--host-index", "{}", "--servers-per-host", 2, "--seed", "replacement"]
    options += ["--listen-address", "127.0.0.1", "--base-port", arguments.base_port, "--accounts", 100_000]
    options += ["--account-cache", "accounts", "--joiners-for", format_list(replaced)]
    options += ["--parameter", "day_iterations=100000", "--config", "worker_thread_count=2"]
    options += [f"--config={setting}" for setting in arguments.config]
    wait_for_hosts(start_hosts("prepare", *options))
    try:
        wait_for_hosts(start_hosts("start", f"--skip={excluded}", "--wait-seconds", 120))
        start_time = int(time.time()) + 5
        options = ["--start-at", start_time, "--rate", arguments.rate, "--seconds", arguments.seconds]
        options += ["--history", "load-{}", f"--exclude={excluded}", "--group-interval-ms", 20]
        processes = start_hosts("load", *options)
        options = ["--at", start_time + PROPOSAL_SECOND, "--wait-seconds", arguments.seconds]
        wait_for_hosts(processes + start_hosts("change-members", *options))
    finally:
        wait_for_hosts(start_hosts("stop", "--signal", "kill"))
    report = json.loads(run_command(TESTBED, "hosts", "report", *root.glob("load-*"), f"--exclude={excluded}", "--json"))
    print_report("load", report)
    print_figures("switch", **report["switches"][0], last_join_time_ms=report["last_join_time_ms"])
    print("p99", *((second["latency_ms"] or {}).get("p99") for second in report["time_series"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=40)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--without-notice", action="store_true", help="the replaced servers are down too")
    parser.add_argument("--config", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--directory", help="keeps the homes and histories in this new directory")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rampart-replacement-") as name:
        root = pathlib.Path(arguments.directory or name).resolve()
        root.mkdir(exist_ok=not arguments.directory)
        run_test(arguments, root)


if __name__ == "__main__":
    main()
