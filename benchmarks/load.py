#!/usr/bin/env python3
"""Runs the peak workload's shape on a new cluster, and prints latency and the cost of each thread."""

import argparse
import pathlib
import shlex
import time

from cluster import (
    CLOCK_TICKS_PER_SECOND,
    Cluster,
    print_figures,
    print_report,
    start_cluster,
    wait_for_report,
)


def read_machine_totals() -> dict[str, float]:
    """Returns the machine's CPU seconds, context switches, and megabytes written to disks."""
    lines = dict(line.split(None, 1) for line in pathlib.Path("/proc/stat").read_text().splitlines())
    user, nice, system, _, _, irq, softirq = (
        int(ticks) / CLOCK_TICKS_PER_SECOND for ticks in lines["cpu"].split()[:7]
    )
    sector_count = sum(int(path.read_text().split()[6]) for path in pathlib.Path("/sys/block").glob("*/stat"))
    return {
        "user_cores": user + nice,
        "kernel_cores": system + irq + softirq,
        "switches": int(lines["ctxt"]),
        "written_mb": sector_count * 512 / 1e6,
    }


def print_round_costs(initial: dict[str, float], final: dict[str, float]) -> None:
    """Prints one server's work in a mean round between two readings of its metrics."""
    increases = {name: value - initial.get(name, 0) for name, value in final.items()}
    round_count = max(increases["round"], 1)
    print_figures(
        "  round",
        interval_ms=final.get("round_interval_ms"),
        messages=increases["peer_received_messages_total"] / round_count,
        repairs=increases["repair_requests_total"] / round_count,
        indirect=increases["indirect_decisions_total"] / round_count,
        deferred=increases["unverified_batches_total"] / round_count,
        polls=increases["consensus_poll_seconds_count"] / round_count,
        wal_ms=1e3 * increases["wal_write_seconds_sum"] / round_count,
        ledger_ms=1e3 * increases["ledger_poll_seconds_sum"] / round_count,
    )


def measure_costs(cluster: Cluster, seconds: float) -> None:
    """Prints the machine's totals and the cores of each thread name, as rates over `seconds`."""
    readers = {"machine": read_machine_totals, "threads": cluster.read_thread_cpu_seconds}
    initial_totals = {name: (time.monotonic(), read()) for name, read in readers.items()}
    # Server 0 is the busiest.
    server_index = min(1, len(cluster.servers) - 1)
    initial_metrics = cluster.get_metrics(server_index)
    time.sleep(seconds)
    print_round_costs(initial_metrics, cluster.get_metrics(server_index))
    for name, (started_at, initial) in initial_totals.items():
        elapsed = time.monotonic() - started_at
        rates = {key: (total - initial.get(key, 0)) / elapsed for key, total in readers[name]().items()}
        print_figures(f"  {name}", **{key: rate for key, rate in rates.items() if rate >= 0.01})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_count", type=int)
    parser.add_argument("phases", nargs="+", metavar="RATE:SECONDS", help="loads, one after the other")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--cluster-options", default="", help="options of `rampart cluster up`")
    parser.add_argument("--bench-options", default="", help="options of `rampart-testbed bench`")
    parser.add_argument("--time-series", action="store_true", help="prints the p99 of each second")
    arguments = parser.parse_args()
    started_at = time.monotonic()
    cluster_options = ["--accounts", arguments.accounts, *shlex.split(arguments.cluster_options)]
    with start_cluster(arguments.server_count, *cluster_options) as cluster:
        print_figures("start", seconds=time.monotonic() - started_at)
        for phase in arguments.phases:
            rate, seconds = phase.split(":")
            bench = cluster.start_bench("--rate", rate, "--seconds", seconds, *shlex.split(arguments.bench_options))
            time.sleep(0.4 * float(seconds))
            measure_costs(cluster, 0.5 * float(seconds))
            report = wait_for_report(bench)
            print_report(f"n={arguments.server_count} {phase}", report)
            if arguments.time_series:
                print("  p99", *((second["latency_ms"] or {}).get("p99") for second in report["time_series"]))


if __name__ == "__main__":
    main()
