"""Rules that watch places."""

import numpy as np
import pytest

from tests.estimator.towns import METRES_PER_DEGREE, town
from tests.replay.recordings import TIMING, Memory
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.state import Event, Verdict, decode
from vicinal.alerts.views import Verdicts, Views
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.places import Places
from vicinal.core.settings.rules import Rule, check_places, for_each_place
from vicinal.replay.run import Replay
from vicinal.results import codec
from vicinal.results.table import place_values
from vicinal.site.places import located

TOWN = town(6, 12, kind=Kind.PM25)
DEGREES = 400 / METRES_PER_DEGREE, 1400 / METRES_PER_DEGREE, 1.0
PLACES = located(Places(("school:1", "park", "far"), DEGREES, DEGREES, (0, 0, 0)), TOWN.city)
QUICK = {"average_s": 30, "duration_s": 20, "clear_s": 30}
RULES = Rule("smoke", "pm25", 55.5, **QUICK), Rule("air", "pm25", 55.5, places=PLACES.ids, **QUICK)


def replayed(layout, width_m=250, offsets=0, peak=70):
    """Smoke that comes and goes around the school, and leaves its district's average under."""
    away_m = np.hypot(layout.city.lat - DEGREES[0], layout.city.lon - DEGREES[0]) * METRES_PER_DEGREE
    course = np.interp(np.arange(500), [60, 160, 260, 360], [0, 1, 1, 0])
    air = 10 + peak * np.outer(np.exp(-0.5 * (away_m / width_m) ** 2), course)
    air += np.random.default_rng(0).normal(size=air.shape) + np.reshape(offsets, (-1, 1))
    places = located(PLACES, layout.city)
    return Replay(Memory(layout.city, air.astype(np.float32), []), TIMING, rules=RULES, places=places)


def smoky(layout):
    return [codec.decode_summary(each.summary) for each in replayed(layout)]


@pytest.fixture(scope="module")
def summaries():
    return smoky(TOWN)


def test_a_places_alert_clears_in_a_network_too_small_to_rule_out_hot_spots():
    states = [decode(each.alerts) for each in smoky(town(6, 3, kind=Kind.PM25))]
    (alert,) = (link.record for state in states for link in state.records)
    assert [step.event for step in alert.steps[-2:]] == [Event.OPENED, Event.CLEARED]


def endings(published):
    """The last step of each alert at the school, and its last verdict."""
    states = [decode(codec.decode_summary(each.summary).alerts) for each in published]
    records = (link.record for state in states for link in state.records if link.record.terms.place)
    verdicts = Verdicts(states[-1], states[-1].index, None)
    [series] = (at for at, (terms, _) in enumerate(verdicts.keys) if terms.place == "school:1")
    ours = (each for each in records if each.opening and each.terms.place == "school:1")
    return [each.steps[-1].event for each in ours], verdicts.verdict(series)


@pytest.mark.parametrize(
    ("side", "too_high", "ending"),
    [
        (6, 0, Event.WITHDRAWN),
        (7, 55, Event.WITHDRAWN),
        (11, 80, Event.WITHDRAWN),
        (11, 0, Event.CLEARED),
        (15, 55, Event.CLEARED),
    ],
)
def test_a_far_sensor_that_reads_high_keeps_no_alert_open_and_only_many_sensors_clear_it(
    side, too_high, ending
):
    layout = town(side, 1, kind=Kind.PM25, block_m=900 // side)
    offsets = too_high * (np.arange(layout.owned) == (layout.city.lat - layout.city.lon).argmax())
    # Where the place gets no all-clear, its own bound reaches over the threshold.
    verdict = Verdict.UNDER if ending == Event.CLEARED else Verdict.UNDECIDED
    assert endings(replayed(layout, 500, offsets)) == ([ending], verdict)


@pytest.mark.parametrize(
    ("side", "block_m", "shown"), [(7, 400, 16), (7, 400, 20), (11, 200, 20), (15, 150, 20)]
)
def test_an_alert_stays_open_while_smoke_lingers_at_the_place_and_its_nearest_sensor_shows_a_part(
    side, block_m, shown
):
    layout, time_s = town(side, 1, kind=Kind.PM25, block_m=block_m), np.arange(600)
    away_m = np.hypot(layout.city.lat - DEGREES[0], layout.city.lon - DEGREES[0]) * METRES_PER_DEGREE
    lingering = 60 * (shown / 60) ** (away_m / away_m.min()) ** 2
    air = 10 + np.outer(lingering, time_s >= 40) + 60 * ((time_s >= 60) & (time_s < 200))
    air += np.random.default_rng(0).normal(size=air.shape)
    source, places = Memory(layout.city, air.astype(np.float32), []), located(PLACES, layout.city)
    assert endings(Replay(source, TIMING, rules=RULES, places=places)) == ([], Verdict.UNDECIDED)


@pytest.mark.parametrize("too_high", [55, 80])
def test_a_place_gets_no_all_clear_while_its_nearest_sensor_reads_high(too_high):
    layout = town(7, 1, kind=Kind.PM25, block_m=900 // 7)
    nearest = np.hypot(layout.city.lat - DEGREES[0], layout.city.lon - DEGREES[0]).argmin()
    ended, verdict = endings(replayed(layout, 500, too_high * (np.arange(layout.owned) == nearest)))
    assert Event.CLEARED not in ended and verdict != Verdict.UNDER


def test_among_too_few_sensors_a_places_verdict_is_undecided_and_its_alert_ends_with_no_all_clear():
    layout = town(4, 1, kind=Kind.PM25, block_m=225)
    blocks = [each.block for each in replayed(layout, width_m=2000, peak=100)]
    states = [decode(codec.decode_summary(codec.encode_summary(each.summary)).alerts) for each in blocks]
    assert all(place_values(layout, each.places, 0.95).hi[0] > 55.5 for each in blocks[:6] + blocks[-6:])
    for verdicts in (Verdicts(state, state.index, None) for state in (states[5], states[-1])):
        [series] = (at for at, (terms, _) in enumerate(verdicts.keys) if terms.place == "school:1")
        assert verdicts.verdict(series) == Verdict.UNDECIDED and not verdicts.is_clear(series, trial=False)
    [alert] = (link.record for state in states for link in state.records if link.record.terms.place)
    assert [step.event for step in alert.steps[-2:]] == [Event.OPENED, Event.WITHDRAWN]
    assert (
        "too few to vouch for that spot. This is not an all-clear" in Views(TIMING, "").alert(alert).summary
    )


def test_smoke_at_one_place_opens_and_clears_its_alert_alone(summaries):
    states = [decode(each.alerts) for each in summaries]
    assert {track.key for state in states for track in state.tracks} == {("air@school:1", "d0")}
    (alert,) = (link.record for state in states for link in state.records)
    assert [step.event for step in alert.steps] == [Event.WARNED, Event.OPENED, Event.CLEARED]
    view = Views(TIMING, "").alert(alert)
    assert view.rule == "air@school:1"
    assert "in district d0 at school:1 is back under" in view.summary


def test_another_replica_decides_the_same_from_the_summaries_alone(summaries):
    evaluator = Evaluator(TOWN, list(for_each_place(RULES, PLACES)))
    for summary in summaries[:25]:
        evaluator.note(summary)
    assert evaluator.decide(summaries[25]) == summaries[25].alerts


def test_a_rule_must_name_listed_places():
    with pytest.raises(InputError, match="no place 'park' is listed"):
        check_places(RULES, PLACES.within(["d0"]))
