"""`native/spots.c` and `native/trees.c` against their twins in NumPy and SciPy."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import METRES_PER_DEGREE, hole, town, weather
from tests.native import needs_extension
from tests.places.hearing import heard
from vicinal import native
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.places import geocentric_m
from vicinal.places.compiled_rows import CompiledField
from vicinal.places.interpolator import Interpolator, Purpose, rows_in
from vicinal.places.kriging import VARIOGRAMS, Neighbourhoods
from vicinal.places.tree import Tree

pytestmark = needs_extension


@pytest.mark.parametrize("size", [1, 2, 17, 33, 5000])
@pytest.mark.parametrize("shape", ["cloud", "towns", "twins", "line"])
def test_neighbours_are_those_of_scipy(monkeypatch, size, shape):
    random = np.random.default_rng(size)
    points = {
        "cloud": random.normal(size=(size, 3)),
        "towns": random.normal(size=(size, 3)) + 1000 * random.integers(2, size=(size, 3)),
        "twins": random.integers(3, size=(size, 3)).astype(float),
        "line": np.arange(size)[:, None] * np.ones(3),
    }[shape]
    spots = points[random.integers(size, size=200)] + random.normal(size=(200, 3)) * random.choice(
        [0, 1, 1e4], (200, 1)
    )
    away, near = Tree(points).nearest(spots, 25)
    assert np.allclose(away, np.linalg.norm(points[near] - spots[:, None], axis=2))
    assert np.diff(np.sort(near)).all()
    monkeypatch.setattr(native, "compiled", None)
    assert np.allclose(away, Tree(points).nearest(spots, 25)[0], rtol=1e-14, atol=0)


@pytest.mark.parametrize("sensors", [1, 2, 7, 300])
@pytest.mark.parametrize("hidden_within", [-1.0, 0.02])
def test_weights_are_those_of_numpy(monkeypatch, sensors, hidden_within):
    random = np.random.default_rng(sensors)
    poles = random.uniform(0, np.sqrt(sensors), (sensors, 3)) * (1, 1, 0.01) + 6e4
    tree = Tree(poles[random.integers(sensors, size=sensors)])
    spots, known = np.vstack([poles, poles + random.normal(0, 2, poles.shape)]), random.random(sensors) < 0.8

    def solved():
        around = Neighbourhoods(tree, spots, hidden_within)
        around.use(known)
        return np.array([around.solution(each) for each in range(len(VARIOGRAMS))])

    ours = solved()
    monkeypatch.setattr(native, "compiled", None)
    assert np.allclose(ours, solved(), rtol=1e-4, atol=1e-4)


def troubled(layout, random):
    """Rows with hot spots, estimates of several shapes, and unknown sensors."""
    values = (weather(layout, 1, int(random.integers(99)))[0] - 20) * random.choice([0, 1, 5, 5]) + 3
    rows = heard(values + 40 * (random.random(len(values)) < random.choice([0, 0.04])))
    dark = hole(layout, min(6, len(values) // 32), random.uniform(-700, 700, 2)) | (
        random.random(len(values)) < 0.03
    )
    rows.count[dark], rows.sd[dark] = 0, random.lognormal(0, 1, dark.sum())
    rows.shape[dark] = random.integers(3, size=dark.sum())
    lost = hole(layout, min(4, len(values) // 32), (-1500, -1500))
    rows.count[lost], rows.reason[lost] = 0, random.choice([Reason.LEARNING, Reason.NEVER_SEEN], lost.sum())
    likely = (NORMAL_CURVE * random.uniform(1, 2, (3, 2, 1))).astype(np.float32)
    return replace(rows, curves=likely * np.float32([[1], [7]]), likely_curves=likely)


@pytest.mark.parametrize("kind", [Kind.TEMPERATURE, Kind.PM25])
@pytest.mark.parametrize("side", [3, 4, 6, 7, 15])
def test_rows_are_those_of_numpy(kind, side):
    layout, random = town(side, kind=kind), np.random.default_rng(side)
    interpolator, reasons = Interpolator(layout), set()
    for _ in range(8):
        (field,) = interpolator.fields(troubled(layout, random))
        xyz_m = geocentric_m(*random.uniform(-500, 300 * side + 200, (2, 400)) / METRES_PER_DEGREE)
        ours, theirs = (
            CompiledField(field).rows(xyz_m),
            rows_in(field, field.network.around(xyz_m), Purpose.RESULT),
        )
        assert ours.shape.tolist() == list(range(400)) != theirs.shape.tolist()
        for name in "reason", "mean", "sd":
            assert np.array_equal(getattr(ours, name), getattr(theirs, name), equal_nan=True)
        known = ours.reason == Reason.KNOWN
        for one, other in (ours, theirs), (ours.likely(), theirs.likely()):
            # A curve is rounded up to 8 bits, and the last bit of a double can tip that.
            one, other = one.curves[known], other.curves[theirs.shape[known]]
            assert np.allclose(one, other, rtol=2**-7, atol=0)
            assert np.mean(one != other) < 1e-3
        reasons.update(ours.reason.tolist())
    assert reasons == {Reason.KNOWN, Reason.LEARNING, Reason.NO_NEIGHBOURS}
