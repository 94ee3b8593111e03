"""The light gateways' reports are a real gateway's, whether or not they were recorded."""

import msgspec
import numpy as np
import pytest

from vicinal.core.reports.report import decode_report
from vicinal.gateway.windowing.arrivals import WAIT_S_MAX
from vicinal.live.harness import prepare
from vicinal.live.scenario import Scene
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.testing.bench import tape


@pytest.fixture
def site(tmp_path):
    """Its folder, its story, its city, and its gateways' files."""
    story = prepare(tmp_path, 8, 2, loss=0.05).starting(1_800_000_000)
    city = Site.open(tmp_path).plans[0].city
    return tmp_path, story, city, [GatewayFile.load(tmp_path, name) for name in city.gateway_ids]


def undated(windows):
    return [
        [(*made[:2], msgspec.structs.replace(decode_report(made.report), window=0)) for made in each]
        for each in windows
    ]


def test_a_recording_plays_what_would_be_made_on_demand(site, monkeypatch):
    path, story, city, files = site
    on_demand = undated(tape.play(path, story, files))
    tape.record(path, city.gateway_ids, 1)
    monkeypatch.delattr(tape, "_make")
    assert undated(tape.play(path, story, files)) == on_demand


def test_a_recording_of_another_story_is_not_played(site):
    path, story, city, files = site
    tape.record(path, city.gateway_ids, 1)
    (first, *_), *_ = tape.play(path, msgspec.structs.replace(story, loss=0.0), files)
    assert decode_report(first.report).covariance == b""


def test_reports_count_what_the_radio_let_through_and_a_new_gateway_waits_for_the_rest(site):
    path, story, city, files = site
    scene, waited = Scene(story, city, story.live_s, story.end_s), set()
    for number, reports in zip(story.played, tape.play(path, story, files), strict=True):
        dark = story.dark if number in range(*story.dark_span) else ()
        assert {made.gateway for made in reports} == set(city.gateway_ids) - set(dark)
        heard = (~scene.dropped(story.measured.start + number)).sum(axis=1)
        for made in reports:
            counts = np.frombuffer(decode_report(made.report).counts, "<u2")
            assert counts.tolist() == heard[city.members[city.gateway_index[made.gateway]]].tolist()
            assert made.delay_s == 0 or made.delay_s == pytest.approx(WAIT_S_MAX, abs=1e-4)
            waited |= {number} if made.delay_s else set()
    assert waited == {-story.lead_in, 1 - story.lead_in, story.dark_span[1], story.dark_span[1] + 1}
