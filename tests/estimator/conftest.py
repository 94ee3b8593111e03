import pytest

from vicinal.estimator.intervals import inflation


@pytest.fixture
def _no_room(monkeypatch):
    """Leaves out the least room for an unseen event, which would hide what the other terms do."""
    monkeypatch.setattr(inflation, "room", lambda *_: (0, 0))
