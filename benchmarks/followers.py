#!/usr/bin/env python3
"""Limits the CPU time of one server, or of all, on emulated wide-area links. Needs what a scenario's links need.

Each argument is one run: a limit in cores. `steady_p50` is the latency to the last server after the transition.
With `--wakeup-delay-ms`, each thread of server 3 also wakes late, as on a host that loses CPU time to other tenants.
"""

import argparse
import json
import pathlib
import statistics
import subprocess
import tempfile

from cluster import RAMPART, TESTBED, print_figures, run_command

LIMIT_START_SECONDS = 4
CRASH_DELAY_SECONDS = 3
# The time from the limit's start in which a server detects it and catches up.
TRANSITION_SECONDS = 14


def build_scenario(cores: float, arguments: argparse.Namespace) -> str:
    servers = list(range(arguments.servers)) if arguments.all else [3]
    crashed = list(range(1, arguments.servers, 3))[: (arguments.servers - 1) // 3] if arguments.crash else []
    return f"""
        steps = [
          {{ action = "sleep", duration_ms = {LIMIT_START_SECONDS * 1000} }},
          {{ action = "limit_cpu", servers = {servers}, cores = {cores} }},
          {{ action = "sleep", duration_ms = {CRASH_DELAY_SECONDS * 1000} }},
          {{ action = "kill", servers = {crashed} }},
          {{ action = "sleep", duration_ms = {(arguments.seconds - CRASH_DELAY_SECONDS) * 1000} }},
          {{ action = "limit_cpu", servers = {servers} }},
        ]
        [cluster]
        server_count = {arguments.servers}
        day_ms = 10000
        account_count = 10000
        parameters = {{ day_iterations = {arguments.day_iterations} }}
        [cluster.config]
        round_interval_ms = {arguments.round_interval_ms}
        max_round_interval_ms = {2 * arguments.round_interval_ms}
        worker_thread_count = 2
        [network]
        wide_area = true
        mtu = 9000
        [load]
        rate = {arguments.rate}
        seconds = 2
        shape = {{ busiest_fraction = 0 }}
        clients = {{ group_interval_ms = 20 }}
        [limits]
        latency_limit_ms = 60000
        refusal_limit_percent = 100"""


def write_program(directory: str, wakeup_delay_ms: int) -> pathlib.Path:
    """Returns a script that runs a server, and delays the wake-ups of server 3."""
    library, program = f"{directory}/slow_wakeups.so", pathlib.Path(directory, "program")
    source = pathlib.Path(__file__).with_name("slow_wakeups.c")
    run_command("cc", "-shared", "-fPIC", f"-DMEAN_DELAY_MS={wakeup_delay_ms}", "-o", library, source, "-lm")
    program.write_text(f"""#!/bin/sh
        case "$* " in *"/server-3 "*) export LD_PRELOAD="{library}" ;; esac
        exec "{RAMPART.resolve()}" "$@"
        """)
    program.chmod(0o755)
    return program


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("limits", nargs="+", type=float, metavar="CORES")
    parser.add_argument("--servers", type=int, default=16, help="the size of the cluster")
    parser.add_argument("--rate", type=int, default=10_000, help="the offered events a second")
    parser.add_argument("--seconds", type=int, default=26, help="the duration of the limit")
    parser.add_argument("--all", action="store_true", help="limit all servers")
    parser.add_argument("--crash", action="store_true", help="kill f other servers during the limit")
    parser.add_argument("--round-interval-ms", type=int, default=100, help="the pacing under load")
    parser.add_argument("--day-iterations", type=int, default=1024, help="the chain of each day of 10 s")
    parser.add_argument("--wakeup-delay-ms", type=int, default=0, help="the mean delay of a wake-up on server 3")
    arguments = parser.parse_args()
    for cores in arguments.limits:
        with tempfile.TemporaryDirectory(prefix="rampart-followers-") as directory:
            path = pathlib.Path(directory, "scenario.toml")
            path.write_text(build_scenario(cores, arguments))
            command = [str(TESTBED), "scenario", str(path), "--dir", f"{directory}/servers", "--json"]
            if arguments.wakeup_delay_ms:
                command += ["--program", str(write_program(directory, arguments.wakeup_delay_ms))]
            report = json.loads(subprocess.run(command, capture_output=True, text=True, check=False).stdout)
            logs = [it.read_text() for it in pathlib.Path(directory).glob("servers/*/server.log")]
        seconds = report["time_series"][LIMIT_START_SECONDS + TRANSITION_SECONDS : arguments.seconds + 2]
        print_figures(
            f"{cores} cores",
            followers=sum("follower_mode" in log for log in logs),
            p99=report["latency_ms"]["p99"],
            receipt_p50=report["receipt_latency_ms"]["p50"],
            steady_p50=statistics.median(it["latency_ms"]["p50"] for it in seconds if it["latency_ms"]),
            saved_per_second=report["events_per_second"],
            refused=f"{report['refused_count'] / report['offered_count']:.2%}",
            violations=report["violation_count"],
            rounds_per_second=report["rounds_per_second"],
            server_cores=report["cpu_cores_per_server"],
        )


if __name__ == "__main__":
    main()
