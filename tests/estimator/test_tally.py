import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from tests.native import needs_extension
from vicinal.estimator.plume.tally import CompiledTally, Silent, Sources, Tally


@needs_extension
@given(st.integers(1, 400), st.integers(1, 300), st.sampled_from([1.0, 300, 3000]), st.booleans())
def test_the_compiled_tally_is_that_of_numpy(targets, tried, across_m, loud):
    random = np.random.default_rng([targets, tried])
    xy_m, ones = (random.normal(0, across_m, (targets, 2)) / 20).round() * 20, np.ones(targets)
    most = np.array([ones, random.random(targets) < 0.7]) * random.choice([5, 20], targets)
    energy = random.random(targets) / targets if loud else None
    silent = Silent(xy_m, ones, ones, most, random.integers(6, size=targets), energy, targets, ones)
    at_m, width_m = (
        random.choice(xy_m, tried) + random.normal(0, 50, (tried, 2)),
        random.uniform(10, 160, tried),
    )
    followed = random.choice([0, 1e-6, 0.2, 1], tried)
    sources = Sources(at_m, width_m, random.uniform(0, 20, tried), followed, np.arange(tried))
    plain, compiled, for_sensors = Tally(silent), CompiledTally(silent, 160), random.random(tried) < 0.8
    plain.allow_for(sources, for_sensors)
    worst = compiled.allow_for(sources, for_sensors)
    # NumPy also counts some targets that are beyond a source's reach.
    np.testing.assert_allclose(compiled.of_sensors, plain.of_sensors, atol=0.01)
    np.testing.assert_allclose(compiled.of_districts, plain.of_districts, rtol=0.01, atol=0.1)
    again = CompiledTally(silent, 160)
    again.allow_for(Sources(*(each[worst] for each in sources)), for_sensors[worst])
    np.testing.assert_array_equal(again.of_districts[0], compiled.of_districts[0])
