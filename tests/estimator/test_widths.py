"""The fitted rule that turns what is known of an error into its bounds."""

from dataclasses import replace

import numpy as np
import pytest

from vicinal.core.kinds import CHANNELS
from vicinal.core.spread import KNOT_Z, NORMAL_CURVE
from vicinal.estimator.calibration import DISTRICT, SENSOR
from vicinal.estimator.doubts import SIGNS, Doubt, Standing, doubt_of
from vicinal.estimator.unseen import TERMS
from vicinal.estimator.widths import SHAPE_STEPS, rule, tabled

RULES = pytest.mark.parametrize(
    "which", [(c, scope) for c in range(CHANNELS) for scope in (SENSOR, DISTRICT)]
)


def drawn(seed: int, misfit=1.0, rows=500) -> Doubt:
    random = np.random.default_rng(seed)
    sd, depth, age, samples, size, surprise = random.lognormal(0, 2, (6, rows))
    openness, shared = random.random((2, rows))
    quantiles = misfit * (sd * random.uniform(0.8, 1.25, (2, rows))).T[:, :, None] * KNOT_Z
    standing = Standing(depth, age, openness, samples, 5.0 * 3**seed, 1.0 + seed, size, shared, surprise)
    return doubt_of(
        sd, quantiles, standing, random.exponential(1, (rows, TERMS)) * (random.random((rows, 1)) < 0.5)
    )


@RULES
@pytest.mark.parametrize("seed", range(4))
def test_bounds_rise_with_confidence_and_are_never_inside_the_shadows(which, seed):
    doubt = drawn(seed)
    offsets = rule(*which).offsets(doubt)
    assert (np.diff(offsets, axis=2) > 0).all()
    assert (offsets >= doubt.quantiles).all()


@RULES
def test_a_sign_of_a_worse_run_never_narrows_a_bound(which):
    doubt = drawn(1)
    before = rule(*which).offsets(doubt)
    for step in np.diag(list(SIGNS.values())):
        assert (rule(*which).offsets(replace(doubt, signs=doubt.signs + step)) >= before).all()


@RULES
def test_shadows_that_belie_the_model_are_believed_with_the_slack_on_top(which):
    doubt = drawn(2, misfit=20)
    slack = rule(*which).offsets(doubt)[:, :, 3].sum(axis=1) / doubt.quantiles[:, :, 3].sum(axis=1)
    assert np.median(slack) > 1.1


@pytest.mark.parametrize("seed", range(4))
def test_shared_curves_are_few_and_keep_each_rows_95_percent_bound(seed):
    curves = NORMAL_CURVE * np.random.default_rng(seed).lognormal(0, 0.5, (5000, 2, 1))
    table, shape, factor = tabled(curves)
    assert len(table) < 60
    assert np.abs(np.log(factor[:, None, None] * table[shape] / curves)).max() < 0.6 * SHAPE_STEPS[0]
