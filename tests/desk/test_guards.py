"""The desk's rights, its limit and its order, beside real nodes."""

import shutil
import threading
import time
import uuid
from contextlib import suppress

import pytest

from tests.desk.office import ANA, FIELD, open_desk
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.admin import apply
from vicinal.admin.batches import Batch, MuteChange, apply_batch
from vicinal.admin.client import AdminClient
from vicinal.admin.request import Request
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.desk.requests import Amend, Mute
from vicinal.logbook.book import name_of
from vicinal.recording.row_changes import RowChange
from vicinal.schema.errors import Forbidden, NotPublished
from vicinal.site import locks, paths

pytestmark = pytest.mark.live


def states(office, *keys):
    return [line.state for line in office.finish(*keys)]


def far_ones(office):
    return [name for name in office.rows if name not in office.own]


def test_the_days_limit_counts_each_device_once_however_it_is_silenced(office):
    own = office.own
    gateway = min({row[0] for row in office.rows.values()} - {office.rows[name][0] for name in own[8:11]})
    for _ in range(2):
        assert states(office, *(office.mute(sensor_id=name) for name in own[:8])) == ["applied"] * 8
    retire = [{"sensor_id": name, "action": "retire"} for name in own[:4]]
    assert states(office, office.edit(*retire)) == ["applied"]

    vicinal("mute", "add", office.path, "--gateway", gateway, "--hours", 1, "--reason", "r")
    moves = [{"sensor_id": name, "gateway_id": gateway} for name in own[8:11]]
    assert states(office, office.edit(*moves), office.edit(moves[0])) == ["needs_operator", "applied"]
    made_up = [office.add(f"new-{number}") for number in range(100)]
    assert states(
        office, office.edit(*(row | {"gateway_id": office.rows[own[8]][0]} for row in made_up))
    ) == ["applied"]
    mutes = [office.mute(sensor_id=name) for name in (own[11], own[12], "new-0")]
    assert states(office, *mutes) == ["applied", "needs_operator", "applied"]
    end = Mute(reason="r", sensor_id="mistyped", action="remove")
    assert states(office, office.desk.submit(ANA, "end", end).key) == ["refused"]


def test_rights_go_by_the_districts_of_the_time_concerned(office):
    own, (came, comes, *_) = office.own, far_ones(office)
    elsewhere, start_s = office.rows[came][1], (int(time.time()) // HOUR_S - 2) * HOUR_S

    def amend(user, sensor=None, **fields):
        given = fields or {"action": "void", "sensor_id": sensor, "start": start_s, "end": start_s + HOUR_S}
        return office.desk.submit(user, uuid.uuid4().hex, Amend(reason="r", **given)).key

    theirs = amend(ANA, came)
    edit = office.edit(
        {"sensor_id": came, "district_id": office.home},
        {"sensor_id": own[0], "district_id": elsewhere},
        {"sensor_id": own[1], "action": "retire"},
        office.add("new"),
    )
    [line] = office.finish(edit)
    until(lambda: time.time() > line.applies_from.timestamp() + 2 * office.site.timing.window_s)
    for refused in {"sensor": came}, {"action": "undo", "key": theirs}:
        with pytest.raises(Forbidden):
            amend(FIELD, **refused)
    with pytest.raises(InputError, match="not listed in those hours"):
        amend(ANA, "new")
    for sensor in own[:2]:
        amend(FIELD, action="undo", key=amend(FIELD, sensor))

    swaps = {comes: office.home, own[2]: elsewhere}
    rows = [RowChange({"sensor_id": name, "district_id": district}) for name, district in swaps.items()]
    apply_batch(office.site, Batch(rows, attended=True), print, Request(lead_s=DAY_S))
    assert states(office, *(office.mute(FIELD, sensor_id=name) for name in swaps)) == ["refused", "applied"]


def test_a_mute_of_a_new_device_never_passes_an_earlier_one(office):
    def mute(hours):
        return office.desk.submit(ANA, f"{hours}", Mute(reason=f"{hours}", sensor_id="new", hours=hours)).key

    clerk, keys = office.clerk(), [office.edit(office.add("new")), mute(500)]
    clerk._survey_s = float("inf")
    office.finish(keys[0], clerk=clerk)
    keys += [office.edit(office.add("new") | {"lat": office.move(office.own[0])["lat"]}), mute(1)]
    office.finish(*keys, clerk=clerk)
    assert [each.reason for each in office.site.shared.mutes] == ["1"]


def test_a_store_that_is_put_back_repeats_no_request_and_keeps_the_days_count(office):
    own, store, backup = office.own, office.root / "store", office.root / "backup"
    in_place = {"sensor_id": own[1], "lat": office.rows[own[1]][3]}
    keys = [office.edit(in_place)]
    office.finish(*keys)
    keys.append(office.edit(office.move(own[0])))
    shutil.copytree(store, backup)
    (backup / "log/decisions" / f"{name_of(keys[0])}.json").unlink()  # That one took no edit.
    lines = office.finish(*keys)
    office.finish(office.edit(*({"sensor_id": name, "action": "retire"} for name in own[2:12])))
    office.by_hand(office.move(own[0], -1), office.move(own[1], -1))
    newest = office.site.newest.number

    shutil.rmtree(store)
    shutil.copytree(backup, store)
    office.desk = open_desk(next(office.root.glob("desk-*")))
    assert office.finish(*keys) == lines and office.site.newest.number == newest
    assert states(office, office.mute(sensor_id=own[12])) == ["needs_operator"]


def test_the_clerk_waits_for_silent_nodes_unlocked_and_the_operator_waits_for_the_clerk(office, monkeypatch):
    call, is_locked, asked = AdminClient.call, [], []

    async def noting(self, name, *rest, **options):
        if name == "n3":
            asked.append(bool(is_locked))
        return await call(self, name, *rest, **options)

    def locking(folder, *rest):
        is_locked.append(True)
        return locks.lock_folder(folder, *rest)

    office.tier.kill("n3")
    with monkeypatch.context() as patch:
        patch.setattr(AdminClient, "call", noting)
        patch.setattr(apply, "lock_folder", locking)
        clerk, key = office.clerk(), office.edit(office.move(office.own[0]))
        clerk._survey_s = float("inf")
        clerk.step()
    assert "n3" in office.desk.line(key).detail and asked and not any(asked)

    threading.Timer(locks.PATIENCE_S + 1, locks.lock_folder(office.path / paths.GATEWAYS).close).start()
    office.by_hand(mutes=[MuteChange("sensor", office.own[1], "r", time.time() + HOUR_S)])
    assert [each.id for each in office.site.shared.mutes] == [office.own[1]]


def test_a_retired_kinds_hours_can_be_amended_and_restored(office):
    sensor, start_s = office.own[0], (int(time.time()) // HOUR_S - 2) * HOUR_S
    [kind] = office.desk.client.sensors([sensor])["kind"].to_pylist()
    void = Amend("void", sensor, kind, start_s, start_s + HOUR_S, reason="r")
    office.desk.submit(FIELD, "before", void)
    other = {"sensor_id": sensor, "kind": "humidity" if kind != "humidity" else "pm25"}
    [line] = office.finish(office.edit(other, {"sensor_id": sensor, "kind": kind, "action": "retire"}))
    assert line.state == "applied"

    def is_retired():
        with suppress(NotPublished):
            return kind not in office.desk.client.sensor(sensor)["kind"].to_pylist()

    until(is_retired)
    later = {"after": void, "undo": Amend("undo", key="before", reason="r")}
    assert [office.desk.submit(FIELD, *each).state for each in later.items()] == ["applied"] * 2
