"""The same readings give the same results as SenML, as mapped JSON, and by `import` and `load`."""

import json
import random
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from tests.gateway.payloads import NOW, Taker
from tests.gateway.street import make_file
from tests.recording.importing import run
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.report import decode_report, part_filled
from vicinal.core.timing import Timing
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool, read_spool
from vicinal.recording.folder import Recording
from vicinal.recording.sensors import read_sensors
from vicinal.replay.past import Past
from vicinal.results import codec
from vicinal.site.provisioning.create import create_site

TIMING, START, WINDOWS = Timing(12, 4), NOW - 3600, 6
UNITS = {
    "temperature": {"°C": (1, 0), "F": (1.8, 32), "K": (1, 273.15)},
    "pm25": {"µg/m³": (1, 0), "mg/m3": (1e-3, 0), "kg/m3": (1e-9, 0), "µg/L": (1e-3, 0)},
    "noise": {"dB(A)": (1, 0), "Bspl": (0.1, 0)},
    "no2": {"ug/m3": (1, 0), "ppb": (24.055 / 46.0055, 0), "PPM": (24.055e-3 / 46.0055, 0)},
}
"""What a value in the kind's own unit is multiplied by, and then gains."""
FOREIGN = {"temperature": "%RH", "pm25": "AQI", "noise": "dB(C)", "no2": "DU"}


class Row(NamedTuple):
    kind: str
    time_s: float
    value: float
    unit: str


def make_site(folder, traits=",,"):
    rows = "".join(f"box,g,d,{kind},50,4,{traits}\n" for kind in UNITS)
    (folder / "list.csv").write_text(
        f"sensor_id,gateway_id,district_id,kind,lat,lon,reading_period_s,reading_type,role\n{rows}"
    )
    return create_site(folder / "site", read_sensors(folder / "list.csv"), timing=TIMING)


def live(folder, site, format_, messages):
    roster, notices = site.newest.city.roster(0), Notices("g")
    core = GatewayCore(make_file(roster, TIMING), Spool(folder, notices), notices, NOW)
    core.spool.trust(core.clock.origin)
    taker = Taker(Intake(core, lambda: None), msgspec.convert({"format": format_}, PayloadSettings))
    for message in messages:
        if (parsed := taker.receive(Message(json.dumps(message).encode(), NOW))).problems:
            raise InputError(parsed.problems[0])
    core.filing.flush(NOW)
    results = {}
    for report in {entry.window: decode_report(entry.report) for entry in read_spool(folder)}.values():
        counts, means = np.frombuffer(report.counts, "<u2"), np.frombuffer(report.means, "<f4")
        inexact = part_filled([report], counts, TIMING.readings)
        results |= figures(report.window, roster.kinds, counts, means, inexact)
    return results


def loaded(folder, site, text, options):
    run(folder, {"in.csv": text}, f"--position 50,4 {options}")
    return past(site, Recording.open(folder / "out"))


def past(site, recording):
    results = {}
    for cell, value in Past(site, recording, Past.windows_of(site, recording)):
        rows = codec.decode(value.summary, value.detail).sensors
        kinds = site.of_cell(cell, site.newest.name).layout.city.kind
        results |= figures(value.window, kinds, rows.count, rows.mean, rows.sd > 0)
    return results


def figures(window, kinds, counts, means, inexact):
    """An estimate depends on the order in which windows close, so only its count is compared."""
    return {
        (DEFAULT_KINDS[code].name, window, int(count), bool(partial)): 0 if partial else float(mean)
        for code, count, mean, partial in zip(kinds, counts, means, inexact, strict=False)
        if count
    }


def senml(folder, site, rows):
    return live(
        folder,
        site,
        "senml",
        [[{"n": f"box/{r.kind}", "t": r.time_s, "v": r.value, "u": r.unit} for r in rows]],
    )


def flat_json(folder, site, rows):
    messages = [
        {"id": "box", "ts": 1000 * r.time_s, r.kind: r.value, f"{r.kind}_units": r.unit} for r in rows
    ]
    return live(folder, site, "json", messages)


def stored_json(folder, site, rows):
    history = [{"timestamp": r.time_s, r.kind: r.value} for r in rows]
    return live(
        folder, site, "json", [{"id": "box", "Units": {r.kind: r.unit for r in rows}, "history": history}]
    )


def long_file(folder, site, rows):
    text = "".join(f"box,{r.time_s},{r.kind},{r.value!r},{r.unit}\n" for r in rows)
    return loaded(
        folder,
        site,
        f"sensor_id,time,Parameter Name,value,unit\n{text}",
        " ".join(f"--{k} value" for k in UNITS),
    )


def wide_file(folder, site, rows):
    headings = {r.kind: f"{r.kind}_[{r.unit}]" for r in rows}
    text = "".join(
        f"box,{r.time_s}," + ",".join(repr(r.value) * (k == r.kind) for k in headings) + "\n" for r in rows
    )
    options = " ".join(f"--{kind} {name}" for kind, name in headings.items())
    return loaded(folder, site, f"sensor_id,time,{','.join(headings.values())}\n{text}", options)


WAYS = senml, flat_json, stored_json, long_file, wide_file


@pytest.mark.parametrize("seed", range(12))
def test_every_way_in_gives_the_same_results(tmp_path, seed):
    rng, site, rows, true = random.Random(seed), make_site(tmp_path), [], []
    for kind, units in UNITS.items():
        unit, (scale, offset) = rng.choice(list(units.items()))
        gap_s, phase_s, loss = rng.choice([1, 4, 4, 8]), rng.choice([0.5, 2.5, 3.75]), rng.choice([0, 0, 0.2])
        loss *= (
            gap_s >= TIMING.period_s
        )  # Whether a fast sensor's gaps are seen depends on when windows close.
        for tick in range(0, WINDOWS * TIMING.window_s - 4, gap_s):
            if rng.random() >= loss:
                time_s, value = START + tick + phase_s + rng.choice([-0.125, 0, 0.125]), rng.randrange(20, 60)
                rows.append(Row(kind, time_s, value * scale + offset, unit))
                true.append(Row(kind, time_s, value, DEFAULT_KINDS.named(kind).unit))
    expected = senml(tmp_path / "true", site, true)
    assert len(expected) > 2 * WINDOWS
    for way in WAYS:
        (folder := tmp_path / way.__name__).mkdir()
        assert way(folder, site, rows) == pytest.approx(expected, rel=1e-5), way.__name__


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("kind", FOREIGN)
def test_every_way_in_refuses_a_foreign_unit_by_name(tmp_path, way, kind):
    rows = [
        Row(each, START, 30.0, FOREIGN[each] if each == kind else next(iter(UNITS[each]))) for each in UNITS
    ]
    with pytest.raises(InputError) as refusal:
        way(tmp_path, make_site(tmp_path), rows)
    assert FOREIGN[kind].lower() in str(refusal.value).lower()


def test_two_loaded_values_with_one_stamp_are_not_exact(tmp_path):
    site = make_site(tmp_path)
    (tmp_path / "list.csv").rename(tmp_path / "sensors.csv")
    rows = "".join(f"{START + at},box,pm25,{value}\n" for at, value in [(1, 80), (1, 5), (5, 80), (9, 80)])
    (tmp_path / "readings.csv").write_text(f"time,sensor_id,kind,value\n{rows}")
    assert list(past(site, Recording.open(tmp_path))) == [("pm25", START // 12, 2, True)]


def test_means_that_were_shifted_to_their_other_end_are_not_shifted_again(tmp_path):
    site, text = make_site(tmp_path, "12,mean_end,"), f"sensor_id,time,no2\nbox,{START},30\n"
    with pytest.raises(InputError, match="--shift -12"):
        loaded(tmp_path, site, text, "--no2 no2 --shift -12")


def test_sensors_that_the_site_never_had_are_found_before_anything_is_loaded(tmp_path):
    site, text = make_site(tmp_path), f"sensor_id,time,no2,pm25\nbox,{START},30,4\nbxo,{START},30,\n"
    (tmp_path / "at.csv").write_text("sensor_id,lat,lon\nbox,50,4\nbxo,50,4\n")
    run(tmp_path, {"in.csv": text}, f"--no2 no2 --pm25 pm25 --positions {tmp_path}/at.csv")
    recording = Recording.open(tmp_path / "out")
    assert Past(site, recording, Past.windows_of(site, recording)).strangers() == ["bxo/no2"]
