"""A period's sum counts no reading for windows in which its sensor, or its district's kind, did not exist."""

import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W, small_city
from tests.node.changing import city_of, rows_of

HOUR = f"from={START_S}&to={START_S + 3600}&stat=sum"


def changed_city():
    """The thermometers of d/0 move to d/1, and s20 becomes `new`."""
    rows = rows_of(small_city())
    for row in rows.values():
        row[1] = "d/1" if row[1:3] == ["d/0", 0] else row[1]
    rows["new"] = rows.pop("s20")
    return city_of(rows)


def changed_rig(path, at, recut=False):
    rig = Rig(path / "site")
    decide(rig.site, W + at, changed_city(), recut=recut)
    return rig


def hour_of(rig, subject, kind):
    (row,) = rig.get(f"/v1/{subject}/history?{HOUR}&kind={kind}&step=hour")["results"]
    return row


def total_of(rig, subject, kind):
    return sum(row["mean"] for row in rig.get(f"/v1/{subject}/history?{HOUR}&kind={kind}")["results"])


@pytest.mark.parametrize(
    ("subject", "kind", "at", "recut"),
    [
        ("districts/d%2F0", "temperature", 300, False),
        ("districts/d%2F0", "temperature", 300, True),
        ("sensors/s20", "noise", 300, False),
        ("sensors/new", "noise", 60, False),
        ("sensors/new", "noise", 60, True),
        ("sensors/s20", "noise", 300, True),
    ],
)
def test_an_hour_with_a_change_sums_only_the_readings_that_there_were(tmp_path, subject, kind, at, recut):
    with changed_rig(tmp_path, at, recut) as rig:
        rig.publish(range(W, W + at))
        rig.publish(range(W + at, W + 360))
        hour = hour_of(rig, subject, kind)
        assert hour["mean"] == pytest.approx(total_of(rig, subject, kind))
        assert hour["lo"] <= hour["mean"] < hour["mean"] * 1.19 < hour["hi"]


@pytest.mark.parametrize("published", [270, 300, 359])
def test_the_sum_of_an_unfinished_hour_is_the_sum_so_far_and_its_bound_holds_the_whole(tmp_path, published):
    with Rig(tmp_path / "site") as rig:
        rig.publish(range(W, W + published))
        early = hour_of(rig, "sensors/s20", "noise")
        assert early["mean"] == pytest.approx(total_of(rig, "sensors/s20", "noise"))
        rig.publish(range(W + published, W + 360))
        whole = hour_of(rig, "sensors/s20", "noise")
    assert (early["status"], whole["status"]) == ("partial", "exact")
    assert early["lo"] <= early["mean"] < whole["lo"] == whole["mean"] == whole["hi"] <= early["hi"]
    assert early["version"] < whole["version"]
