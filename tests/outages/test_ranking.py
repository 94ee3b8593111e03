"""The outages of a cell share the reading of its block."""

from tests.api.rig import Rig
from tests.outages.grid import Cell, grid_city
from vicinal.api.outages import ranking
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Stored
from vicinal.results import codec


def test_a_block_is_decoded_once_and_no_order_changes_the_next(tmp_path, monkeypatch):
    site, outages = Rig(tmp_path / "site", city=grid_city()).site, [["g00", "g01"], ["g04", "g05", "g15"]]
    cell = site.newest.cells[0].id
    configuration = site.of_cell(cell, site.newest.name)
    (builder := Cell(configuration.layout)).publisher.configuration = configuration
    block = builder.publish(silent=[name for each in outages for name in each])
    stored, decoded = [(cell, Stored(block.summary.window, 1, *codec.encode(block)))], []
    alone = [ranking.order_in(Catalog(site, tmp_path), stored, each) for each in outages]
    monkeypatch.setattr(ranking, "decode", lambda *parts: decoded.append(parts) or codec.decode(*parts))
    catalog = Catalog(site, tmp_path)
    assert [ranking.order_in(catalog, stored, each) for each in outages * 2] == alone * 2
    assert len(decoded) == 1 and alone[0][0].gain > 0
