#!/usr/bin/env python3
"""Runs a normal load, adds a multiple of it for a while, and prints how long a refusal takes
and how soon latency recovers."""

import argparse
import concurrent.futures
import contextlib
import http.client
import json
import pathlib
import time
import urllib.parse

from cluster import (
    RAMPART,
    Cluster,
    JsonObject,
    get_percentile,
    print_figures,
    print_report,
    run_command,
    start_cluster,
    wait_for_report,
)

NORMAL_SECONDS = 10
RECOVERY_SECONDS = 20
PROBE_INTERVAL_SECONDS = 0.02
# A second is normal without refusals, and with a p99 within this factor of the worst before the overload.
NORMAL_LATENCY_FACTOR = 1.5


def get_p99(second: JsonObject) -> int:
    return int((second["latency_ms"] or {}).get("p99", 0))


def sign_probe_event(cluster: Cluster) -> bytes:
    """Returns an event with a wrong signature. It passes the checks of a valid one, but is never admitted."""
    key_path = cluster.directory / "probe.json"
    run_command(RAMPART, "keygen", "--output", key_path, "--test-account", 0)
    options = ["--genesis", cluster.get_home(0) / "genesis.json", "--server", cluster.servers[0]["api_url"]]
    event = json.loads(run_command(RAMPART, "sign", *options, "--key", key_path, "--kind", "vote"))
    event["nonce"] = event["nonce"][::-1]
    return json.dumps(event).encode()


def time_probe(address: str, event: bytes) -> tuple[int, float]:
    """Submits `event` on a new connection, and returns the status and the milliseconds until it."""
    connection, started_at = http.client.HTTPConnection(address), time.perf_counter()
    with contextlib.closing(connection):
        connection.request("POST", "/v1/events", event, {"Content-Type": "application/json"})
        return connection.getresponse().status, (time.perf_counter() - started_at) * 1e3


def read_api_thread_seconds(cluster: Cluster) -> dict[str, tuple[float, float]]:
    """Returns how long each API thread of the busiest server has run, and waited for a core."""
    times = {}
    for path in pathlib.Path(f"/proc/{cluster.servers[0]['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            if (path / "comm").read_text().strip() in ("rampart", "api"):
                running_ns, waiting_ns, _ = map(int, (path / "schedstat").read_text().split())
                times[path.name] = (running_ns / 1e9, waiting_ns / 1e9)
    return times


def measure_api_threads(cluster: Cluster, seconds: int) -> None:
    """Prints the second in which an API thread was least idle, as fractions of that second."""
    samples = []
    for _ in range(seconds):
        initial = read_api_thread_seconds(cluster)
        time.sleep(1)
        for thread, (running, waiting) in read_api_thread_seconds(cluster).items():
            if thread in initial:
                samples.append((running - initial[thread][0], waiting - initial[thread][1]))
    running, waiting = max(samples, key=sum)
    print_figures("api_thread", running=running, waiting=waiting)


def measure_refusals(cluster: Cluster, event: bytes, seconds: int) -> None:
    """Probes the busiest server in an open loop, and prints the reply times by HTTP status."""
    address = urllib.parse.urlparse(cluster.servers[0]["api_url"]).netloc
    futures, deadline = [], time.monotonic() + seconds
    with concurrent.futures.ThreadPoolExecutor(256) as pool:
        pool.submit(measure_api_threads, cluster, seconds)
        while time.monotonic() < deadline:
            futures.append(pool.submit(time_probe, address, event))
            time.sleep(PROBE_INTERVAL_SECONDS)
    replies = [future.result() for future in futures]
    for status in sorted({status for status, _ in replies}):
        times_ms = [time_ms for reply_status, time_ms in replies if reply_status == status]
        p50, p99 = get_percentile(times_ms, 0.5), get_percentile(times_ms, 0.99)
        print_figures(f"probe_{status}", count=len(times_ms), p50=p50, p99=p99, max=max(times_ms))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--rate", type=int, default=30_000, help="the normal rate")
    parser.add_argument("--factor", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=15, help="the duration of the overload")
    arguments = parser.parse_args()
    end_second = NORMAL_SECONDS + arguments.seconds
    with start_cluster(arguments.servers, "--accounts", 1_000_000) as cluster:
        probe_event = sign_probe_event(cluster)
        normal_bench = cluster.start_bench("--rate", arguments.rate, "--seconds", end_second + RECOVERY_SECONDS)
        time.sleep(NORMAL_SECONDS)
        excess_rate = arguments.rate * (arguments.factor - 1)
        excess_bench = cluster.start_bench("--rate", excess_rate, "--seconds", arguments.seconds)
        measure_refusals(cluster, probe_event, arguments.seconds)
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
        refusal_p50=excess["generator"]["refusal_p50_ms"],
        refusal_p99=excess["generator"]["refusal_p99_ms"],
        generator_lag_ms=excess["generator"]["lag_p99_ms"],
        reproposed=normal["counters"]["reproposed_batches"],
    )
    print("  p99", *map(get_p99, series[::2]))


if __name__ == "__main__":
    main()
