import numpy as np
import pytest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tests.screening.town import Town
from vicinal.screening.buddy import components


@pytest.mark.parametrize("seed", range(30))
def test_patches_are_numbered_as_scipy_numbers_connected_components(seed):
    random = np.random.default_rng(seed)
    size = int(random.integers(1, 400))
    chain = random.permutation(size)[: size // 2]
    edges = np.hstack([random.integers(size, size=(2, random.integers(size))), [chain[1:], chain[:-1]]])
    graph = coo_array((np.ones(edges.shape[1]), edges), (size, size))
    assert np.array_equal(components(size, *edges), connected_components(graph, directed=False)[1])


@pytest.mark.parametrize("wired", [False, True])
def test_a_loud_street_is_believed_unless_it_follows_the_gateways_wiring(wired):
    town = Town("noise", side=8, each=17)
    street = np.isin(range(len(town.x)), np.argsort(town.from_point(870, 870))[:14])
    loud = np.isin(town.gateway, (18, 19, 26)) if wired else street
    block = town.run(8, lambda: town.air(50) + 30 * loud)
    assert set(block.sensors.suspect[np.flatnonzero(loud)]) == {wired}


@pytest.mark.parametrize(
    ("microphones", "over_db", "suspect"), [(8, 30, False), (6, 30, True), (8, 60, True)]
)
def test_a_short_loud_street_is_believed_unless_it_is_grossly_odd(microphones, over_db, suspect):
    town = Town("noise", side=8, each=17)
    loud = np.isin(range(len(town.x)), np.argsort(town.from_point(870, 870))[:microphones])
    block = town.run(8, lambda: town.air(50) + over_db * loud)
    assert set(block.sensors.suspect[np.flatnonzero(loud)]) == {suspect}
