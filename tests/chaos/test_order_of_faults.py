"""The next fault waits for the nodes to catch up, and for nothing else."""

import time
from types import SimpleNamespace

from vicinal.testing.chaos import run
from vicinal.testing.chaos.faults import catalog
from vicinal.testing.chaos.history import Fault


def test_a_fault_may_follow_a_majoritys_return_before_any_window_is_published(monkeypatch):
    """The cluster has no nodes to ask for a window, so a wait for one would fail."""
    story = SimpleNamespace(end_s=time.time() + 3600)
    cluster = SimpleNamespace(story=story, check_jobs=list, revive=list, unhealthy=str)
    nemesis = SimpleNamespace(window_s=10, prepare=lambda kind: None, await_moment=list)
    monkeypatch.setitem(catalog.STRIKES, "split", lambda _: Fault("split", 0, time.time(), majority=False))
    faults = run._strike(cluster, nemesis, iter(["split"] * 2), catalog.STRIKES)
    assert [fault.kind for fault in faults] == ["split"] * 2
