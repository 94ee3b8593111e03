"""A gateway with sensors in two cells reports to both, even while their nodes cannot reach each other."""

import time

import pytest

from tests.node.changing import ChangingTier
from tests.node.tier import until
from vicinal.core.reports.report import Outcome
from vicinal.gateway.spool import read_spool
from vicinal.results import codec
from vicinal.storage.reader import BlockReader


def is_exact(tier, cell, window):
    reader = BlockReader(tier.data(cell.replicas[0]), cell.id)
    try:
        value = reader.value(window)
    finally:
        reader.close()
    return value and codec.decode(value.summary, value.detail).sensors.count.all()


def has_stored(folder):
    return (folder / "spool").exists() and any(each.outcome is Outcome.STORED for each in read_spool(folder))


@pytest.mark.live
@pytest.mark.loaded
def test_its_reports_reach_both_sides_of_a_partition_between_cells(tmp_path):
    tier = ChangingTier(tmp_path, nodes=6, gateways=8, sensors_max=250)
    one, two = tier.site.plans[0].cells
    border = sorted(set(one.gateways) & set(two.gateways))
    assert border and not set(one.replicas) & set(two.replicas)
    try:
        for ours, theirs in ((one, two), (two, one)):
            for name in ours.replicas:
                path = tier.folders(name)[0] / "site.toml"
                for other in theirs.replicas:
                    # Each side looks for the other's nodes on a loopback address where they do not listen.
                    address = f'name = "{other}"\nhost = "127.0.0.'
                    assert address + "1" in path.read_text()
                    path.write_text(path.read_text().replace(address + "1", address + "2"))
        tier.start()
        # A cell that first hears a gateway which has reported elsewhere must fear that it has lost its disks.
        inner = set(tier.files) - set(border)
        assert all(inner & set(cell.gateways) for cell in (one, two))
        tier.start_gateways(inner)
        until(lambda: all(has_stored(tmp_path / "gateways" / name) for name in inner))
        tier.start_gateways(border)
        for cell in (one, two):
            until(lambda cell=cell: (tier.data(cell.replicas[0]) / "cells" / cell.id / "index.db").exists())
            until(lambda cell=cell: is_exact(tier, cell, int(time.time()) - 3))
        first = int(time.time())
        for window in range(first, first + 10):
            until(lambda window=window: all(is_exact(tier, cell, window) for cell in (one, two)), 15)
        assert not has_stored(tmp_path / "gateways" / border[0])
    finally:
        tier.close()
