#!/usr/bin/env python3
"""Sends unsigned 256-byte events to a new cluster on this machine, as the comparison with the peers does."""

import argparse
import pathlib
import tempfile

from cluster import TESTBED, Cluster, print_report, run_command, wait_for_report


def prepare_servers(directory: pathlib.Path, arguments: argparse.Namespace) -> None:
    hosts_path = directory / "hosts.txt"
    hosts_path.write_text("127.0.0.1\n")
    parameters = {
        "day_iterations": 100_000,
        "day_min_duration_ms": 86_400_000,
        "round_payload_bytes": 16_000_000,
        "replay_window": max(3_600_000, 25 * arguments.rate),
    }
    settings = {
        "api_max_pending_event_count": 400_000,
        "round_interval_ms": arguments.round_interval_ms,
        "upload_bytes_per_second": 10_000_000_000,
        # Opaque events have no signatures that a server could leave to others.
        "verification_load_percent": 1000,
        "worker_thread_count": max(1, 40 // arguments.server_count),
    }
    run_command(
        *(TESTBED, "hosts", "prepare", "--dir", directory / "servers", "--hosts", hosts_path, "--host-index", 0),
        *("--servers-per-host", arguments.server_count, "--seed", "opaque", "--listen-address", "127.0.0.1"),
        *(f"--parameter={key}={value}" for key, value in parameters.items()),
        *(f"--config={key}={value}" for key, value in settings.items()),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_count", type=int)
    parser.add_argument("rate", type=int)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--round-interval-ms", type=int, default=300)
    parser.add_argument("--group-interval-ms", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="rampart-benchmark-") as directory:
        prepare_servers(pathlib.Path(directory), arguments)
        server_directory = pathlib.Path(directory) / "servers"
        try:
            run_command(TESTBED, "hosts", "start", "--dir", server_directory, "--opaque", "--wait-seconds", 40)
            bench = Cluster(str(server_directory)).start_bench(
                *("--opaque", "--burst-factor", 1, "--json-period", 0, "--reader-count", 1),
                *("--rate", arguments.rate, "--seconds", arguments.seconds),
                *("--group-interval-ms", arguments.group_interval_ms),
                *("--event-timeout-ms", 9500, "--retry-timeout-ms", 9400),
            )
            print_report(f"n={arguments.server_count} offered={arguments.rate}", wait_for_report(bench))
        finally:
            Cluster(str(server_directory)).stop()


if __name__ == "__main__":
    main()
