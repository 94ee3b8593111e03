import numpy as np
import pytest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from vicinal.screening.buddy import _components


@pytest.mark.parametrize("seed", range(30))
def test_patches_are_numbered_as_scipy_numbers_connected_components(seed):
    random = np.random.default_rng(seed)
    size = int(random.integers(1, 400))
    chain = random.permutation(size)[: size // 2]
    edges = np.hstack([random.integers(size, size=(2, random.integers(size))), [chain[1:], chain[:-1]]])
    graph = coo_array((np.ones(edges.shape[1]), edges), (size, size))
    assert np.array_equal(_components(size, *edges), connected_components(graph, directed=False)[1])
