#!/usr/bin/env python3
"""Runs a normal load, adds a multiple of it for a while, and prints how soon latency recovers."""

import argparse
import time

from cluster import (
    JsonObject,
    print_figures,
    print_report,
    start_cluster,
    wait_for_report,
)

NORMAL_SECONDS = 10
RECOVERY_SECONDS = 20
# A second is normal without refusals, and with a p99 within this factor of the worst before the overload.
NORMAL_LATENCY_FACTOR = 1.5


def get_p99(second: JsonObject) -> int:
    return int((second["latency_ms"] or {}).get("p99", 0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--rate", type=int, default=30_000, help="the normal rate")
    parser.add_argument("--factor", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=15, help="the duration of the overload")
    arguments = parser.parse_args()
    end_second = NORMAL_SECONDS + arguments.seconds
    with start_cluster(arguments.servers, "--accounts", 1_000_000) as cluster:
        normal_bench = cluster.start_bench("--rate", arguments.rate, "--seconds", end_second + RECOVERY_SECONDS)
        time.sleep(NORMAL_SECONDS)
        excess_rate = arguments.rate * (arguments.factor - 1)
        excess_bench = cluster.start_bench("--rate", excess_rate, "--seconds", arguments.seconds)
        normal, excess = wait_for_report(normal_bench), wait_for_report(excess_bench)
    print_report("normal", normal)
    print_report("excess", excess)
    series = normal["time_series"]
    normal_p99 = max(map(get_p99, series[: NORMAL_SECONDS // 2]))
    degraded_seconds = [
        second["second"] + 1
        for second in series
        if second["refused_count"] or get_p99(second) > NORMAL_LATENCY_FACTOR * normal_p99
    ]
    print_figures(
        "overload",
        normal_p99=normal_p99,
        recovery_s=max([end_second, *degraded_seconds]) - end_second,
        generator_lag_ms=excess["generator"]["lag_p99_ms"],
        reproposed=normal["counters"]["reproposed_batches"],
    )
    print("  p99", *map(get_p99, series[::2]))


if __name__ == "__main__":
    main()
