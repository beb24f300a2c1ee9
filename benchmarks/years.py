#!/usr/bin/env python3
"""Compresses years of a federation into minutes, under load, with liars and with pruning on.

Each year has erasures, full disks and the replacement of 30% of the members. The second has an upgrade.
Memory and the full copies must level off. In the end a client with only the genesis file must verify
every receipt, and read every entry that was not erased, while a third of the members lie or are gone.

It needs root for its mounts, and uses the ports from 7100: `unshare --mount benchmarks/years.py NEXT_PROGRAM`.
"""

import argparse
import contextlib
import json
import pathlib
import random
import re
import shutil
import signal
import statistics
import tempfile
import threading
import time
from typing import NamedTuple

from cluster import (
    RAMPART,
    TESTBED,
    JsonObject,
    print_figures,
    print_report,
    run_command,
    wait_for_report,
)
from next_version import VERSION, build_next_program
from years_federation import VOLUME_BYTES, Federation

MEMBER_COUNT, FAULTY_COUNT, REPLACED_COUNT, VANISHED_COUNT = 40, 13, 12, 4
# These founders are never replaced, so that their processes have years in which to grow.
PERMANENT_SERVERS = range(4)
LIARS = {
    4: "equivocate",
    5: "false-history,bad-shares",
    6: "stall-history,no-acks",
    7: "false-history,false-recovery,withhold-batches",
    8: "race-clock,no-shares",
    9: "replay,drop-forwards",
}
UPGRADE_YEAR, ERASED_COUNT = 2, 20
# A change must finish within two days, so days are long while members are replaced.
SHORT_DAY_MS, LONG_DAY_MS = 1000, 60_000
PARAMETERS = ["segment_bytes=262144", "stripe_entry_count=256", "replay_window=16000", "day_iterations=10000"]
# The largest rise from the second year after the upgrade to the last one.
MAX_MEMORY_FACTOR, MAX_COPY_FACTOR = 1.15, 1.25
MAX_KNOWN_MEMORY_FACTOR = 1.5


class Sample(NamedTuple):
    server_index: int
    memory_bytes: int
    copy_bytes: int


class Level(NamedTuple):
    """The medians of one year: the memory of each permanent server, and the full segments of all."""

    memory_bytes: list[float]
    copy_bytes: float


def sample_servers(federation: Federation, samples: list[Sample], is_stopped: threading.Event) -> None:
    while not is_stopped.wait(1):
        for index in federation.list_honest_members():
            with contextlib.suppress(OSError, IndexError):
                status = pathlib.Path(f"/proc/{federation.servers[index]['pid']}/status").read_text()
                copy_bytes = sum(path.stat().st_size for path in federation.get_home(index).glob("data/entries-*"))
                samples.append(Sample(index, 1024 * int(re.findall(r"RssAnon:\s*(\d+)", status)[0]), copy_bytes))


def erase_bodies(federation: Federation, log_size: int, erased_bodies: dict[int, bytes]) -> None:
    """Orders the erasure of random bodies up to position `log_size`, most of which are pruned."""
    options: list[object] = []
    while len(options) < ERASED_COUNT:
        position = random.randint(1, log_size)
        entry = json.loads(federation.read_path(1, f"/v1/entries?from={position}&limit=1"))["entries"][0]
        if entry["kind"] in ("vote", "post") and len(entry["event"]["body"] or "") >= 32:
            options += [f"--position={position}"] * (position not in erased_bodies)
            erased_bodies[position] = bytes.fromhex(entry["event"]["body"])
    url = federation.servers[1]["api_url"]
    run_command(RAMPART, "erasure", "approve", "--server", url, "--key", federation.directory / "policy.key", *options)


def fill_disks(federation: Federation) -> None:
    """Leaves one joiner half of its reserve, and another no byte. Both must recover."""
    victims = random.sample([it for it in federation.list_honest_members() if it >= MEMBER_COUNT], 2)
    paths = [federation.get_home(index).resolve().parent / "filler" for index in victims]
    for path, free_bytes in zip(paths, [VOLUME_BYTES // 32, 0], strict=True):
        with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
            while not free_bytes or shutil.disk_usage(path).free > free_bytes:
                file.write(bytes(1 << 20))
    federation.wait_for_servers(victims[:1], "full", lambda status: status["storage"]["is_full"])
    federation.wait_for_servers(victims[1:], "full", lambda it: it["storage"]["is_full"] or it["state"] == "halted")
    day = federation.get_status(0)["day"]
    federation.wait_for_servers([0], f"past day {day + 10}", lambda status: status["day"] > day + 10)
    assert federation.get_status(victims[0])["state"] != "halted", f"server {victims[0]} has halted within its reserve"
    for path in paths:
        path.unlink()
    if federation.get_status(victims[1])["state"] == "halted":
        federation.end_server(victims[1])
        federation.launch_server(victims[1])
    federation.wait_until_current(victims)


def upgrade_servers(federation: Federation, next_program: pathlib.Path) -> None:
    federation.next_program = next_program
    for first in range(0, MEMBER_COUNT, 4):
        group = federation.members[first : first + 4]
        for index in group:
            federation.end_server(index)
            federation.launch_server(index)
        federation.wait_until_current(index for index in group if index not in LIARS)
    federation.pass_proposal("--protocol-version", VERSION + 1, is_voted_by_policy=True)
    assert federation.get_status(0)["membership"]["protocol_version"] == VERSION + 1


def replace_members(federation: Federation) -> None:
    """Replaces the oldest members. Some vanish with their disks before the proposal."""
    # A switch clears the list. The liars are founders that stay, so they keep their indexes.
    equivocators = {index for it in federation.list_honest_members() for index in federation.get_status(it)["equivocators"]}
    assert equivocators <= set(LIARS), f"honest servers are among the equivocators {equivocators}"
    federation.pass_proposal("--set", f"day_min_duration_ms={LONG_DAY_MS}")
    replaced = [it for it in federation.list_honest_members() if it not in PERMANENT_SERVERS][:REPLACED_COUNT]
    vanished = random.sample(replaced, VANISHED_COUNT)
    for index in vanished:
        federation.delete_server(index)
    joiners = [federation.start_joiner() for _ in replaced]
    options = [
        f"--replace=server-{index}={federation.get_home(joiner)}/descriptor.json"
        for index, joiner in zip(replaced, joiners, strict=True)
    ]
    federation.pass_proposal(*options, "--set", f"day_min_duration_ms={SHORT_DAY_MS}")
    federation.members = [index for index in federation.members if index not in replaced] + joiners
    names = {it["name"] for it in json.loads(federation.read_path(0, "/v1/members"))["members"]}
    assert names == {f"server-{index}" for index in federation.members}, names
    for index in set(replaced) - set(vanished):
        federation.wait_for_servers([index], "removed", lambda status: status["role"] == "removed")
        federation.delete_server(index)
    federation.wait_until_current(joiners)


def has_all_shards(status: JsonObject) -> bool:
    return bool(status["storage"]["missing_shard_count"] == status["history"]["missing_table_position"] == 0)


def run_year(arguments: argparse.Namespace, federation: Federation, year: int, erased_bodies: dict[int, bytes]) -> int:
    """Returns the number of saved events. `bench` checks every answer of the year's first members."""
    status, started_at = federation.get_status(0), time.monotonic()
    excluded = set(range(len(federation.servers))) - set(federation.list_honest_members())
    options = ["--exclude", ",".join(map(str, excluded)), "--receipts", federation.directory / f"receipts-{year}"]
    bench = federation.start_bench("--rate", arguments.rate, "--seconds", 3600, "--group-interval-ms", 50, *options)
    seconds = {}

    def record_step(name: str) -> None:
        seconds[name] = time.monotonic() - started_at
        print(f"  {name} at {seconds[name]:.0f} s, day {federation.get_status(0)['day']}", flush=True)

    try:
        if year > 1:
            erase_bodies(federation, status["committed_position"], erased_bodies)
            record_step("erased")
            fill_disks(federation)
            record_step("disks recovered")
        if year == UPGRADE_YEAR:
            upgrade_servers(federation, arguments.next_program)
            record_step("upgraded")
        for day in range(status["day"], year * arguments.days):
            federation.wait_for_servers([0], f"past day {day}", lambda it, day=day: it["day"] > day)  # type: ignore[misc]
        record_step("days passed")
        replace_members(federation)
        record_step("replaced")
        federation.wait_for_servers(federation.list_honest_members(), "in possession of its shards", has_all_shards)
        record_step("shards restored")
        bench[0].send_signal(signal.SIGUSR1)
        report = wait_for_report(bench)
    finally:
        bench[0].kill()
    print_report(f"year {year}", report)
    assert report["violation_count"] == report["unknown_count"] == 0, report["violations"]
    return int(report["saved_count"])


def summarize_year(federation: Federation, samples: list[Sample]) -> Level:
    memory_bytes = [statistics.median(it.memory_bytes for it in samples if it.server_index == i) for i in PERMANENT_SERVERS]
    level = Level(memory_bytes, statistics.median(it.copy_bytes for it in samples))
    status = federation.get_status(0)
    print_figures(
        " ",
        day=status["day"],
        log_size=status["committed_position"],
        sealed_segments=status["history"]["sealed_segment_count"],
        permanent_mib="/".join(f"{it / 2**20:.1f}" for it in memory_bytes),
        max_mib=max(it.memory_bytes for it in samples) / 2**20,
        copy_mb=level.copy_bytes / 1e6,
        max_copy_mb=max(it.copy_bytes for it in samples) / 1e6,
        shard_mb=status["storage"]["shard_bytes"] / 1e6,
        data_mb=status["storage"]["used_bytes"] / 1e6,
    )
    return level


def verify_history(federation: Federation, saved_count: int, erased_bodies: dict[int, bytes]) -> None:
    members, started_at = federation.list_honest_members(), time.monotonic()
    for index in members:
        assert federation.get_status(index)["history"]["first_indexed_position"] > 1, f"server {index} has the whole log"
        erasures = json.loads(federation.read_path(index, "/v1/erasures"))
        assert (erasures["enacted_target_count"], erasures["unremoved_target_count"]) == (len(erased_bodies), 0), erasures
        for path in federation.get_home(index).glob("data/*"):
            with contextlib.suppress(FileNotFoundError):
                contents = path.read_bytes()
                assert not any(body in contents for body in erased_bodies.values()), f"{path} has an erased body"
    # The oldest members have held their shards the longest.
    for index in members[: FAULTY_COUNT - len(LIARS)]:
        federation.delete_server(index)
    urls = ",".join(federation.servers[index]["api_url"] for index in federation.members)
    options = ["--genesis", federation.directory / "genesis.json", "--server", urls]
    result = json.loads(run_command(TESTBED, "verify-receipts", *options, *federation.directory.glob("receipts-*")))
    erased_positions = result.pop("erased_positions")
    print_figures("verified", **result, erased_count=len(erased_positions), seconds=time.monotonic() - started_at)
    assert erased_positions == sorted(erased_bodies), (erased_positions, sorted(erased_bodies))
    assert result["receipted_entry_count"] == saved_count, f"{saved_count} events were saved"


def run_years(arguments: argparse.Namespace, directory: pathlib.Path) -> None:
    key = json.loads(run_command(RAMPART, "keygen", "--json", "--output", directory / "policy.key"))["account"]
    parameters = [f'erasure_policy.keys=["{key}"]', "erasure_policy.grace_days=3", f"day_min_duration_ms={SHORT_DAY_MS}"]
    federation = Federation(directory, MEMBER_COUNT, PARAMETERS + parameters, LIARS)
    samples: list[Sample] = []
    erased_bodies: dict[int, bytes] = {}
    levels, saved_count, is_stopped = {}, 0, threading.Event()
    try:
        for index in federation.members:
            federation.launch_server(index)
        federation.wait_until_current(federation.list_honest_members())
        threading.Thread(target=sample_servers, args=(federation, samples, is_stopped), daemon=True).start()
        for year in range(1, arguments.years + 1):
            samples.clear()
            saved_count += run_year(arguments, federation, year, erased_bodies)
            levels[year] = summarize_year(federation, samples.copy())
        is_stopped.set()
        verify_history(federation, saved_count, erased_bodies)
    finally:
        federation.stop()
    earlier, last = levels[UPGRADE_YEAR + 2], levels[arguments.years]
    assert last.copy_bytes <= MAX_COPY_FACTOR * earlier.copy_bytes, f"full copies have grown: {earlier}, {last}"
    factor = max(later / before for before, later in zip(earlier.memory_bytes, last.memory_bytes, strict=True))
    prefix = "known issue years-01: " if factor <= MAX_KNOWN_MEMORY_FACTOR else ""
    assert factor <= MAX_MEMORY_FACTOR, f"{prefix}memory has grown by a factor of {factor:.2f}: {earlier}, {last}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("next_program", type=pathlib.Path, help="`rampart-testbed` of the next version; built if absent")
    parser.add_argument("--years", type=int, default=6, choices=range(UPGRADE_YEAR + 4, 31), metavar="COUNT")
    parser.add_argument("--days", type=int, default=50, help="the least number of days in a year")
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--directory", help="keeps the logs and receipts in this new directory")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.next_program = arguments.next_program.absolute()
    if not arguments.next_program.exists():
        build_next_program(arguments.next_program, "rampart-testbed")
    with tempfile.TemporaryDirectory(prefix="rampart-years-") as name:
        directory = pathlib.Path(arguments.directory or name).resolve()
        directory.mkdir(exist_ok=not arguments.directory)
        run_years(arguments, directory)


if __name__ == "__main__":
    main()
