import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from tests.native import needs_extension
from vicinal import native
from vicinal.core.geometry.nearest import nearest_chosen
from vicinal.estimator.kriging.neighbourhoods import nearest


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


@pytest.mark.parametrize("compiled", [pytest.param(True, marks=needs_extension), False])
@given(st.integers(1, 700), st.integers(1, 60), st.sampled_from([0, 1, 12]), st.floats(0, 1), st.booleans())
def test_the_nearest_chosen_are_those_of_a_search_of_all(compiled, points, count, digits, share, balanced):
    random = np.random.default_rng(points)
    xy, places = (random.standard_cauchy((each, 2)).round(digits) for each in (points, points % 20))
    chosen = np.flatnonzero(random.random(points) < share)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(native, "compiled", native.compiled if compiled else None)
        distance, index = nearest(KDTree(xy, balanced_tree=balanced), chosen, places, count)
    np.testing.assert_allclose(distance, np.sort(cdist(places, xy[chosen]))[:, :count])
    np.testing.assert_allclose(distance, np.take_along_axis(cdist(places, xy), index, 1))
    assert np.isin(index, chosen).all() and np.diff(np.sort(index)).all()


def test_a_place_that_is_not_finite_is_refused():
    with pytest.raises(ValueError, match="finite"):
        nearest(KDTree(np.eye(2)), np.arange(2), np.array([[np.nan, 0]]), 1)
