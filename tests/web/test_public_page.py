"""The open data's page, in a real browser: its words, another origin's frame, and a phone."""

import re
import threading
import time
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from playwright.sync_api import expect

from tests.api.rig import small_city
from tests.opendata.made_up import publish, row
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.opendata import bands
from vicinal.site.provisioning.create import create_site
from vicinal.web.categories import bands_of

MARKUP = "<img src=x onerror=alert(1)>"


@contextmanager
def served(folder):
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=folder)) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


@pytest.fixture
def folder(tmp_path):
    return create_site(tmp_path / "site", small_city(), listening=False).path


def hour(ago_s=0):
    """Each sensor is alone in a district of its name, so that the page can be sent to it."""
    start_s = (time.time() - ago_s) // 3600 * 3600 - 3600
    values = {
        "clean": (4.0, None, {}),
        "wide": (8.0, (3.0, 35.46), {}),
        "read high": (60.0, None, {"air_mean": 20.0, "air_lo": 16.0, "air_hi": 30.0}),
        "broken": (900.0, None, {"suspect": True}),
        MARKUP: (None, None, {}),
    }
    return [row(start_s, "t", 31.0, kind="temperature", unit="°C")] + [
        row(start_s, name, mean, bound, scope=scope, district_id=name, lat=50 + at / 10, **others)
        for at, (name, (mean, bound, others)) in enumerate(values.items())
        for scope in ("district", "sensor")
    ]


def says(page, district, *texts):
    page.locator("#district").select_option(district)
    page.locator("#map").click()
    for text in f"Sensor {district}: {texts[0]}", *texts[1:]:
        expect(page.locator("#answer")).to_contain_text(text)


@pytest.mark.parametrize("sandbox", ["", 'sandbox="allow-scripts"'])
def test_in_another_origins_frame_on_a_phone_the_words_follow_the_whole_bound(
    page, folder, tmp_path, sandbox
):
    publish(folder, hour(), tmp_path / "open")
    page.set_viewport_size({"width": 360, "height": 640})
    (host := tmp_path / "host").mkdir()
    with served(tmp_path / "open") as url, served(host) as other:
        (host / "index.html").write_text(
            f'<body style="margin:0"><iframe {sandbox} src="{url}" width=356 height=600>'
        )
        page.goto(other)
        frame = page.frame_locator("iframe")
        expect(frame.locator("#answer")).to_contain_text("2 of 5 sensors measured")
        says(frame, "clean", "Good4 µg/m³.")
        says(frame, "wide", "Good to Unhealthy for sensitive groups", "from 3 to 35.5", "Estimated")
        says(frame, "read high", "Moderate20 µg/m³", "Corrected")
        says(frame, "broken", "In doubt")
        says(frame, MARKUP, "No value")
        frame.locator("#index").select_option("european")
        says(frame, "wide", "Good to Moderate")
        assert page.frames[1].evaluate("document.documentElement.scrollWidth <= innerWidth")
        assert frame.locator("#map").bounding_box()["height"] > 250
        frame.locator("#kind").select_option("temperature")
        expect(frame.locator("#legend")).to_contain_text("Hot, from 30")
        expect(frame.locator("#problem")).to_be_hidden()


def test_an_edited_table_gives_the_words_and_an_old_hour_says_so(page, folder, tmp_path):
    table = "Index;Kind;Unit;From;Words;Colour\r\n"
    table += "ATMO;pm25;µg/m³;0;Bon;#50f0e6\r\nATMO;pm25;µg/m³;10,5;Dégradé;#f0e641\r\n"
    (folder / "bands.csv").write_text(table, encoding="utf-8-sig")
    publish(folder, hour(4 * 3600), tmp_path / "open", names={"wide": "Vieux port"})
    with served(tmp_path / "open") as url:
        page.goto(f"{url}?district=wide&kind=pm25")
        expect(page.locator("#answer")).to_contain_text("Vieux port: Bon to Dégradé")
        expect(page.locator("#problem")).to_contain_text("out of date")
    (folder / "bands.csv").write_text(table.replace("10,5", "0").replace("#50f0e6", "red"), encoding="utf-8")
    with pytest.raises(InputError, match="colour must be like"):
        publish(folder, hour(), tmp_path / "open")


def test_what_was_measured_is_shown_and_an_estimate_is_called_one(page, folder, tmp_path):
    start_s = time.time() // 3600 * 3600 - 3600
    rows = [*hour(), row(start_s, "smoky", None, scope="district", measured=152.89)]
    publish(folder, rows, tmp_path / "open", names={"smoky": "Old Town"})
    page.set_viewport_size({"width": 360, "height": 400})
    with served(tmp_path / "open") as url:
        page.goto(f"{url}?district=old town&kind=pm25")
        expect(page.locator("#answer")).to_contain_text("Old Town: Very unhealthy (where measured)152.9")
        expect(page.locator("#hour")).to_be_in_viewport(ratio=1)
        expect(page.locator("#district [value=wide]")).to_contain_text("(estimated)")
        page.get_by_label("District").select_option("wide")
        page.get_by_label("Sensor", exact=True).select_option("wide")
        expect(page.locator("#answer strong")).to_have_text(re.compile(r"Sensor wide: .*\(estimated\)"))
        expect(page.locator("#answer .dot.estimated")).to_be_visible()
        for name in "The day's", "Terms":
            assert (tmp_path / "open" / page.get_by_role("link", name=name).get_attribute("href")).is_file()
        page.goto(f"{url}?district=nowhere")
        expect(page.locator("#answer")).to_contain_text('There is no district "nowhere"')


def test_the_usual_bands_are_those_of_the_operators_map(tmp_path):
    for (kind, unit), indexes in bands.read(bands.file_of(tmp_path)).items():
        spec, ours = DEFAULT_KINDS.named(kind), next(iter(indexes.values()))
        assert unit == spec.unit and [each[:2] for each in ours] == [each[:2] for each in bands_of(spec, ())]
