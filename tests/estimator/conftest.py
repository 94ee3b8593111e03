import pytest

from vicinal.estimator.intervals import inflation


@pytest.fixture
def _no_room(monkeypatch):
    """Leaves out the least room for an unseen event, which would hide what the other terms do."""
    monkeypatch.setattr(inflation, "room", lambda *_: (0, 0))


@pytest.fixture
def _stated_width_only(monkeypatch):
    """Leaves out the room for narrower sources, which in a small hole hides what the rest of a bound does."""
    monkeypatch.setattr("vicinal.estimator.plume.room._narrow", lambda *_: None)
