import numpy as np
import pytest
from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.live.scenario import Scene, substation
from vicinal.synth import make_city
from vicinal.testing.bench.run import share_cores


def test_harbourview_loses_sixty_gateways_and_others_deliver_late():
    story = substation(make_city(800, 1), 1, Timing(), 60, 0, 2)
    assert (len(story.dark), len(story.late)) == (60, 20)
    assert not set(story.dark) & set(story.late)


def test_flapping_gateways_are_drawn_anew_and_alike_in_any_process():
    names = make_city(800, 1).gateway_ids
    story = replace(substation(make_city(800, 1), 1, Timing(), 60, 0, 2), flap=0.025)
    drawn, some = story.flapping(names), set(names[100:300])
    flapped = [name for each in drawn.values() for name in each]
    assert len(flapped) == pytest.approx(0.025 * 720 * 61, rel=0.1) and len(set(flapped)) > 500
    assert set(flapped).isdisjoint([*story.dark, *story.late])
    assert story.flapping(names[100:300]) == {
        at: [n for n in each if n in some] for at, each in drawn.items()
    }


def test_a_larger_outage_grows_around_the_usual_one():
    city = make_city(80, 1)
    usual, half = substation(city, 1, Timing(), 60, 0, 2), substation(city, 1, Timing(), 60, 0, 2, 0.5)
    assert (len(half.dark), len(half.late)) == (40, 2)
    assert set(usual.dark) < set(half.dark)
    assert not set(half.dark) & set(half.late)


@pytest.mark.parametrize("share", [0, -0.5, 1, 50, float("nan")])
def test_a_share_that_kills_none_or_all_is_refused(share):
    with pytest.raises(InputError, match="share of gateways"):
        substation(make_city(8, 0), 0, Timing(), 6, 0, 2, share)


@pytest.mark.parametrize("windows", range(4, 20))
def test_every_outage_ends_within_the_run(windows):
    story = substation(make_city(8, 0), 0, Timing(), windows, 0, 2)
    for first, end in (story.dark_span, story.late_span):
        assert 0 <= first < end - 1 < windows


def test_any_machine_works_out_the_same_readings_whenever_it_runs():
    city = make_city(8, 3)
    story, some = substation(city, 3, Timing(), 6, 0, 2), np.arange(17, 300, 7)
    today, tomorrow = story.starting(1_800_000_001), story.starting(1_800_090_000)
    assert (today.start_s, tomorrow.start_s) == (1_800_000_010, 1_800_090_000)
    whole = Scene(today, city, 0, 0).truth(today.measured[2])
    part = Scene(tomorrow, city.take(some), 0, 0).truth(tomorrow.measured[2])
    assert np.array_equal(whole[some], part)


def test_nodes_get_cores_of_their_own_when_there_are_enough():
    assert share_cores("abc", 2, range(8)) == ({"a": [6, 7], "b": [4, 5], "c": [2, 3]}, [0, 1])
    assert share_cores("abc", 2, range(2)) == ({"a": [0, 1], "b": [0, 1], "c": [0, 1]}, [])
