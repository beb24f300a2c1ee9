#!/usr/bin/env python3
"""Usage: upgrade.py OLD_PROGRAM NEW_DIRECTORY CLUSTER_DIRECTORY BASE_PORT

Upgrades four servers under load from the release OLD_PROGRAM, and checks every answer.
NEW_DIRECTORY holds rampart and rampart-testbed. Servers 0 and 1 use the payload store, and servers
0 and 2 are converted ahead. All are then killed at once, and server 3 again during its migration.
"""

import json
import shutil
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Collection
from pathlib import Path

OLD_PROGRAM, NEW_DIRECTORY, DIRECTORY, BASE_PORT = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]), int(sys.argv[4])
NEW_PROGRAM, HOMES = NEW_DIRECTORY / "rampart", [DIRECTORY / f"server-{index}" for index in range(4)]
RATE, OLD_SECONDS, NEW_SECONDS = 10_000, 40, 20
processes: dict[Path | str, subprocess.Popen[bytes]] = {}


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def start_server(program: Path | str, home: Path) -> None:
    with open(home / "server.log", "a") as log_file:
        processes[home] = subprocess.Popen([program, "run", "--home", home], stderr=log_file)


def kill_processes(keys: Collection[Path | str]) -> None:
    for key in keys:
        processes[key].kill()
    for key in keys:
        processes[key].wait()


def is_current(index: int) -> bool:
    try:
        return bool(urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 2 * index + 1}/readyz").status == 200)
    except OSError:
        return False


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.01)


def list_files(home: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in (home / "data").iterdir()}


def upgrade_under_load() -> None:
    for home in HOMES:
        start_server(OLD_PROGRAM, home)
    wait_until(lambda: all(map(is_current, range(len(HOMES)))))
    processes["load"] = subprocess.Popen(
        [NEW_DIRECTORY / "rampart-testbed", "bench", "--dir", DIRECTORY, f"--rate={RATE}",
         f"--seconds={OLD_SECONDS + NEW_SECONDS}", "--post-median-bytes=2000", "--json"], stdout=subprocess.PIPE)
    time.sleep(OLD_SECONDS - 2)
    for home in HOMES[::2]:
        for options in (["--check"], []):
            print(run_command(NEW_PROGRAM, "migrate", "--home", home, *options))
    kill_processes(HOMES[2:3])
    start_server(OLD_PROGRAM, HOMES[2])
    wait_until(lambda: is_current(2))
    time.sleep(2)
    kill_processes(HOMES)
    assert all(list(home.glob("data/payload-*")) for home in HOMES[:2])
    start_time = time.monotonic()
    for home in HOMES:
        start_server(NEW_PROGRAM, home)
    wait_until(lambda: any(path.stat().st_size > 10 << 20 for path in HOMES[3].glob("data/entries-*")))
    kill_processes(HOMES[3:])
    start_server(NEW_PROGRAM, HOMES[3])
    wait_until(lambda: all(map(is_current, range(len(HOMES)))))
    print(f"All servers are current {time.monotonic() - start_time:.1f} s after the kill.")
    report = json.loads(processes["load"].communicate()[0])
    print({key: report[f"{key}_count"] for key in ("offered", "saved", "refused", "unknown", "violation")})
    assert report["violation_count"] == report["unknown_count"] == 0
    kill_processes(HOMES)
    for home in HOMES:
        files = list_files(home)
        result = subprocess.run([OLD_PROGRAM, "run", "--home", home], capture_output=True, text=True, timeout=10,
                                check=False)
        assert "format version" in result.stderr and list_files(home) == files, result.stderr
        print(run_command(NEW_PROGRAM, "audit", "--home", home, "--json"))


DIRECTORY.mkdir()
run_command(OLD_PROGRAM, "cluster", "up", "--servers", len(HOMES), "--dir", DIRECTORY, "--base-port", BASE_PORT,
            "--accounts", 200_000, "--day-seconds", 5, "--day-iterations", 1000, "--detach")
run_command(OLD_PROGRAM, "cluster", "down", "--dir", DIRECTORY)
for config in (home / "config.toml" for home in HOMES[:2]):
    config.write_text(config.read_text().replace("# write_payload_once = false", "write_payload_once = true"))
try:
    upgrade_under_load()
finally:
    kill_processes(processes)
shutil.rmtree(DIRECTORY)
