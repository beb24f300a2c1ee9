#!/usr/bin/env python3
"""Runs the peak workload with one server on two cores behind nginx, without and then with readers.

That server gets a quarter of the events, each in its own JSON request over HTTP/1.1. Rounds last 200 ms,
so requests stay open as long as in a federation of 400. Needs `nginx` and `taskset`, and about 16 cores.
"""

import argparse
import contextlib
import os
import pathlib
import re
import resource
import subprocess
import time
from collections.abc import Iterator

from cluster import (
    RAMPART,
    Cluster,
    print_figures,
    print_report,
    start_cluster,
    wait_for_report,
)

SERVER_COUNT = 4
NGINX_WORKER_COUNT = 4
# One destination port has too few source ports for the generator's connections.
PROXY_PORT_COUNT = 4
SITE_PATH = pathlib.Path(__file__).parent / "../packaging/nginx.conf"


def restart_with_defaults(cluster: Cluster, cores: list[int], socket_path: pathlib.Path | None) -> None:
    """Restarts server 0 on `cores`, with the thread counts and quotas of a real server."""
    cluster.kill_server(0)
    path = cluster.get_home(0) / "config.toml"
    text = re.sub(r"(?m)^(worker_thread_count|api_\w+_bytes\w*) = .*$", "", path.read_text())
    path.write_text(f'api_socket_path = "{socket_path}"\n{text}' if socket_path else text)
    cluster.start_server(0, ["taskset", "--cpu-list", ",".join(map(str, cores)), RAMPART, "run"])
    cluster.wait_for_status(0, lambda status: status["state"] == "current")


@contextlib.contextmanager
def start_nginx(directory: pathlib.Path, ports: range, server_port: int) -> Iterator[None]:
    site = SITE_PATH.read_text().replace(":7101", f":{server_port}")
    site = re.sub(r"listen \S+:8080.*", lambda line: "".join(line[0].replace("8080", str(port)) for port in ports), site)
    site = site.replace("/run/rampart", str(directory))
    # Workers that root starts run as another user.
    directory.chmod(0o755)
    file_count = min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    # All idle connections must fit the server's limit on open files.
    site = re.sub(r"keepalive \d+;", f"keepalive {min(8192, (file_count - 2000) // NGINX_WORKER_COUNT)};", site)
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    temporary_paths = "".join(f"{module}_temp_path {directory}/{module};" for module in modules)
    (directory / "nginx.conf").write_text(
        f"daemon off; pid {directory}/nginx.pid; worker_processes {NGINX_WORKER_COUNT};"
        f"worker_rlimit_nofile {file_count}; events {{ worker_connections {file_count}; }} http {{ {temporary_paths} {site} }}"
    )
    with subprocess.Popen(["nginx", "-e", "stderr", "-c", directory / "nginx.conf"]) as process:
        try:
            yield
        finally:
            process.terminate()


def run_phase(cluster: Cluster, name: str, seconds: float, request_rate: float, options: list[object]) -> None:
    """Prints the report of one load, and the CPU time of server 0's threads for each request."""
    bench = cluster.start_bench("--seconds", seconds, *options)
    time.sleep(0.25 * seconds)
    started_at, initial = time.monotonic(), cluster.read_thread_cpu_seconds([0])
    time.sleep(0.75 * seconds)
    elapsed, final = time.monotonic() - started_at, cluster.read_thread_cpu_seconds([0])
    cores = {thread: (total - initial.get(thread, 0)) / elapsed for thread, total in final.items()}
    report = wait_for_report(bench)
    print_report(name, report)
    print_figures("  writes", worst_origin_p99=report["worst_server_p99_ms"], failovers=report["failover_count"])
    print_figures("  reads", **report["reads"])
    print_figures(
        "  cores",
        **{thread: count for thread, count in cores.items() if count >= 0.01},
        us_per_request=1e6 * sum(cores.values()) / request_rate,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="*", default=["writes", "reads", "all"], help="writes, reads or all")
    parser.add_argument("--rate", type=float, default=30_000)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--round-interval-ms", type=int, default=200, help="a commit takes about five rounds")
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--first-core", type=int, default=0, help="the first of the server's two cores")
    parser.add_argument("--tcp", action="store_true", help="nginx connects over TCP, not the Unix socket")
    arguments = parser.parse_args()
    server_cores = [arguments.first_core, arguments.first_core + 1]
    proxy_ports = range(arguments.base_port + 2 * SERVER_COUNT, 1 << 16)[:PROXY_PORT_COUNT]
    urls = ",".join(f"http://127.0.0.1:{port}" for port in proxy_ports)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(server_cores))
    phases = {"writes": (0, 0, 0), "reads": (2, 0, 0), "all": (2, 32, 4)}
    cluster_options = ["--accounts", 1_000_000, "--round-interval-ms", arguments.round_interval_ms]
    cluster_options += ["--day-seconds", 86_400, "--day-iterations", 1000, "--base-port", arguments.base_port]
    with (
        start_cluster(SERVER_COUNT, *cluster_options) as cluster,
        start_nginx(cluster.directory, proxy_ports, arguments.base_port + 1),
    ):
        restart_with_defaults(cluster, server_cores, None if arguments.tcp else cluster.directory / "api.sock")
        for name in arguments.phases:
            reads_per_event, history_reader_count, subscriber_count = phases[name]
            options = ["--rate", arguments.rate, "--public-url", urls]
            options += ["--reads-per-event", reads_per_event, "--history-reader-count", history_reader_count]
            options += ["--subscriber-count", subscriber_count]
            request_rate = arguments.rate / SERVER_COUNT * (1 + reads_per_event)
            run_phase(cluster, name, arguments.seconds, request_rate, options)


if __name__ == "__main__":
    main()
