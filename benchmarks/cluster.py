"""A development cluster for the benchmark scripts. Linux only; needs `cargo build --release`."""

import collections
import contextlib
import json
import os
import pathlib
import select
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import IO, Any

BINARY_DIRECTORY = pathlib.Path(
    os.environ.get("RAMPART_BINARY_DIRECTORY", pathlib.Path(__file__).parent / "../target/release")
)
RAMPART = BINARY_DIRECTORY / "rampart"
TESTBED = BINARY_DIRECTORY / "rampart-testbed"
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

JsonObject = dict[str, Any]
# A running `rampart-testbed bench`, and the file that receives its report.
Bench = tuple[subprocess.Popen[bytes], IO[bytes]]


def run_command(*arguments: object) -> str:
    """Runs a command that must succeed, and returns its standard output."""
    return subprocess.check_output([str(argument) for argument in arguments], text=True)


def print_figures(name: str, **figures: object) -> None:
    """Prints one line of `key=value` pairs, with three significant digits for small floats."""

    def format_value(value: object) -> object:
        return value if not isinstance(value, float) else f"{value:.3g}" if value < 1000 else round(value)

    print(name, *(f"{key}={format_value(value)}" for key, value in figures.items()), flush=True)


def print_report(name: str, report: JsonObject) -> None:
    """Prints the main figures of a `bench` or `scenario` report."""
    latency = report["latency_ms"]
    print_figures(
        name,
        saved_per_second=report["events_per_second"],
        p50=latency["p50"],
        p99=latency["p99"],
        p999=latency["p999"],
        receipt_p99=report["receipt_latency_ms"]["p99"],
        refused=report["refused_count"],
        unknown=report["unknown_count"],
        violations=report["violation_count"],
        days=report["day_count"],
        rounds_per_second=report["rounds_per_second"],
        server_cores=report["cpu_cores_per_server"],
        generator_cores=report["generator"]["cpu_cores"],
        resident_mib=report["max_resident_mib"],
    )
    for violation in report["violations"][:2]:
        print(violation)


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(int(len(values) * fraction), len(values) - 1)]


class Cluster:
    """The running servers in `directory`."""

    def __init__(self, directory: str | pathlib.Path) -> None:
        self.directory = pathlib.Path(directory)
        self.servers: list[JsonObject] = json.loads((self.directory / "cluster.json").read_text())["servers"]
        self.restarted_processes: list[subprocess.Popen[bytes]] = []

    def get_home(self, index: int) -> pathlib.Path:
        return pathlib.Path(self.servers[index]["home"])

    def read_path(self, index: int, path: str, headers: Mapping[str, str] | None = None) -> bytes:
        request = urllib.request.Request(self.servers[index]["api_url"] + path, headers=dict(headers or {}))
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return bytes(reply.read())

    def get_status(self, index: int) -> JsonObject:
        return dict(json.loads(self.read_path(index, "/v1/status")))

    def get_metrics(self, index: int) -> dict[str, float]:
        """Returns the metrics of server `index`, without the prefix `rampart_`."""
        lines = self.read_path(index, "/metrics").decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("rampart_"): float(value) for name, value in pairs}

    def wait_for_status(
        self, index: int, is_expected: Callable[[JsonObject], bool], timeout_seconds: float = 300
    ) -> JsonObject:
        """Polls server `index` until `is_expected(status)` holds, and returns that status."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if is_expected(status := self.get_status(index)):
                    return status
            time.sleep(0.01)
        raise TimeoutError(f"server {index} did not reach the status in {timeout_seconds} s")

    def kill_server(self, index: int) -> None:
        pid = self.servers[index]["pid"]
        descriptor = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        select.select([descriptor], [], [])
        os.close(descriptor)

    def start_server(self, index: int, command: Sequence[str | pathlib.Path] = (RAMPART, "run")) -> None:
        with open(self.get_home(index) / "server.log", "a") as log:
            process = subprocess.Popen([*command, "--home", self.get_home(index)], stdout=log, stderr=log)
        self.servers[index]["pid"] = process.pid
        self.restarted_processes.append(process)

    def stop(self) -> None:
        for process in self.restarted_processes:
            process.kill()
            process.wait()
        run_command(RAMPART, "cluster", "down", "--dir", self.directory)

    def evict_page_cache(self, index: int) -> None:
        """Drops the cached pages of server `index`'s data directory."""
        for path in self.get_home(index).glob("data/*"):
            with contextlib.suppress(FileNotFoundError), open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read_thread_cpu_seconds(self, indexes: Sequence[int] = ()) -> dict[str, float]:
        """Returns the CPU time of the live threads of the servers `indexes`, or of all, by thread name."""
        totals: dict[str, float] = collections.defaultdict(float)
        for server in [self.servers[index] for index in indexes] or self.servers:
            for path in pathlib.Path(f"/proc/{server['pid']}/task").glob("*/stat"):
                with contextlib.suppress(OSError):
                    name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
                    totals[name] += sum(map(int, fields.split()[11:13])) / CLOCK_TICKS_PER_SECOND
        return totals

    def start_bench(self, *options: object) -> Bench:
        """Starts `rampart-testbed bench`. Pass the result to `wait_for_report`."""
        command = [TESTBED, "bench", "--dir", self.directory, "--json", *options]
        output = tempfile.TemporaryFile()  # noqa: SIM115 (`wait_for_report` closes it)
        return subprocess.Popen([str(argument) for argument in command], stdout=output), output


def wait_for_report(bench: Bench) -> JsonObject:
    process, output = bench
    process.wait()
    with output:
        output.seek(0)
        return dict(json.load(output))


@contextlib.contextmanager
def start_cluster(server_count: int, *options: object, directory: str | None = None) -> Iterator[Cluster]:
    """Runs `rampart cluster up` with `options` in `directory`, or else in a temporary one."""
    with tempfile.TemporaryDirectory(prefix="rampart-benchmark-") as temporary_directory:
        directory = directory or temporary_directory
        run_command(RAMPART, "cluster", "up", "--detach", "--dir", directory, "--servers", server_count, *options)
        cluster = Cluster(directory)
        try:
            yield cluster
        finally:
            cluster.stop()
