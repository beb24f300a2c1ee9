"""The servers of years.py, and the commands of their operators."""

import concurrent.futures
import contextlib
import json
import pathlib
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence

from cluster import RAMPART, TESTBED, Cluster, JsonObject, run_command

TIMEOUT_SECONDS = 300
VOLUME_BYTES = 256 << 20
SETTINGS = {
    # Every server prunes as early as it may.
    "max_disk_bytes": 1,
    "worker_thread_count": 2,
    "vote_version_percent": 80,
    "round_interval_ms": 200,
    "light_round_interval_ms": 200,
    "idle_round_interval_ms": 200,
}


class Federation(Cluster):
    """Each joiner has a file system of its own. `liars` maps founders to their behaviours."""

    def __init__(
        self, directory: pathlib.Path, founder_count: int, parameters: Sequence[str], liars: Mapping[int, str]
    ) -> None:
        hosts_path = directory / "hosts.txt"
        hosts_path.write_text(f"127.0.0.1 {founder_count}\n")
        options = ["--dir", directory, "--hosts", hosts_path, "--host-index", 0, "--seed", time.time()]
        options += ["--listen-address", "127.0.0.1", "--accounts", 100_000]
        options += [f"--parameter={parameter}" for parameter in parameters]
        options += [f"--config={key}={value}" for key, value in SETTINGS.items()]
        run_command(TESTBED, "hosts", "prepare", *options)
        super().__init__(directory)
        self.liars, self.members = liars, list(range(founder_count))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.next_program: pathlib.Path | None = None

    def list_honest_members(self) -> list[int]:
        """Returns those that run, the oldest first."""
        return [index for index in self.members if index in self.processes and index not in self.liars]

    def launch_server(self, index: int) -> None:
        command: list[str | pathlib.Path] = [self.next_program or RAMPART, "run"]
        if index in self.liars:
            command = [self.next_program or TESTBED, "liar", "--behaviour", self.liars[index]]
        self.start_server(index, command)
        self.processes[index] = self.restarted_processes[-1]

    def end_server(self, index: int) -> None:
        process = self.processes.pop(index)
        assert process.poll() is None, f"server {index} has exited with {process.returncode}"
        process.kill()
        process.wait()

    def delete_server(self, index: int) -> None:
        """Kills the server, and deletes its disk. Only its log stays."""
        self.end_server(index)
        home = self.get_home(index)
        shutil.copy(home / "server.log", self.directory / f"server-{index}.log")
        if home.is_symlink():
            run_command("umount", home.resolve().parent)
        else:
            shutil.rmtree(home)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        for volume in filter(pathlib.Path.is_mount, self.directory.glob("volume-*")):
            for path in volume.glob("home/server.log"):
                shutil.copy(path, self.directory / f"server-{volume.name.removeprefix('volume-')}.log")
            run_command("umount", volume)

    def wait_for_servers(
        self, indexes: Iterable[int], description: str, is_expected: Callable[[JsonObject], object]
    ) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for index in indexes:
            status = None
            while True:
                with contextlib.suppress(OSError):
                    if is_expected(status := self.get_status(index)):
                        break
                assert time.monotonic() < deadline, f"server {index} is not {description}: {json.dumps(status)}"
                exit_codes = {key: it.returncode for key, it in self.processes.items() if it.poll() is not None}
                assert not exit_codes, f"servers have exited: {exit_codes}"
                time.sleep(0.25)

    def wait_until_current(self, indexes: Iterable[int]) -> None:
        self.wait_for_servers(indexes, "current", lambda status: status["state"] == "current")

    def start_joiner(self) -> int:
        index, chain_path = len(self.servers), self.directory / "chain.json"
        volume, home, port = self.directory / f"volume-{index}", self.directory / f"server-{index}", 7100 + 2 * index
        volume.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={VOLUME_BYTES}", "tmpfs", volume)
        chain_path.write_bytes(self.read_path(0, "/v1/configurations"))
        options = ["--name", home.name, "--address", f"127.0.0.1:{port}", "--api-listen-address", f"127.0.0.1:{port + 1}"]
        options += ["--genesis", str(self.directory / "genesis.json"), "--configurations", str(chain_path)]
        run_command(RAMPART, "init", "--home", volume / "home", *options)
        home.symlink_to(volume / "home")
        lines = [it for it in (home / "config.toml").read_text().splitlines() if it.split(" ")[0] not in SETTINGS]
        (home / "config.toml").write_text("\n".join([f"{key} = {value}" for key, value in SETTINGS.items()] + lines))
        self.servers.append({"index": index, "home": str(home), "api_url": f"http://127.0.0.1:{port + 1}"})
        manifest = {"genesis": str(self.directory / "genesis.json"), "servers": self.servers}
        (self.directory / "cluster.json").write_text(json.dumps(manifest))
        self.launch_server(index)
        return index

    def run_operator_command(self, index: int, *arguments: object) -> str:
        """Repeats a failed command, as while server 0 is not `current` for a moment. It is idempotent."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                options = ["--json", "--home", self.get_home(index), "--server", self.servers[0]["api_url"]]
                return run_command(RAMPART, "proposal", *arguments, *options)
            except subprocess.CalledProcessError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(1)

    def pass_proposal(self, *options: object, is_voted_by_policy: bool = False) -> None:
        """Server 0 proposes, and a quorum of honest members votes. Returns once all of those have switched."""
        number = self.get_status(0)["configuration_number"] + 1
        proposal_id = json.loads(self.run_operator_command(0, "create", *options))["id"]
        quorum = len(self.members) - (len(self.members) - 1) // 3
        voters = [] if is_voted_by_policy else self.list_honest_members()[1:quorum]
        with concurrent.futures.ThreadPoolExecutor(quorum) as pool:
            list(pool.map(lambda index: self.run_operator_command(index, "vote", proposal_id, "yes"), voters))
        self.wait_for_servers(
            self.list_honest_members(),
            f"in configuration {number}",
            lambda status: status["configuration_number"] == number or status["role"] in ("leaving", "removed"),
        )
