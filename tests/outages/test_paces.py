"""A device is back only once it has been heard, and overdue only by its own pace of arrival."""

import numpy as np
import pytest

from benchmarks.accuracy.fleet import Fleet, open_alerts
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import FOREVER
from vicinal.outages.incidents import Page, incidents
from vicinal.outages.record import decode


def outages(fleet, blocks):
    """By id: whether each is open, its devices, and how many of them are silent."""
    records = list({(record := decode(each.summary.outages)).first: record for each in blocks}.values())
    pages = list(map(Page, records, [*(each.first for each in records[1:]), None]))
    return {
        each.id: (
            each.end == FOREVER,
            sum(one.gateway.sensors for one in each.silences),
            sum(one.gateway.sensors - one.back for one in each.silences if one.end == FOREVER),
        )
        for each in incidents(pages, fleet.layout.timing)
    }


def run(fleet, windows, silent):
    return [fleet.publish(np.where(silent, np.nan, fleet.air(10))) for _ in range(windows)]


def test_empty_reports_do_not_end_the_outage_of_a_small_district():
    fleet = Fleet(44, districts=["village"] * 4 + ["town"] * 40)
    dead = np.arange(44) < 4
    blocks = run(fleet, 4, False)
    fleet.reports_silence = False
    blocks += run(fleet, 6, dead)
    fleet.reports_silence = True
    blocks += run(fleet, 6, dead)
    assert list(outages(fleet, blocks).values()) == [(True, 4, 4)]
    blocks += run(fleet, 5, False)
    assert list(outages(fleet, blocks).values()) == [(False, 4, 0)]


@pytest.mark.parametrize("edit", ["border", "name", "positions"])
def test_an_edit_brings_no_dead_device_back(edit):
    fleet = Fleet(240)
    districts = np.array(fleet.layout.city.district_ids)[fleet.layout.city.district]
    dead = fleet.share(0.6) & (districts == "d00")
    blocks = run(fleet, 5, False) + run(fleet, 9, dead)
    before = outages(fleet, blocks)
    assert list(before.values()) == [(True, dead.sum(), dead.sum())]
    moved = (districts == "d00") & {"border": fleet.xy_m[:, 0] > 750, "name": True, "positions": False}[edit]
    districts[moved] = "d10" if edit == "border" else "new"
    fleet.edit(districts.tolist(), 15.0 * dead * (edit == "positions"))
    for _ in range(6):
        blocks += run(fleet, 1, dead)
        assert outages(fleet, blocks) == before


def upload(fleet, windows, every, dead=False):
    """Each device sends all that it has read, once in so many windows. Returns the first blocks."""
    turn, firsts, held = np.arange(len(fleet.xy_m)) % every, [], []
    for _ in range(windows):
        sends = ((fleet.window - turn) % every == 0) & ~np.asarray(dead)
        for at, (block, air, sent) in enumerate(held):
            held[at] = fleet.revise(block, np.where(sent | sends, air, np.nan)), air, sent | sends
        air = fleet.air(10)
        firsts.append(fleet.publish(np.where(sends, air, np.nan)))
        held = [*held, (firsts[-1], air, sends)][1 - every :]
    return firsts


def test_devices_that_upload_in_batches_are_an_outage_only_once_they_stop():
    fleet = Fleet(48, 1000, districts=["town"] * 48, rules=[Rule("smoke", "pm25", 55.5)])
    blocks = upload(fleet, 30, 8)
    assert not any(is_open for is_open, *_ in outages(fleet, blocks).values())
    assert not any(map(open_alerts, blocks[18:]))
    blocks += run(fleet, 26, True)
    assert (True, 48, 48) in outages(fleet, blocks).values()


def test_devices_that_send_in_bursts_and_sleep_are_no_outage():
    fleet = Fleet(48, 1000, districts=["town"] * 48)
    blocks = [each for _ in range(4) for each in run(fleet, 3, False) + run(fleet, 15, True)]
    assert outages(fleet, blocks).keys() == outages(fleet, blocks[:38]).keys()
