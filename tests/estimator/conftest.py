import numpy as np
import pytest

from vicinal.estimator.intervals import inflation, lasting


@pytest.fixture
def _no_room(monkeypatch):
    """Leaves out the least room for an unseen event, which would hide what the other terms do."""
    monkeypatch.setattr(inflation, "room", lambda *_: np.zeros((2, 2, 1, 1)))
    monkeypatch.setattr(lasting, "strength", lambda _: 0)


@pytest.fixture
def _stated_width_only(monkeypatch):
    """Leaves out the room for narrower sources, which in a small hole hides what the rest of a bound does."""
    monkeypatch.setattr("vicinal.estimator.plume.room._narrow", lambda *_: None)
