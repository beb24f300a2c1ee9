#!/usr/bin/env python3
"""One server misses some seconds of a load that exceeds the uplinks, and returns while that load continues."""

import argparse
import time

from cluster import print_figures, start_cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=7)
    parser.add_argument("--upload-bytes-per-second", type=int, default=600_000)
    parser.add_argument("--round-interval-ms", type=int, default=30)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--absent-seconds", type=int, default=10)
    parser.add_argument("--timeout-seconds", type=int, default=40)
    parser.add_argument("--time-series", action="store_true", help="prints the returning server's lag each second")
    arguments = parser.parse_args()
    index = arguments.servers - 1
    options = ["--accounts", 10_000, "--round-interval-ms", arguments.round_interval_ms]
    options += ["--upload-bytes-per-second", arguments.upload_bytes_per_second]
    with start_cluster(arguments.servers, *options) as cluster:
        seconds = arguments.absent_seconds + arguments.timeout_seconds + 5
        bench, _ = cluster.start_bench("--rate", arguments.rate, "--seconds", seconds, "--exclude", index)
        try:
            time.sleep(2)
            cluster.kill_server(index)
            time.sleep(arguments.absent_seconds)
            started_at, initial_live_position = time.monotonic(), cluster.get_status(0)["committed_position"]
            cluster.start_server(index)
            status = initial = cluster.wait_for_status(index, lambda _: True)
            while status["state"] != "current" and time.monotonic() < started_at + arguments.timeout_seconds:
                time.sleep(1 if arguments.time_series else 0.1)
                status, live_status = cluster.get_status(index), cluster.get_status(0)
                lag = live_status["committed_position"] - status["committed_position"]
                if arguments.time_series:
                    print_figures("  lag", entries=lag, position=status["committed_position"], round=live_status["round"])
            elapsed, metrics = time.monotonic() - started_at, cluster.get_metrics(index)
        finally:
            bench.kill()
            bench.wait()
    print_figures(
        "return",
        state=status["state"],
        seconds=elapsed,
        missed=initial_live_position - initial["committed_position"],
        lag=lag,
        entries_per_second=(status["committed_position"] - initial["committed_position"]) / elapsed,
        live_per_second=(live_status["committed_position"] - initial_live_position) / elapsed,
        received_mb=metrics["peer_received_bytes_total"] / 1e6,
        downloaded_mb=metrics["downloaded_bytes_total"] / 1e6,
        timeouts=int(metrics["request_timeouts_total"]),
    )


if __name__ == "__main__":
    main()
