#!/usr/bin/env python3
"""Usage: mirror.py PROGRAM_DIRECTORY CLUSTER_DIRECTORY PORT RATE

Starts a new mirror of a running development cluster on PORT, and measures its download of the log.
Then measures its lag behind server 0 and its CPU time, for 30 s at RATE events a second.
"""

import bisect
import json
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

PROGRAMS, DIRECTORY, PORT, RATE = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], sys.argv[4]
MIRROR_URL, LOAD_SECONDS = f"http://127.0.0.1:{PORT}", 30
URLS = [server["api_url"] for server in json.loads((DIRECTORY / "cluster.json").read_text())["servers"]][:3]


def fetch_metric(url: str, name: str) -> float:
    lines = urllib.request.urlopen(f"{url}/metrics").read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"rampart_{name} "))


def fetch_cpu_seconds(url: str) -> float:
    return fetch_metric(url, "process_cpu_seconds_total") - fetch_metric(url, "prover_cpu_seconds_total")


def wait_until_current() -> None:
    while True:
        try:
            urllib.request.urlopen(f"{MIRROR_URL}/readyz")
            return
        except OSError:
            time.sleep(0.05)


def record_positions(url: str, samples: list[tuple[int, float]]) -> None:
    """Appends each new position of a server with the time at which it is served."""
    for line in urllib.request.urlopen(f"{url}/v1/checkpoint/stream"):
        if line.startswith(b"data: ") and (position := json.loads(line[6:])["committed_position"]) > samples[-1][0]:
            samples.append((position, time.monotonic()))


def measure_download() -> None:
    started_at, upstream_seconds = time.monotonic(), sum(map(fetch_cpu_seconds, URLS))
    wait_until_current()
    seconds, entry_count = time.monotonic() - started_at, max(1.0, fetch_metric(MIRROR_URL, "position"))
    megabytes = fetch_metric(MIRROR_URL, "downloaded_bytes_total") / 1e6
    upstream_seconds = sum(map(fetch_cpu_seconds, URLS)) - upstream_seconds
    print(f"download: {entry_count:.0f} entries in {seconds:.1f} s, {megabytes / seconds:.0f} MB/s")
    for name, cpu_seconds in [("mirror", fetch_cpu_seconds(MIRROR_URL)), ("upstreams", upstream_seconds)]:
        print(f"  CPU time of the {name}: {1e6 * cpu_seconds / entry_count:.2f} µs an entry")


def measure_lag() -> None:
    samples = {url: [(int(fetch_metric(url, "position")), 0.0)] for url in [URLS[0], MIRROR_URL]}
    for item in samples.items():
        threading.Thread(target=record_positions, args=item, daemon=True).start()
    cpu_seconds = {url: fetch_cpu_seconds(url) for url in [MIRROR_URL, *URLS]}
    arguments = ["bench", "--dir", str(DIRECTORY), "--rate", RATE, "--seconds", str(LOAD_SECONDS), "--json"]
    result = json.loads(subprocess.run([PROGRAMS / "rampart-testbed", *arguments], stdout=subprocess.PIPE, check=True).stdout)
    cores = [round((fetch_cpu_seconds(url) - seconds) / LOAD_SECONDS, 3) for url, seconds in cpu_seconds.items()]
    time.sleep(2)
    member, mirror = list(samples[URLS[0]][1:]), list(samples[MIRROR_URL])
    lags = sorted(1e3 * (mirror[bisect.bisect_left(mirror, (position, 0.0))][1] - served_at) for position, served_at in member)
    print(f"{result['events_per_second']:.0f} events/s; cores of the mirror and its upstreams: {cores}")
    print(f"  lag: p50 {lags[len(lags) // 2]:.0f} ms, p99 {lags[len(lags) * 99 // 100]:.0f} ms, at most {lags[-1]:.0f} ms")


with tempfile.TemporaryDirectory(dir=DIRECTORY) as home:
    options = ["--genesis", str(DIRECTORY / "genesis.json"), "--api-listen-address", f"127.0.0.1:{PORT}", "--upstream", *URLS]
    subprocess.run([PROGRAMS / "rampart", "init", "--home", home, *options], stdout=subprocess.DEVNULL, check=True)
    with subprocess.Popen([PROGRAMS / "rampart", "run", "--home", home], stderr=subprocess.DEVNULL) as process:
        try:
            measure_download()
            measure_lag()
        finally:
            process.kill()
