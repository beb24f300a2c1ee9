#!/usr/bin/env python3
"""Limits one resource of a new cluster, and measures the capacity that it leaves. Then offers half
of that capacity, a multiple of it for a while, and half of it again. Needs `cc` for the disk."""

import argparse
import contextlib
import os
import pathlib
import tempfile
import time
import unittest.mock
from collections.abc import Iterator

from cluster import (
    Cluster,
    JsonObject,
    print_figures,
    run_command,
    start_cluster,
    wait_for_report,
)

RESOURCES = ["cpu", "disk", "links"]
STEP_SECONDS = 3
CALIBRATION_SECONDS = 12
NORMAL_SECONDS = 6
RECOVERY_SECONDS = 10
NORMAL_SHARE = 0.5
# A second is normal without refusals, and with a p99 within this factor of the worst before the overload.
NORMAL_LATENCY_FACTOR = 1.5


@contextlib.contextmanager
def start_limited_cluster(resource: str, arguments: argparse.Namespace) -> Iterator[Cluster]:
    """Starts servers that inherit the limit of `resource`. Later commands of this script have none."""
    options: list[object] = ["--accounts", 100_000]
    if arguments.round_interval_ms:
        options += ["--round-interval-ms", arguments.round_interval_ms]
    cores, environment = sorted(os.sched_getaffinity(0)), {}
    with contextlib.ExitStack() as stack:
        if resource == "cpu":
            os.sched_setaffinity(0, cores[-arguments.cores :])
            stack.callback(os.sched_setaffinity, 0, cores)
        elif resource == "disk":
            library = stack.enter_context(tempfile.TemporaryDirectory()) + "/slow_disk.so"
            run_command("cc", "-shared", "-fPIC", "-o", library, pathlib.Path(__file__).with_name("slow_disk.c"))
            environment = {"LD_PRELOAD": library, "DISK_BYTES_PER_SECOND": str(arguments.disk_bytes_per_second)}
        else:
            options += ["--upload-bytes-per-second", arguments.upload_bytes_per_second]
        with unittest.mock.patch.dict(os.environ, environment):
            cluster = stack.enter_context(start_cluster(arguments.servers, *options))
        if resource == "cpu":
            os.sched_setaffinity(0, cores[: -arguments.cores])
        yield cluster


def measure_log_rate(cluster: Cluster, seconds: float) -> float:
    """Waits for `seconds` and returns the growth of the log, without the first third, in which queues fill."""
    time.sleep(seconds / 3)
    started_at, initial_position = time.monotonic(), cluster.get_metrics(1)["position"]
    time.sleep(seconds * 2 / 3)
    return (cluster.get_metrics(1)["position"] - initial_position) / (time.monotonic() - started_at)


def run_steady_load(cluster: Cluster, rate: int, seconds: int) -> float:
    """Returns the rate of the log under a load without bursts."""
    bench = cluster.start_bench("--rate", rate, "--seconds", seconds, "--burst-factor", 1)
    log_rate = measure_log_rate(cluster, seconds)
    wait_for_report(bench)
    return log_rate


def measure_capacity(cluster: Cluster, rate: int) -> float:
    """Doubles `rate` until the log falls behind, and returns the rate of the log at twice that load."""
    while run_steady_load(cluster, rate, STEP_SECONDS) > 0.8 * rate:
        rate *= 2
    return run_steady_load(cluster, 2 * rate, CALIBRATION_SECONDS)


def get_p99(second: JsonObject) -> int:
    return int((second["latency_ms"] or {}).get("p99", 0))


def measure_overload(resource: str, cluster: Cluster, arguments: argparse.Namespace) -> None:
    capacity = arguments.capacity or measure_capacity(cluster, arguments.initial_rate)
    end_second = NORMAL_SECONDS + arguments.seconds
    normal_rate, excess_rate = (round(capacity * share) for share in (NORMAL_SHARE, arguments.factor - NORMAL_SHARE))
    normal_bench = cluster.start_bench("--rate", normal_rate, "--seconds", end_second + RECOVERY_SECONDS)
    time.sleep(NORMAL_SECONDS)
    excess_bench = cluster.start_bench("--rate", excess_rate, "--seconds", arguments.seconds)
    saved_rate = measure_log_rate(cluster, arguments.seconds)
    normal, excess = wait_for_report(normal_bench), wait_for_report(excess_bench)

    series = normal["time_series"]
    normal_p99 = max(map(get_p99, series[: NORMAL_SECONDS - 1]))
    degraded_seconds = [
        second["second"] + 1
        for second in series
        if second["refused_count"] or get_p99(second) > NORMAL_LATENCY_FACTOR * normal_p99
    ]
    print_figures(
        resource,
        capacity=capacity,
        saved_share=saved_rate / capacity,
        p50=excess["latency_ms"]["p50"],
        p99=max(report["latency_ms"]["p99"] for report in (normal, excess)),
        refusal_p50=excess["generator"]["refusal_p50_ms"],
        refusal_p99=excess["generator"]["refusal_p99_ms"],
        normal_p99=normal_p99,
        recovery_s=max([end_second, *degraded_seconds]) - end_second,
        unknown=normal["unknown_count"] + excess["unknown_count"],
        violations=normal["violation_count"] + excess["violation_count"],
        generator_lag_ms=excess["generator"]["lag_p99_ms"],
    )
    print("  p99", *map(get_p99, series))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--resources", nargs="+", choices=RESOURCES, default=RESOURCES, help="one run for each")
    parser.add_argument("--servers", type=int, default=10, help="the size of the cluster")
    parser.add_argument("--cores", type=int, default=2, help="the cores of all servers together")
    parser.add_argument("--disk-bytes-per-second", type=int, default=10_000_000, help="of each server")
    parser.add_argument("--upload-bytes-per-second", type=int, default=3_000_000, help="of each server")
    parser.add_argument("--round-interval-ms", type=int, help="replaces that of `rampart cluster up`")
    parser.add_argument("--initial-rate", type=int, default=8000, help="the first load of the calibration")
    parser.add_argument("--capacity", type=int, help="events a second; skips the calibration")
    parser.add_argument("--factor", type=int, default=5, help="the overload, as a multiple of the capacity")
    parser.add_argument("--seconds", type=int, default=15, help="the duration of the overload")
    arguments = parser.parse_args()
    for resource in arguments.resources:
        with start_limited_cluster(resource, arguments) as cluster:
            measure_overload(resource, cluster, arguments)


if __name__ == "__main__":
    main()
