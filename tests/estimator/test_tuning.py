"""The fit of the widths."""

import numpy as np
import pytest

from benchmarks.estimator.tuning import fit
from benchmarks.estimator.tuning.sample import BURNING_SHARE, Sample, weights
from tests.estimator.test_widths import drawn


@pytest.mark.parametrize("seed", range(3))
def test_the_gradient_of_the_score_agrees_with_differences(seed):
    random, doubt = np.random.default_rng(seed), drawn(seed, rows=2000)
    sample = Sample(["run"] * 5, doubt, (3 * doubt.sd * random.standard_normal(2000)).reshape(5, -1))
    numbers, score_alone = random.uniform(0.05, 0.2, len(fit.limits(True))), np.tile([1.0, 0.0], (5, 1))
    here, *gradient = fit.loss(fit.unpacked(numbers), sample, score_alone, 0.1)
    for part in np.split(np.arange(len(numbers)), np.cumsum([np.prod(x) for x in fit.SHAPES])[:-1]):
        step = np.zeros(len(numbers))
        step[part] = 1e-4 * np.sign(gradient)[part]
        there = fit.loss(fit.unpacked(numbers + step), sample, score_alone, 0.1)[0]
        assert there - here == pytest.approx(step @ gradient, rel=0.05)


def test_added_fires_share_the_price_of_a_miss_and_leave_the_score_alone():
    found = weights(["substation:1", "inside:2", "varied-cold:3", "fire-substation:1:0", "fire-long:4:0"])
    assert found.sum(axis=0) == pytest.approx([1, 1])
    assert not found[3:, 0].any()
    assert found[[1, 3, 4], 1] == pytest.approx([BURNING_SHARE / 3] * 3)
