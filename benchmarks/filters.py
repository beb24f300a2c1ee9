#!/usr/bin/env python3
"""Usage: filters.py HOST:PORT [DATA_DIRECTORY]

Times filtered reads of a server with a long log, each up to its 50th match or the start of the log.
With the server's DATA_DIRECTORY, it evicts those files from the page cache before each read.
"""

import http.client
import json
import os
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
CONNECTION, MATCH_COUNT = http.client.HTTPConnection(sys.argv[1]), 50
CACHED_PATHS = list(Path(sys.argv[2]).iterdir()) if len(sys.argv) > 2 else []
READ_COUNT = 100 if CACHED_PATHS else 1000


def fetch_page(query: str) -> dict[str, Any]:
    CONNECTION.request("GET", f"/v1/entries?{query}")
    page: dict[str, Any] = json.load(CONNECTION.getresponse())
    return page


def evict_files() -> None:
    for path in filter(Path.exists, CACHED_PATHS):
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_reads(name: str, samples: list[Entry], get_value: Callable[[Entry], str], is_checked: bool = True) -> None:
    """Searches for the value of each sample, which must be among the matches unless 50 follow it."""
    durations, page_count, match_count = [], 0, 0
    for sample in samples:
        evict_files()
        entries: list[Entry] = []
        started_at, cursor = time.perf_counter(), "latest"
        while cursor != "0" and len(entries) < MATCH_COUNT:
            page = fetch_page(f"{name}={get_value(sample)}&order=desc&from={cursor}&limit={MATCH_COUNT - len(entries)}")
            entries, cursor, page_count = entries + page["entries"], str(page["next"]), page_count + 1
        durations.append(1e3 * (time.perf_counter() - started_at))
        match_count += len(entries)
        if is_checked:
            assert all(get_value(entry) == get_value(sample) for entry in entries)
            assert sample in entries or (len(entries) == MATCH_COUNT and entries[-1]["position"] > sample["position"])
    durations.sort()
    p50, p99 = durations[len(samples) // 2], durations[len(samples) * 99 // 100]
    print(f"{name}: p50 {p50:.1f} ms, p99 {p99:.1f} ms; {match_count / len(samples):.0f} matches in {page_count / len(samples):.1f} pages")


LOG_SIZE = fetch_page("limit=1")["committed_position"]
ENTRIES = [fetch_page(f"from={random.randint(1, LOG_SIZE)}&limit=1")["entries"][0] for _ in range(READ_COUNT)]
EVENTS = [entry for entry in ENTRIES if len(entry.get("event", {}).get("body") or "") >= 16]
print(f"{LOG_SIZE} entries")
measure_reads("account", EVENTS, lambda entry: str(entry["event"]["account"]))
measure_reads("account", EVENTS, lambda _: os.urandom(32).hex(), is_checked=False)
measure_reads("kind", EVENTS[:100], lambda _: "moderation", is_checked=False)
measure_reads("body_prefix", EVENTS[:20], lambda entry: str(entry["event"]["body"][:16]))
