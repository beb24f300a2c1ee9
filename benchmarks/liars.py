#!/usr/bin/env python3
"""Runs `f` liars on emulated wide-area links, with the link rate and the load that each of 400 servers has for a peer.

Each argument is one run: a list of behaviours with commas, `none`, or `crash`. Needs what a scenario's links need.
"""

import argparse
import json
import pathlib
import subprocess
import tempfile

from cluster import TESTBED, JsonObject, print_figures

# 200 Mbit/s and 30,000 events/s at 400 servers.
LINK_BYTES_PER_SECOND_PER_SERVER = 62_500
RATE_PER_SERVER = 75
# The liars start about 4 s into the load.
ONSET_ROUND = 36


def build_scenario(behaviours: str, arguments: argparse.Namespace) -> str:
    server_count = arguments.servers
    link_rate = LINK_BYTES_PER_SECOND_PER_SERVER * server_count
    liars = list(range(1, server_count, 3))[: (server_count - 1) // 3]
    liar_uplink_rate, liar_downlink_rate = (int(link_rate * factor) for factor in arguments.liar_link_factors)
    liar_step = f"""action = "set_rates", servers = {liars}, uplink_bytes_per_second = {liar_uplink_rate}, \
        downlink_bytes_per_second = {liar_downlink_rate}"""
    crash_steps = ['action = "sleep", duration_ms = 4000', f'action = "kill", servers = {liars}']
    steps = [*(crash_steps if behaviours == "crash" else [liar_step]), *arguments.step]
    liar_section = f"""
        [[liars]]
        servers = {liars}
        behaviour = "{behaviours}"
        onset_round = {arguments.onset_round}
        config = {{ upload_bytes_per_second = {liar_uplink_rate} }}"""
    return f"""
        steps = [{", ".join(f"{{ {step} }}" for step in steps)}]
        [cluster]
        server_count = {server_count}
        day_ms = 20000
        account_count = 10000
        parameters = {{ round_payload_bytes = {16_000 * server_count}, day_iterations = 1000000 }}
        [cluster.config]
        upload_bytes_per_second = {link_rate}
        round_interval_ms = 200
        light_round_interval_ms = {arguments.light_round_interval_ms}
        idle_round_interval_ms = 1800
        max_round_interval_ms = 400
        freshness_bound_ms = 5000
        verification_load_percent = 50
        worker_thread_count = 2
        [network]
        wide_area = true
        loss_fraction = 0.001
        uplink_bytes_per_second = {link_rate}
        downlink_bytes_per_second = {link_rate}
        congestion_control = "{arguments.congestion_control}"
        mtu = {arguments.mtu}
        [load]
        rate = {RATE_PER_SERVER * server_count * arguments.load_factor}
        seconds = {arguments.seconds}
        clients = {{ group_interval_ms = 20, event_timeout_ms = 15000 }}
        {"" if behaviours in ("none", "crash") else liar_section}"""


def print_run(behaviours: str, report: JsonObject) -> None:
    network, link_rate = report["network"], LINK_BYTES_PER_SECOND_PER_SERVER * report["server_count"]

    def format_queues(name: str) -> str:
        queues = network[name]
        shares = [queues[key] / link_rate for key in ("mean_bytes_per_second", "max_bytes_per_second")]
        dropped_share = queues["dropped_packet_count"] / max(queues["offered_packet_count"], 1)
        return f"{shares[0]:.2f}L/{shares[1]:.2f}L/{dropped_share:.1%}"

    packet_count = sum(network[name]["offered_packet_count"] for name in ("honest_uplinks", "faulty_uplinks"))
    print_figures(
        behaviours,
        **{key: report["latency_ms"][key] for key in ("p50", "p99", "p999")},
        worst_p99=report["worst_server_p99_ms"],
        refused=f"{report['refused_count'] / report['offered_count']:.2%}",
        unknown=report["unknown_count"],
        violations=",".join(sorted({violation["promise"] for violation in report["violations"]})) or 0,
        rounds_per_second=report["rounds_per_second"],
        uplinks=format_queues("honest_uplinks"),
        downlinks=format_queues("honest_downlinks"),
        liar_downlinks=format_queues("faulty_downlinks"),
        retransmitted=f"{network['retransmitted_packet_count'] / packet_count:.1%}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("runs", nargs="+", metavar="BEHAVIOURS")
    parser.add_argument("--servers", type=int, default=31, help="the size of the cluster")
    parser.add_argument("--seconds", type=int, default=20, help="the duration of the load")
    parser.add_argument("--load-factor", type=float, default=1, help="the load as a multiple of the peak")
    parser.add_argument("--light-round-interval-ms", type=int, default=300, help="the pacing under light load")
    parser.add_argument("--congestion-control", default="bbr", help="the default of the hosts")
    parser.add_argument("--mtu", type=int, default=1500, help="the largest packet in bytes")
    parser.add_argument("--onset-round", type=int, default=ONSET_ROUND, help="the round in which the liars start")
    parser.add_argument(
        "--liar-link-factors", type=float, nargs=2, default=[1, 1], help="a liar's uplink and downlink, in links"
    )
    parser.add_argument("--step", action="append", default=[], help="the fields of a further step, in TOML")
    parser.add_argument("--reports", type=argparse.FileType("a"), help="a file that gets each report as a JSON line")
    arguments = parser.parse_args()
    for behaviours in arguments.runs:
        with tempfile.TemporaryDirectory(prefix="rampart-liars-") as directory:
            path = pathlib.Path(directory, "scenario.toml")
            path.write_text(build_scenario(behaviours, arguments))
            command = [str(TESTBED), "scenario", str(path), "--dir", f"{directory}/servers", "--json"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not result.stdout:
            print(behaviours, "failed:", result.stderr.splitlines()[-1][:500], flush=True)
            continue
        print_run(behaviours, json.loads(result.stdout))
        if arguments.reports:
            print(result.stdout, end="", file=arguments.reports, flush=True)


if __name__ == "__main__":
    main()
