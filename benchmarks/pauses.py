"""Measures the pauses of commits on running servers."""

import contextlib
import threading
import time
from collections.abc import Sequence

from cluster import Cluster

POLL_SECONDS = 0.02


class PauseMonitor:
    """Polls the servers `indexes`, and records the longest time in which none of them had a new position."""

    def __init__(self, cluster: Cluster, indexes: Sequence[int]) -> None:
        self.position, self.advanced_at, self.longest_seconds = 0, time.monotonic(), 0.0
        self.lock = threading.Lock()
        for index in indexes:
            threading.Thread(target=self.poll_server, args=(cluster, index), daemon=True).start()

    def poll_server(self, cluster: Cluster, index: int) -> None:
        while True:
            with contextlib.suppress(Exception):
                self.record_position(cluster.get_status(index)["committed_position"])
            time.sleep(POLL_SECONDS)

    def record_position(self, position: int) -> None:
        with self.lock:
            now = time.monotonic()
            self.longest_seconds = max(self.longest_seconds, now - self.advanced_at)
            if position > self.position:
                self.position, self.advanced_at = position, now

    def take_longest_pause(self) -> float:
        """Returns the longest pause since the last call, in seconds."""
        with self.lock:
            longest_seconds, self.longest_seconds = self.longest_seconds, 0.0
        return longest_seconds
