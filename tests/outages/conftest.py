import pytest

from tests.api.rig import Rig
from tests.outages.grid import Town, grid_city
from tests.outages.hubbed import hubbed_town  # noqa: F401
from tests.web.town import Clock


@pytest.fixture
def town(tmp_path, monkeypatch):
    """Two cells, on three nodes."""
    clock = Clock(monkeypatch)
    with Rig(tmp_path / "site", city=grid_city(), sensors_max=120) as rig:
        assert len(rig.site.newest.cells) == 2
        yield Town(rig, clock)
