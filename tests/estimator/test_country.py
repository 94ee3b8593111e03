"""A national network: uneven, and with slow sensors beside some that were never heard."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy import uplands
from tests.estimator.countries import country
from tests.estimator.towns import judge, seen, taught, town
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator.kriging import sensors
from vicinal.estimator.model import KindModel


@pytest.mark.parametrize("confidence", [0.5, 0.95])
def test_sensors_that_were_never_heard_have_room_for_their_offsets_among_slow_ones(confidence):
    layout, values, silent, never = country(1000, never_heard=0.08, offset_c=1.0)
    estimates = taught(layout, values[:-1], silent, learn_every=2).estimate(19, seen(values[-1], silent[-1]))
    verdict, warm = judge(layout, estimates, values[-1], confidence), layout.city.kind == Kind.TEMPERATURE
    strangers, slow = ((warm & each)[estimates.rows] for each in (never, ~silent[-6:].all(axis=0)))
    assert not estimates.reason.any()
    assert verdict.held[strangers].mean() >= confidence
    assert verdict.held[slow].mean() >= confidence
    assert np.median(verdict.width[slow]) < np.median(verdict.width[strangers]) / 4


@pytest.mark.parametrize("heard_share", [1, 0.1])
def test_the_room_for_heavy_tailed_offsets_holds_by_itself_in_nearly_every_draw(heard_share):
    layout, held = town(10, 6), []
    for random in map(np.random.default_rng, range(40)):
        model, values = KindModel(layout, layout.kinds[Kind.TEMPERATURE]), random.standard_t(1.5, 600)
        never = random.permutation(600) < 173
        model.observe(0, seen(values, never))
        read = np.where(never | (random.random(600) > heard_share), np.nan, values)
        given = np.flatnonzero(never), np.ones(173, bool), read, read
        down, up = model.lasting._like_the_heard(1, *given)[0, :, CONFIDENCES.index(0.95)]
        held.append(np.mean((-down <= values[never]) & (values[never] <= up)))
    assert np.count_nonzero(np.array(held) < 0.93) <= 1


@pytest.mark.parametrize("seed", [7770022, 7770094])
def test_a_run_holds_though_a_dale_at_a_height_of_its_own_was_never_heard(seed):
    assert uplands.run_holds(seed)


def test_sensors_that_were_never_heard_are_unknown_in_an_area_of_their_own_but_not_among_the_others():
    layout, values, silent, never = country(1000, 6, 300, never_heard=0.1)
    area = np.hypot(*(layout.city.xy_m - layout.city.xy_m[0]).T).argsort(kind="stable").argsort() < 200
    estimates = taught(layout, values[:-1], silent | area).estimate(5, seen(values[-1], silent[-1] | area))
    unknown = estimates.reason == Reason.NEVER_SEEN
    assert unknown[area[estimates.rows]].mean() > 0.9
    assert unknown[(never & ~area)[estimates.rows]].mean() < 0.05


def test_the_covariance_among_clusters_of_very_unequal_width_is_a_valid_one(monkeypatch):
    layout, values, silent, _ = country(8000, 4, 300, seed=1, rural=0.05)
    estimator, least, condition = taught(layout, values[:-1], silent), [], sensors._condition

    def checked(joint, inputs):
        # What a cluster's mean leaves of the others has no large common term to drown a negative variance.
        rest = joint[:, 1:, 1:] - joint[:, 1:, :1] * joint[:, :1, 1:] / joint[:, :1, :1]
        least.append((np.linalg.eigvalsh(rest)[:, 0] / inputs.power[:, 0]).min())
        return condition(joint, inputs)

    monkeypatch.setattr(sensors, "_condition", checked)
    estimator.estimate(3, seen(values[-1], silent[-1]))
    assert min(least) > 0


def test_sensors_that_take_turns_leave_the_inland_no_room_for_a_front():
    layout, values, silent, _ = country(1000, 40, 10, rural=0.8)
    estimates = taught(layout, values[:-1], silent).estimate(39, seen(values[-1], silent[-1]))
    verdict, warm = (
        judge(layout, estimates, values[-1]),
        layout.row_channel[estimates.rows] == Kind.TEMPERATURE,
    )
    assert verdict.held[warm].mean() > 0.95
    assert np.median(verdict.width[warm]) < 5


def test_a_few_live_sensors_that_agree_by_chance_make_no_estimate_useless():
    layout, values, silent, _ = country(300, 40, 10)
    estimator, truth = taught(layout, values[:-1], silent), values[-1]
    dust = layout.city.kind == Kind.PM25
    unusual = dust & (np.abs(truth - np.median(truth[dust])) > 2.5)
    estimates = estimator.estimate(39, seen(truth, silent[-1] | unusual))
    assert 5 <= (dust & ~unusual & ~silent[-1]).sum() < 20
    assert (estimates.reason > 0).mean() < 0.02


def test_sensors_that_were_never_heard_have_room_for_the_offsets_of_suspects():
    layout, values, silent, never = country(1500, 8, 300, never_heard=0.2, offline=0)
    chilled = (layout.city.kind == Kind.TEMPERATURE) & (np.arange(len(never)) % 8 == 0)
    values -= 20 * chilled
    apart, estimator = np.flatnonzero(chilled & ~never), taught(layout, values[:-1], silent | chilled)
    heard = replace(seen(values[-1], never | chilled), suspect=chilled & ~never)
    estimates = estimator.estimate(7, replace(heard, apart=(apart, values[-1, apart], 0 * apart)))
    strangers = (never & (layout.city.kind == Kind.TEMPERATURE))[estimates.rows]
    assert judge(layout, estimates, values[-1]).held[strangers].mean() > 0.93
