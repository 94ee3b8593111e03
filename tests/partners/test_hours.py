"""The hours and days of sensors that give means: on the disk, in the archive and in SQL."""

from dataclasses import replace

import numpy as np
import pytest

from tests.admin.editing import decide
from tests.api.rig import Rig, W, small_city
from tests.archive.past import Past, configure, sql
from tests.gateway.pole import START
from tests.partners.pipeline import Pipeline, epa, read_list
from vicinal.client.export import Choice, Export
from vicinal.core.sensors.traits import SensorRole, Traits
from vicinal.core.timing import DAY_S, HOUR_S, SPAN, Timing
from vicinal.replication.store import Value
from vicinal.results import rollup
from vicinal.results.exact import limbs_of
from vicinal.results.means import COVERED, TOTAL
from vicinal.results.period_tallies import merged_alike, of_periods
from vicinal.results.rollup import Tally
from vicinal.results.selection import Selection
from vicinal.site.plan import Contents

TIMING = Timing(60, 10)
DAY = START // DAY_S * DAY_S - DAY_S
HOURLY = 20 + np.arange(24) * 0.7
LATE = 5


class Station(Past):
    def __init__(self, folder):
        listed = read_list(folder)
        Rig.__init__(
            self, folder / "site", city=Contents(listed.city, calibrations=listed.calibrations), timing=TIMING
        )
        self.site = configure(self.site, url=str(folder / "store"), hot_days=0)
        self.windows = range(DAY // 60, (DAY + DAY_S) // 60 + 1)
        self.spans = range(self.windows[0] // SPAN, self.windows[-1] // SPAN + 1)

    def __enter__(self):
        self.start("n1")
        return self

    def history(self, name, step, more="&stat=avg&kind=pm25"):
        return self.rows(f"/v1/sensors/{name}/history?from={DAY}&to={DAY + DAY_S}&step={step}{more}")


@pytest.fixture
def stages(tmp_path):
    """The blocks that lack one hourly mean, and those that have it. Only some windows have any."""
    with pytest.MonkeyPatch.context() as patch:
        line = Pipeline(tmp_path, patch, TIMING)

        def values():
            return [
                Value(w, line.serials[w], b"", *each)
                for w, each in line.blocks.items()
                if w <= (DAY + DAY_S) // 60
            ]

        means = [("ref", "pm25", DAY + (hour + 1) * HOUR_S, value) for hour, value in enumerate(HOURLY)]
        late = means.pop(LATE)
        ours = [("ours", "pm25", at_s, 9) for at_s in (*range(late[2] - HOUR_S, late[2], 60), DAY + DAY_S)]
        noise = [
            ("meter", "noise", DAY + 900 * number, level) for number, level in enumerate((50, 50, 60, 60))
        ]
        paired = [
            ("pa", kind, DAY + 600 * number, 40) for number in range(12) for kind in ("pm25", "humidity")
        ]
        assert line.give(*means, *ours, *noise, *paired[:-1]) == []
        first = values()
        assert line.give(late, *means) == []
        return first, [each for each in values() if each not in first]


def test_a_late_mean_makes_its_hour_and_day_exact_and_the_archive_keeps_them(tmp_path, stages):
    with Station(tmp_path) as past:
        past.run(past.commit(past.cell, stages[0], past.names))
        hours, [day] = past.history("ref", "hour"), past.history("ref", "day")
        assert [each["status"] for each in hours] == ["exact"] * LATE + ["partial"] + ["exact"] * (23 - LATE)
        assert (day["status"], day["observed"]) == ("partial", pytest.approx(23 / 24))
        assert day["lo"] < HOURLY.mean() < day["hi"] - 300 / 24 < HOURLY.mean() + 3  # A fire in that hour.

        past.run(past.commit(past.cell, stages[1], past.names))
        later, [whole] = past.history("ref", "hour"), past.history("ref", "day")
        assert [(each["status"], each["mean"]) for each in later] == [
            ("exact", pytest.approx(v)) for v in HOURLY
        ]
        assert later[LATE]["version"] > hours[LATE]["version"] and later[:LATE] == hours[:LATE]
        assert (whole["status"], whole["mean"]) == ("exact", pytest.approx(HOURLY.mean()))
        assert whole["version"] > day["version"]
        assert past.history("ref", "hour", "&stat=sum")[0]["lo"] == pytest.approx(HOURLY[0] * 360)
        assert past.history("meter", "hour", "&stat=leq")[0]["mean"] == pytest.approx(57.4036, abs=1e-4)
        corrected, lacking = past.history("pa", "hour")[:2]
        assert (corrected["status"], corrected["mean"]) == ("exact", pytest.approx(epa(40, 40)))
        assert lacking["status"] == "partial" and lacking["lo"] < epa(40, 50) < epa(40, 34) < lacking["hi"]

        def answers():
            others = "", "&tz=Asia/Kolkata", "&view=first", "&view=screened"
            return [past.history(name, "hour", more) for more in others for name in ("ref", "meter", "pa")]

        before = answers()
        assert not any(each["observed"] for each in before[3]), "an hour in Kolkata cuts through hourly means"
        assert {each["observed"] for each in past.history("ref", "window")} == {0}
        for expired in (False, True):
            past.evict(expired=expired)
            past.forget()
            assert answers() == before and past.history("ref", "day") == [whole]
        rows = sql(past.site, "SELECT mean FROM hours WHERE id = 'ref' AND stat = 'avg' AND status = 'exact'")
        assert sorted(float(each["mean"]) for each in rows) == pytest.approx(HOURLY)
        roles = sql(past.site, "SELECT role, reading_period_s FROM sensors WHERE id = 'ref'")
        assert roles == [{"role": "evidence", "reading_period_s": "3600"}]


@pytest.mark.parametrize("together", [False, True])
def test_a_period_across_a_change_from_samples_to_means_has_both(together):
    terms, extremes = np.zeros((2, rollup.TALLY_TERMS)), Tally.empty(2).extremes
    terms[0, [rollup.WINDOWS, rollup.SENSORS, rollup.KNOWN_WINDOWS, rollup.KNOWN, rollup.EXACT]] = 1140
    terms[0, [rollup.COUNT, rollup.TOTAL]] = 1140 * TIMING.readings, 1140 * 10
    terms[1, [rollup.WINDOWS, rollup.SENSORS, COVERED, TOTAL]] = 300, 300, 300, 300 * 600
    extremes[:, rollup.GAP_ROOM] = 300
    key, parts = np.zeros(2, int), Tally(limbs_of(terms, np.zeros((2, 1), bool)), extremes)
    if together:
        key, parts = merged_alike(parts, key)
    _, day = of_periods(parts, key, np.tile([0, 1440], (len(key), 1)), np.zeros(len(key), bool), TIMING)
    assert day.limbs[:, 0, [rollup.EXACT, rollup.TOTAL]].sum(0).tolist() == [1440, 1140 * 10 + 300 * 600]


def test_an_export_has_past_roles_though_todays_list_states_none(tmp_path):
    city = small_city()
    evidence = np.full(len(city), Traits(role=SensorRole.EVIDENCE).packed(), np.uint32) * (
        np.arange(len(city)) == 0
    )
    rig = Rig(tmp_path / "site", city=replace(city, traits=evidence))
    decide(rig.site, W + 1, city)
    with rig:
        rig.publish([W, W + 1])
        choice = Choice(("sensor",), Selection(), traits=True)
        tables = Export(rig.client(), 10 * W, 10 * W + 10, choice).tables()
        assert {role for table in tables for role in table["role"].to_pylist()} == {"evidence", "member"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a district's hour is made of its windows")
def test_a_district_whose_members_all_give_hourly_means_has_their_hours(tmp_path):
    text = "sensor_id,gateway_id,district_id,kind,lat,lon,reading_period_s,reading_type\n"
    text += "".join(f"{name},g,d,pm25,50.00{at},4,3600,mean_end\n" for at, name in enumerate("ab"))
    with pytest.MonkeyPatch.context() as patch:
        line = Pipeline(tmp_path, patch, TIMING, text)
        line.give(("a", "pm25", DAY + HOUR_S, 10), ("b", "pm25", DAY + HOUR_S, 20))
    with Rig(tmp_path / "site", city=read_list(tmp_path, text).city, timing=TIMING) as rig:
        values = [Value(w, 1, b"", *each) for w, each in line.blocks.items() if w < (DAY + DAY_S) // 60]
        rig.run(rig.commit(rig.cell, values, rig.names))
        query = f"history?from={DAY}&to={DAY + HOUR_S}&step=hour&stat=avg"
        means = [rig.get(f"/v1/{who}/{query}")["results"][0]["mean"] for who in ("sensors/a", "districts/d")]
    assert means == [10, 15]
