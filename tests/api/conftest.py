import pytest

from tests.api.rig import DARK, REMOTE, Rig, W, small_city
from vicinal.core.sensors.places import Places
from vicinal.site.plan import Contents


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "site") as started:
        yield started


@pytest.fixture(scope="session")
def town(tmp_path_factory):
    """With TLS and tokens, and three windows: all heard, one gateway dark, and two. Do not change it."""
    listed = Contents(small_city(), places=Places(("school",), (50.003,), (5.0,), (300,)))
    with Rig(tmp_path_factory.mktemp("town") / "site", city=listed, secure=True) as started:
        started.publish(W)
        started.publish(W + 1, silent=[DARK])
        started.publish(W + 2, silent=[DARK, REMOTE], seed=1)
        yield started
