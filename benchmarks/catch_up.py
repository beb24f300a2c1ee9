#!/usr/bin/env python3
"""One of seven servers misses a long history and returns under load, while two peers lie.
A server with the whole log is then killed and restarted. Each server stores about 400 B an event."""

import argparse
import bisect
import shutil
import time

from cluster import (
    RAMPART,
    TESTBED,
    Cluster,
    JsonObject,
    print_figures,
    print_report,
    start_cluster,
    wait_for_report,
)

SERVER_COUNT = 7
RETURNING_INDEX = 6
# The returning server may have installed a snapshot, and then lacks most of the log.
RESTARTED_INDEX = 3
LIAR_BEHAVIOURS = {4: "false-history", 5: "stall-history"}
FRESHNESS_BOUND_SECONDS = 5


def observe_return(cluster: Cluster, index: int, core_count: int, max_day_count: int) -> None:
    """Starts server `index`, and prints when it reaches each stage. At most `max_day_count` proofs count."""
    times: list[float] = []
    positions: list[int] = []

    def sample_reference() -> JsonObject:
        status = cluster.get_status(0)
        times.append(time.monotonic())
        positions.append(status["committed_position"])
        return status

    while not times or times[-1] - times[0] < FRESHNESS_BOUND_SECONDS:
        target = sample_reference()
        time.sleep(0.05)
    cluster.evict_page_cache(index)
    started_at = time.monotonic()
    cluster.start_server(index, ["taskset", "--cpu-list", f"0-{core_count - 1}", RAMPART, "run"])
    initial = cluster.wait_for_status(index, lambda _: True)
    stages = {"labelled_read": time.monotonic() - started_at}
    target_day = min(target["day"], initial["day"] + max_day_count)
    peak_anonymous_bytes = peak_resident_bytes = 0.0
    while len(stages) < 4:
        sample_reference()
        requested_at = time.monotonic()
        status, metrics = cluster.get_status(index), cluster.get_metrics(index)
        saved_position = positions[bisect.bisect(times, requested_at - FRESHNESS_BOUND_SECONDS) - 1]
        is_current = status["state"] == "current"
        assert not is_current or status["committed_position"] >= saved_position, f"current too early: {status}"
        assert requested_at - started_at < 300, f"not caught up after 300 s: {status}"
        for stage, is_reached in [
            ("downloaded", status["committed_position"] >= target["committed_position"]),
            ("current", is_current),
            ("proofs_verified", status["verified_day"] >= target_day),
        ]:
            if is_reached and stage not in stages:
                stages[stage] = requested_at - started_at
                if stage == "downloaded":
                    thread_seconds = cluster.read_thread_cpu_seconds([index])
        peak_anonymous_bytes = max(peak_anonymous_bytes, metrics["process_anonymous_bytes"])
        peak_resident_bytes = max(peak_resident_bytes, metrics["process_resident_bytes"])
        time.sleep(0.05)
    missed_count = target["committed_position"] - initial["committed_position"]
    print_figures(
        "return",
        stored=initial["committed_position"],
        missed=missed_count,
        missed_days=target_day - initial["day"],
        **{f"{stage}_s": seconds for stage, seconds in stages.items()},
        entries_per_second=missed_count / stages["downloaded"],
        cpu_s=metrics["process_cpu_seconds_total"],
        proof_cpu_s=metrics["prover_cpu_seconds_total"],
        anonymous_mib=peak_anonymous_bytes / 2**20,
        resident_mib=peak_resident_bytes / 2**20,
        ledger_busy_s=metrics["ledger_poll_seconds_sum"],
        invalid_replies=int(metrics["invalid_replies_total"]),
        timeouts=int(metrics["request_timeouts_total"]),
    )
    print_figures("  download cpu_s", **{name: total for name, total in thread_seconds.items() if total >= 0.1})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=30_000_000)
    parser.add_argument("--days", type=int, default=300)
    parser.add_argument("--day-iterations", type=int, default=22_000_000, help="default: about 1 s")
    parser.add_argument("--accounts", type=int, default=12_000_000)
    parser.add_argument("--live-rate", type=int, default=30_000)
    parser.add_argument("--live-seconds", type=int, default=120)
    parser.add_argument("--cores", type=int, default=8, help="the cores of the returning server")
    parser.add_argument("--restarts", type=int, default=3)
    parser.add_argument("--directory", help="keeps the history, so that later runs only wipe the returning server")
    arguments = parser.parse_args()
    options = ["--accounts", arguments.accounts, "--day-seconds", 0.5, "--day-iterations", arguments.day_iterations]
    with start_cluster(SERVER_COUNT, *options, "--round-interval-ms", 20, directory=arguments.directory) as cluster:
        cluster.kill_server(RETURNING_INDEX)
        if cluster.get_status(0)["committed_position"] > arguments.events / 2:
            shutil.rmtree(cluster.get_home(RETURNING_INDEX) / "data")
        else:
            rate = arguments.events / arguments.days
            bench = cluster.start_bench("--rate", rate, "--seconds", arguments.days, "--exclude", RETURNING_INDEX)
            print_report("history", wait_for_report(bench))
        cluster.wait_for_status(0, lambda status: status["day"] >= arguments.days, 3 * arguments.days + 60)
        # A server that still catches up would ban the peer that sends false history.
        for index in range(RETURNING_INDEX):
            cluster.wait_for_status(index, lambda status: status["state"] == "current")
        accomplices = ",".join(map(str, LIAR_BEHAVIOURS))
        for index, behaviour in LIAR_BEHAVIOURS.items():
            cluster.kill_server(index)
            cluster.start_server(index, [TESTBED, "liar", "--behaviour", behaviour, "--accomplices", accomplices])
            cluster.wait_for_status(index, lambda status: status["catch_up_target"] is None)
        bench = cluster.start_bench(
            *["--rate", arguments.live_rate, "--seconds", arguments.live_seconds],
            *["--exclude", f"{accomplices},{RETURNING_INDEX},{RESTARTED_INDEX}"],
        )
        observe_return(cluster, RETURNING_INDEX, arguments.cores, arguments.days)
        for _ in range(arguments.restarts):
            cluster.kill_server(RESTARTED_INDEX)
            observe_return(cluster, RESTARTED_INDEX, arguments.cores, arguments.days)
        if bench[0].poll() is not None:
            print("warning: the load ended before the last restart; raise --live-seconds")
        print_report("live", wait_for_report(bench))


if __name__ == "__main__":
    main()
