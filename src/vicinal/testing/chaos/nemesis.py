"""Chooses whom a fault strikes, when, and for how long."""

import random
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from vicinal.live.schedule import sleep_until
from vicinal.testing.chaos.cluster import Cluster
from vicinal.testing.chaos.history import Fault
from vicinal.testing.minio import Minio

CLOCK_ERRORS_S = (3, 7, 25, 3600, 86_400, 40 * 86_400)


class Nemesis:
    """Holds what the present fault is to be like."""

    def __init__(self, cluster: Cluster, seed: int, store: Minio | None = None) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.window_s = cluster.story.timing.window_s
        self.copies: dict[str, Path] = {}
        """An old disk of each node."""
        self.first_copies: dict[str, Path] = {}
        """Each node's disk from before the run."""
        self.secrets: dict[str, bytes] = {}
        """An old file of each gateway's secrets."""
        self.store = store
        self.backups: list[Path] = []
        self.kind, self.node, self.length_s = "", "", 0.0

    def prepare(self, kind: str) -> None:
        """The first replica publishes, so it is struck most. A fault lasts up to a window and a half."""
        self.kind = kind
        self.node = self.random.choices(self.cluster.nodes, range(len(self.cluster.nodes), 0, -1))[0]
        self.length_s = self.random.uniform(0.1, 1.5) * self.window_s

    def await_moment(self) -> None:
        """Half of the faults strike while a window is being published, and half at any point."""
        peak = self.random.random() < 0.5
        self.await_phase(self.random.uniform(-0.1, 0.9) if peak else self.random.uniform(0, self.window_s))

    def await_phase(self, after_close_s: float) -> None:
        sleep_until(time.time() + (after_close_s - time.time()) % self.window_s)

    def last(self, nodes: Sequence[str], at_least_s: float = 0.0, **facts: Any) -> Fault:
        """Waits out a fault that is in force, and returns its record. The caller then undoes it."""
        start_s = time.time()
        time.sleep(max(self.length_s, at_least_s))
        return Fault(self.kind, start_s, time.time(), tuple(nodes), **facts)

    def clock_error_s(self) -> int:
        if self.random.random() < 0.15:
            return 86_400 - int(time.time())
        return self.random.choice(CLOCK_ERRORS_S) * self.random.choice((-1, 1))
