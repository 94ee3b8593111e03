import math

import pytest

from vicinal.estimator.intervals.habits import HOURS
from vicinal.live import harness, warm
from vicinal.publisher.publisher import Publisher
from vicinal.site.site import Site
from vicinal.storage import checkpoint


@pytest.mark.parametrize("aged", [False, True])
def test_an_aged_model_has_all_the_habits_that_it_can_keep(tmp_path, aged):
    story = harness.prepare(tmp_path / "site", 4, 1, history=3, aged=aged).starting(1_700_006_400 + 1800)
    site = Site.open(tmp_path / "site")
    (cell,) = site.newest.cells
    warm.warm_cell(str(site.path), story, cell.id, [], [str(tmp_path)], math.inf)
    publisher = Publisher(site.layout(cell.id, None), ())
    publisher.restore(checkpoint.load(tmp_path, cell.id))
    assert {len(each.hours) for each in publisher.estimator.habits()} == {HOURS if aged else 1}
