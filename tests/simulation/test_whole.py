"""Whole nodes and gateways on the simulated system."""

import sys

import pytest

from verification.simulation.whole.outcome import run

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the simulated system needs epoll and /proc")


def test_a_seed_keeps_every_promise_and_replays_exactly(tmp_path):
    first, again = run(1), run(1, keep=tmp_path / "elsewhere")
    assert not first.violations and not first.doubts
    assert first.history == again.history
