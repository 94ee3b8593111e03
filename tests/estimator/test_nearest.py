import numpy as np
import pytest
from scipy.spatial import KDTree

from vicinal.core.nearest import nearest_chosen


@pytest.mark.parametrize("count", [1, 13])
@pytest.mark.parametrize("hole, digits, answered", [(0.01, 12, True), (0.3, 12, False), (0.01, 1, False)])
def test_the_standing_tree_answers_as_a_tree_of_the_chosen_or_not_at_all(count, hole, digits, answered):
    random = np.random.default_rng(count)
    xy, places = random.random((5000, 2)).round(digits), np.array([[0.5, 0.5], [0.1, 0.9], [0.0, 0.0]])
    chosen = np.flatnonzero((np.hypot(*(xy - 0.5).T) > hole) & (random.random(len(xy)) < 0.9))
    found = nearest_chosen(KDTree(xy), chosen, places, count)
    assert (found is not None) == answered
    if found:
        distance, index = KDTree(xy[chosen]).query(places, range(1, count + 1))
        assert (found[0].tolist(), found[1].tolist()) == (distance.tolist(), chosen[index].tolist())
