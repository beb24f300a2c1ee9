#!/usr/bin/env python3
"""Times each interface of a small cluster: submissions, reads, streams, `audit`, start-up and idling."""

import argparse
import json
import random
import re
import selectors
import socket
import statistics
import time
import urllib.parse
from collections.abc import Mapping, Sequence

from cluster import (
    RAMPART,
    Cluster,
    get_percentile,
    print_figures,
    print_report,
    run_command,
    start_cluster,
    wait_for_report,
)

ACCOUNT_COUNT = 100_000
API_THREAD_NAME = "api"
BINARY_PAGE_HEADERS = {"Accept": "application/vnd.rampart.entries.v1"}


def measure_idle_cost(cluster: Cluster, seconds: float = 5) -> None:
    initial = cluster.get_metrics(0)
    time.sleep(seconds)
    rates = {name: (value - initial.get(name, 0)) / seconds for name, value in cluster.get_metrics(0).items()}
    print_figures(
        "idle",
        server_cores=rates["process_cpu_seconds_total"] - rates["prover_cpu_seconds_total"],
        sent_bytes_per_second=sum(rate for name, rate in rates.items() if name.startswith("peer_sent_bytes")),
        rounds_per_second=rates["round"],
    )


def measure_submissions(cluster: Cluster, name: str, event_count: int, body_size_bytes: int, json_period: int) -> None:
    """Sends 12 requests of `event_count` events, far enough apart that the cluster is idle again."""
    path = cluster.directory / "trace.jsonl"
    with open(path, "w") as trace:
        for request_index in range(12):
            for _ in range(event_count):
                event = {"send_offset_ms": 613 * request_index, "server_index": 0, "kind": "post"}
                event.update(account_index=random.randrange(ACCOUNT_COUNT), body_size_bytes=body_size_bytes)
                print(json.dumps(event), file=trace)
    options = ["--trace", path, "--json-period", json_period, "--group-interval-ms", 1]
    report = wait_for_report(cluster.start_bench(*options))
    latency = report["latency_ms"]
    failure_count = report["refused_count"] + report["unknown_count"] + report["violation_count"]
    print_figures(name, p50=latency["p50"], max=latency["max"], failures=failure_count)


def measure_reads(cluster: Cluster, name: str, paths: Sequence[str], headers: Mapping[str, str] | None = None) -> None:
    """Times each request on a new connection, with the data evicted from the page cache."""
    durations_ms = []
    for path in paths:
        cluster.evict_page_cache(0)
        started_at = time.perf_counter()
        cluster.read_path(0, path, headers)
        durations_ms.append((time.perf_counter() - started_at) * 1e3)
    print_figures(name, p50=statistics.median(durations_ms), max=max(durations_ms))


def measure_history(cluster: Cluster) -> None:
    log_size = cluster.get_status(0)["committed_position"]
    positions = random.sample(range(1, log_size // 2), 50)
    for limit, headers in [(100, None), (10_000, None), (10_000, BINARY_PAGE_HEADERS)]:
        paths = [f"/v1/entries?from={position}&limit={limit}" for position in positions]
        measure_reads(cluster, f"page_{'binary' if headers else 'json'}_{limit}", paths, headers)
    pages = [json.loads(cluster.read_path(1, f"/v1/entries?from={position}&limit=1")) for position in positions]
    entries = [page["entries"][0] for page in pages]
    measure_reads(cluster, "old_id", [f"/v1/events/{entry['id']}" for entry in entries if "id" in entry])
    measure_reads(cluster, "status", ["/v1/status"] * 50)


def measure_subscribers(cluster: Cluster, subscriber_count: int = 1000, rate: int = 1000, seconds: int = 8) -> None:
    """Prints how long after the first subscriber the others receive an entry."""
    address = urllib.parse.urlparse(cluster.servers[0]["api_url"])
    first_position = cluster.get_status(0)["committed_position"] + 1
    selector, last_positions = selectors.DefaultSelector(), {}
    for _ in range(subscriber_count):
        connection = socket.create_connection((address.hostname, address.port))
        connection.sendall(f"GET /v1/stream?from={first_position} HTTP/1.1\r\nHost: rampart\r\n\r\n".encode())
        selector.register(connection, selectors.EVENT_READ, connection)
        last_positions[connection] = 0
    bench = cluster.start_bench("--rate", rate, "--seconds", seconds)
    initial, started_at = cluster.get_metrics(0), time.monotonic()
    initial_api_seconds = cluster.read_thread_cpu_seconds()[API_THREAD_NAME]
    first_receive_times: dict[int, float] = {}
    delays_ms, byte_count = [], 0
    while bench[0].poll() is None:
        for key, _ in selector.select(0.1):
            data, now = key.data.recv(1 << 20), time.monotonic()
            assert data, "the server closed a stream"
            byte_count += len(data)
            if match := re.match(rb"id: (\d+)\n", data[data.rfind(b"id: ") :][:32]):
                position = last_positions[key.data] = int(match[1])
                delays_ms.append((now - first_receive_times.setdefault(position, now)) * 1e3)
    cpu_seconds = cluster.get_metrics(0)["process_cpu_seconds_total"] - initial["process_cpu_seconds_total"]
    elapsed = time.monotonic() - started_at
    print_figures(
        "subscribers",
        delay_p99=get_percentile(delays_ms, 0.99),
        position_spread=max(last_positions.values()) - min(last_positions.values()),
        mb_per_second=byte_count / elapsed / 1e6,
        server_cores=cpu_seconds / elapsed,
        api_thread_cores=(cluster.read_thread_cpu_seconds()[API_THREAD_NAME] - initial_api_seconds) / elapsed,
        submit_p99=wait_for_report(bench)["latency_ms"]["p99"],
    )
    for connection in last_positions:
        connection.close()


def measure_audit_and_restart(cluster: Cluster) -> None:
    log_size = cluster.get_status(1)["committed_position"]
    cluster.kill_server(1)
    started_at = time.monotonic()
    run_command(RAMPART, "audit", "--home", cluster.get_home(1))
    print_figures("audit", entries=log_size, seconds=time.monotonic() - started_at)
    started_at = time.monotonic()
    cluster.start_server(1)
    cluster.wait_for_status(1, lambda status: status["state"] == "current")
    print_figures("restart", current_s=time.monotonic() - started_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--history-rate", type=int, default=200_000, help="events a second, for 10 s")
    arguments = parser.parse_args()
    started_at = time.monotonic()
    with start_cluster(arguments.servers, "--accounts", ACCOUNT_COUNT) as cluster:
        print_figures("cluster_up", seconds=time.monotonic() - started_at)
        measure_idle_cost(cluster)
        measure_submissions(cluster, "single", 1, 40, json_period=1)
        measure_submissions(cluster, "single_16_kib", 1, 16384, json_period=1)
        measure_submissions(cluster, "bulk_4096", 4096, 40, json_period=0)
        large_posts = ["--post-fraction", 0.99, "--post-median-bytes", 16384, "--post-size-sigma", 0]
        print_report("16_kib", wait_for_report(cluster.start_bench("--rate", 2000, "--seconds", 5, *large_posts)))
        print_report("history", wait_for_report(cluster.start_bench("--rate", arguments.history_rate, "--seconds", 10)))
        measure_history(cluster)
        measure_subscribers(cluster)
        measure_audit_and_restart(cluster)


if __name__ == "__main__":
    main()
