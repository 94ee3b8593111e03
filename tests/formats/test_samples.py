"""Every release reads the files of every earlier one, and gives each version of a result its old value.

Hours, days and NowCasts are computed when they are read, so their arithmetic is pinned here too. If that
changes on purpose, raise `rollup.FORMULA`.
"""

import json
import shutil

import pytest

from tests.formats.reading import EXPECTED, NODE, SAMPLES, VIEWS, opened
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.publisher.publisher import Publisher
from vicinal.storage import checkpoint


@pytest.fixture(params=sorted(path.name for path in SAMPLES.glob("*.tar.xz")))
def sample(request, tmp_path):
    shutil.unpack_archive(SAMPLES / request.param, tmp_path / "site")
    return tmp_path / "site"


def leaves(value):
    if isinstance(value, dict):
        value = list(value.items())
    return [leaf for item in value for leaf in leaves(item)] if isinstance(value, list | tuple) else [value]


def with_default_source(fields):
    """A kind that was stored with no `source` now reads with its default. Nothing else may differ."""
    if "source_width_m" not in fields or "sourceless" in fields:
        return fields
    default = {"humidity": 10.0, "no2": 150.0, "ozone": 30.0}.get(fields["name"], 0.0)
    return fields | {"source": fields["source"] or default, "sourceless": False}


def test_there_is_a_sample():
    assert any(SAMPLES.glob("*.tar.xz"))


@pytest.mark.parametrize("view", VIEWS)
def test_it_reads_as_it_did_when_written(sample, view):
    written = json.loads((sample / EXPECTED).read_text(), object_hook=with_default_source)
    expected, found = leaves(written[view.__name__]), leaves(view(sample))
    assert found == [pytest.approx(x, rel=1e-9, abs=1e-7) if isinstance(x, float) else x for x in expected]


def test_an_old_checkpoint_never_stops_publishing(sample):
    site, cell = opened(sample)
    publisher = Publisher(site.layout(cell, None), DEFAULT_RULES)
    publisher.restore(checkpoint.load(site.data_dir(NODE), cell))
    errors = publisher.errors.total()
    publisher.learn()
    assert publisher.build(179_000_100, None, [], [])
    assert publisher.errors.total() == errors


def test_a_new_cell_can_add_whatever_checkpoint_it_could_restore(sample):
    site, cell = opened(sample)
    restored, added = (Publisher(site.layout(cell, None), DEFAULT_RULES) for _ in range(2))
    restored.restore(saved := checkpoint.load(site.data_dir(NODE), cell))
    added.add(saved)
    assert added.errors == restored.errors
