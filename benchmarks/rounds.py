#!/usr/bin/env python3
"""Measures what rounds cost one server: its CPU time, and its messages, writes and bytes for each peer and round.

Each argument is one run's events a second, and 0 is an idle federation. The cluster has the pacing of `cluster up`,
unless `--paced-as` selects the default intervals of a federation of that size.
"""

import argparse
import time

from cluster import Cluster, print_figures, start_cluster, wait_for_report

WARM_UP_SECONDS = 6
SAMPLED_SERVER_COUNT = 8


def build_pacing_options(server_count: int) -> list[str]:
    round_ms, scaled_count = max(server_count // 2, 5), min(server_count, 400)
    config = {
        "round_interval_ms": round_ms,
        "light_round_interval_ms": min(round(110 + 0.55 * scaled_count), 300),
        "idle_round_interval_ms": 200 + 4 * scaled_count,
        "max_round_interval_ms": 2 * round_ms,
        "freshness_bound_ms": 5000,
    }
    return [f"--config={key}={value}" for key, value in config.items()]


def read_totals(cluster: Cluster, indexes: range) -> dict[str, float]:
    """Returns the means of the metrics and of the threads' CPU times over the servers `indexes`."""
    samples = [cluster.get_metrics(index) for index in indexes]
    totals = {
        name: sum(sample.get(name, 0) for sample in samples) for name in samples[0]
    }
    totals |= {
        f"thread {name}": seconds
        for name, seconds in cluster.read_thread_cpu_seconds(indexes).items()
    }
    return {name: total / len(indexes) for name, total in totals.items()} | {
        "time": time.monotonic()
    }


def measure_rate(cluster: Cluster, rate: int, seconds: int) -> None:
    server_count = len(cluster.servers)
    indexes = range(0, server_count, max(server_count // SAMPLED_SERVER_COUNT, 1))
    bench = (
        cluster.start_bench("--rate", rate, "--seconds", seconds + WARM_UP_SECONDS + 1)
        if rate
        else None
    )
    time.sleep(WARM_UP_SECONDS)
    initial = read_totals(cluster, indexes)
    time.sleep(seconds)
    change = {
        name: value - initial.get(name, 0)
        for name, value in read_totals(cluster, indexes).items()
    }
    states = {cluster.get_status(index)["state"] for index in indexes}
    report = wait_for_report(bench) if bench else None
    peer_rounds = change["round"] * (server_count - 1)
    print_figures(
        f"rate={rate}",
        round_ms=1e3 * change["time"] / change["round"],
        cores=sum(value for name, value in change.items() if name.startswith("thread "))
        / change["time"],
        **{
            f"{name}_ms": 1e3 * change[f"thread {name}"] / change["round"]
            for name in ("consensus", "network")
        },
        **{
            name: change[f"peer_{name}_total"] / peer_rounds
            for name in ("sent_messages", "writes", "reads", "sent_bytes")
        },
        states=",".join(sorted(states)),
        **(
            {key: report["latency_ms"][key] for key in ("p50", "p99")} if report else {}
        ),
        **(
            {key: report[f"{key}_count"] for key in ("refused", "violation")}
            if report
            else {}
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("rates", nargs="+", type=int, metavar="RATE")
    parser.add_argument(
        "--servers", type=int, default=4, help="the size of the cluster"
    )
    parser.add_argument(
        "--seconds", type=int, default=15, help="the duration of each measurement"
    )
    parser.add_argument(
        "--paced-as",
        type=int,
        metavar="SERVERS",
        help="the size whose default intervals apply",
    )
    parser.add_argument("--base-port", type=int, default=7100, help="the first port")
    arguments = parser.parse_args()
    options = [
        "--accounts",
        10_000,
        "--base-port",
        arguments.base_port,
        "--day-iterations",
        1000,
    ]
    options += build_pacing_options(arguments.paced_as) if arguments.paced_as else []
    with start_cluster(arguments.servers, *options) as cluster:
        for rate in arguments.rates:
            measure_rate(cluster, rate, arguments.seconds)


if __name__ == "__main__":
    main()
