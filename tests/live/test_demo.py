"""The demo's story, replayed on a virtual clock."""

import tomllib

import pytest

from vicinal.alerts.state import decode
from vicinal.core.settings.rules import Rule
from vicinal.live import demo
from vicinal.live.scenario import Scene
from vicinal.replay.run import Replay
from vicinal.synth import make_city


@pytest.mark.parametrize(("gateways", "window_s"), [(40, 3), (200, 10)])
def test_the_shown_district_gets_its_alert_while_much_of_it_is_dark(tmp_path, gateways, window_s):
    story, city = (
        demo.stage(tmp_path, gateways, 0, 0, 0, window_s).starting(1_780_272_000),
        make_city(gateways, 0),
    )
    scene = Scene(story, city, story.at_s(-story.history - story.lead_in), story.at_s(story.dark_span[1] - 1))
    rules = [Rule(**each) for each in tomllib.loads(demo.RULE.format(2 * window_s))["rules"]]
    *_, last = (each for each in Replay(scene, story.timing, rules=rules) if each.frame)
    state, district = decode(last.block.summary.alerts), demo.shown_district(city, story)
    assert {track.key: track.level for track in state.tracks}["smoke", district] == "alert"
    assert (
        state.judged["observed"][[name for _, name in state.index.keys(state.rules)].index(district)] < 0.75
    )
