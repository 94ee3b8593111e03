from xml.etree import ElementTree

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.receivers import parse
from tests.alerts.site import make_site
from tests.alerts.town import NORTH, UNKNOWN, WARY, Cell, open_alerts, town
from vicinal.alerts.notify import cap
from vicinal.alerts.notify.areas import outline, shapes_of
from vicinal.alerts.state import Level
from vicinal.alerts.views import Views
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import District
from vicinal.core.timing import Timing
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site


def test_an_alerts_messages_refer_to_those_before_and_end_in_an_all_clear(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    opened = parse(site, cap.link_of(open_alerts(cell.run(3, mean=36))["heat", "north"]))
    lost = parse(site, cap.link_of(open_alerts(cell.run(3, **UNKNOWN))["heat", "north"]))
    cleared = parse(site, cell.run(3).records[0])
    assert [
        (each["msgType"], each["responseType"], each["certainty"]) for each in (opened, lost, cleared)
    ] == [
        ("Alert", "Monitor", "Observed"),
        ("Update", "Monitor", "Unknown"),
        ("Update", "AllClear", "Unlikely"),
    ]
    assert "references" not in opened
    assert cleared["references"].split() == [
        "{sender},{identifier},{sent}".format(**m) for m in (opened, lost)
    ]
    corners = opened["polygon"].split()
    assert len(corners) >= 4
    assert corners[0] == corners[-1]
    assert corners[0].startswith("50.")


@pytest.mark.parametrize(("simulated", "status"), [(False, "Actual"), (True, "Exercise")])
def test_an_estimate_is_never_observed_and_a_simulation_never_actual(tmp_path, simulated, status):
    site, cells = make_site(tmp_path, simulated=simulated)
    [cell] = cells.values()
    [alert] = open_alerts(cell.run(3, mean=50, sd=0.1, observed=0.99)).values()
    message = parse(site, cap.link_of(alert))
    assert (message["status"], message["certainty"]) == (status, "Likely")


def test_notices_corrections_and_withdrawals_are_valid_whatever_the_districts_name(tmp_path):
    name = "<b>Nord & Süd</b>, 1"
    site, cells = make_site(tmp_path, (name,))
    [cell] = cells.values()
    cell.run(6, only=None, **UNKNOWN)
    cell.revise(cell.window - 1, mean=40, only=None)
    cell.run(6, mean=40, only=None)
    cell.run(3, mean=40, only=None)
    cell.evaluator = cell.replica(rules=[])
    cell.run(1)
    messages = [parse(site, link) for link in cell.records()]
    assert [message["msgType"] for message in messages] == ["Alert", "Update", "Cancel"]
    assert {message["areaDesc"] for message in messages} == {f"District {name}"}


def test_a_warning_is_possible_or_likely_and_the_all_clear_names_every_message(tmp_path):
    site, cells = make_site(tmp_path, rules=(edit(WARY, chance=0.4),))
    [cell], sent = cells.values(), {}
    for windows, values in [
        (1, {"mean": 34.9, "sd": 1, "observed": 0.5}),
        *[(7, {"mean": 36}), (3, UNKNOWN)] * 4,
    ]:
        for _ in range(windows):
            state = cell.run(1, **values)
            message = parse(
                site, cap.link_of((open_alerts(state) or open_alerts(state, Level.WARNING))[NORTH])
            )
            sent[message["identifier"]] = message
    first, second, *_ = sent.values()
    assert [(m["msgType"], m["certainty"]) for m in (first, second)] == [
        ("Alert", "Possible"),
        ("Update", "Observed"),
    ]
    cleared = parse(site, cell.run(6).records[0])
    assert len(sent) > 6 and [each.split(",")[1] for each in cleared["references"].split()] == list(sent)
    assert cleared["web"] == "http://map/#district=north&kind=temperature"


def test_fed_readings_are_an_exercise_on_a_real_site(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    [alert] = open_alerts(cell.run(3, mean=50, simulated=True)).values()
    assert parse(site, cap.link_of(alert))["status"] == "Exercise"


def corners(text):
    return np.array([corner.split(",") for corner in text.split()], float)


@pytest.mark.parametrize("lon", [179.999, -179.999, 0.0, -70.0])
@pytest.mark.parametrize("lat", [-16.8, 0.0, 78.2])
def test_an_outline_is_small_and_has_its_sensors_wherever_it_is(lat, lon):
    north, east = np.random.default_rng(0).uniform(-0.01, 0.01, (2, 50))
    rings = [corners(text) for _, text in outline(lat + north, (lon + east + 180) % 360 - 180)]
    assert len(rings) == 1 + (abs(lon) > 179)
    for ring in rings:
        assert (
            (ring[0] == ring[-1]).all()
            and np.ptp(ring, axis=0).max() <= 0.02
            and abs(ring[:, 1]).max() <= 180
        )
    area = sum(
        abs(r[:-1, 0] @ r[1:, 1] - r[1:, 0] @ r[:-1, 1]) / 2 for r in (ring - ring[0] for ring in rings)
    )
    assert 0.7 < area / 0.02**2 < 1


def test_sensors_in_a_row_or_around_a_pole_get_a_circle():
    assert outline(np.zeros(2), np.array([179.99, -179.99])) == [("circle", "0.00000,180.00000 1.21")]
    [(tag, text)] = outline(np.full(3, -89.99), np.array([0.0, 120, -120]))
    assert (tag, text[:9], text[-5:]) == ("circle", "-90.00000", " 1.21")


def test_a_districts_own_boundary_is_used_without_its_holes():
    square, hole = [(4, 50), (5, 50), (5, 51), (4, 50)], [(4.6, 50.1), (4.8, 50.1), (4.8, 50.2), (4.6, 50.1)]
    configuration = type(
        "Configuration", (), {"districts": {"north": District("Nord", [[square, hole], [hole]])}}
    )()
    first, _ = (corners(text) for _, text in shapes_of(configuration, "north"))
    assert first.tolist() == [[50, 4], [50, 5], [51, 5], [50, 4]]


@pytest.mark.parametrize(("window_s", "span"), [(10, "10 s"), (300, "5 min"), (3600, "1 h")])
def test_a_message_gives_the_districts_name_and_the_span_that_was_averaged(
    tmp_path, monkeypatch, window_s, span
):
    site, cells = make_site(tmp_path, rules=(WARY,), timing=Timing(window_s, 1))
    monkeypatch.setattr(type(site.newest), "districts", {"north": District("Ballymun")})
    alert = open_alerts(next(iter(cells.values())).run(3, mean=36))[NORTH]
    text = Views(site.settings.timing, "http://map", site).alert(alert).summary
    assert text == f"Air temperature in district Ballymun is over 35 °C ({span} average)."
    assert parse(site, cap.link_of(alert))["headline"] == "High air temperature in district Ballymun"


def test_a_places_alert_has_that_place_as_its_area_and_valid_references_under_each_sender(tmp_path):
    places = Places(("St Anne, <A&B>",), (50.02,), (4.0,), (0,), ("north",))
    site, cell = create_site(tmp_path / "site", Contents(town().city, places=places)), Cell()
    cell.run(3, mean=36)
    cell.run(4)
    [link], name = cell.records(), "heat@St Anne, <A&B>"
    alert = edit(link.record, id=f"{name}-1", rule=name, terms=edit(link.record.terms, name=name))
    opening = parse(site, cap.link_of(edit(alert, steps=alert.steps[:1])))
    assert not set(opening["identifier"] + opening["incidents"]) & set(" ,<&")
    assert opening["circle"] == "50.02000,4.00000 0.10" and "polygon" not in opening
    writer = cap.Writer(
        site, "new", Views(site.timing, ""), {"old": site.timing.close_s(link.window), "older": 1}
    )
    references = ElementTree.fromstring(writer.message(cap.link_of(alert))).findtext("{*}references")
    assert references.split() == [
        f"{each},{opening['identifier']},{opening['sent']}" for each in ("old", "new")
    ]
