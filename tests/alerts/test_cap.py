import re
from xml.etree import ElementTree

import pytest

from tests.alerts.site import make_site
from tests.alerts.town import UNKNOWN, open_alerts
from vicinal.alerts.notify import cap

ALERT = """identifier sender sent status msgType source scope restriction addresses code note references
    incidents info"""
INFO = """language category event responseType urgency severity certainty audience eventCode effective onset
    expires senderName headline description instruction web contact parameter resource area"""
AREA = "areaDesc polygon circle geocode altitude ceiling"
REQUIRED = "identifier sender sent status msgType scope category event urgency severity certainty areaDesc"


def parse(site, link):
    """Checks the order of the schema's sequences, and returns each element's text."""
    root = ElementTree.fromstring(cap.Writer(site, "city@example.org").message(link))
    assert root.tag == f"{{{cap.CAP}}}alert"
    for parent, order in ((root, ALERT), (root.find("{*}info"), INFO), (root.find(".//{*}area"), AREA)):
        places = [order.split().index(child.tag.partition("}")[2]) for child in parent]
        assert places == sorted(places)
    texts = {element.tag.partition("}")[2]: element.text for element in root.iter()}
    assert all(texts[name] for name in REQUIRED.split())
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d-00:00", texts["sent"])
    assert not re.search(r"[ ,<&]", texts["identifier"] + texts["sender"])
    return texts


def test_an_alerts_messages_refer_to_those_before_and_end_in_an_all_clear(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    opened = parse(site, cap.link_of(open_alerts(cell.run(3, mean=36))["heat", "north"]))
    lost = parse(site, cap.link_of(open_alerts(cell.run(1, **UNKNOWN))["heat", "north"]))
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
    cell.watch = cell.replica(rules=[])
    cell.run(1)
    messages = [parse(site, link) for link in cell.records()]
    assert [message["msgType"] for message in messages] == ["Alert", "Update", "Cancel"]
    assert {message["areaDesc"] for message in messages} == {f"District {name}"}
