"""A block whose versions are raised, as after a rebuild."""

import numpy as np
import pytest

from tests.publisher.samples import in_view
from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, reports
from vicinal.results.block import View
from vicinal.results.versions import raised


@pytest.mark.parametrize("view", View)
def test_every_version_of_a_revised_block_rises_and_nothing_else_changes(view):
    publisher, readings = make_publisher(layout := make_layout()), make_readings(layout)
    built = publisher.build(WINDOW, None, reports(layout, readings, without=[0]), [])
    built = publisher.build(WINDOW, built, reports(layout, readings), [])
    (wanted := in_view(layout, built, view))[0] += 1000
    np.testing.assert_equal(in_view(layout, raised(*built, 1000), view), wanted)
