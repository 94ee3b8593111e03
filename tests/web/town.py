"""Real read services whose clock the test sets, and what a reader does on the page."""

import time

import numpy as np

from tests.api.rig import W
from tests.publisher.town import make_publisher, make_readings, reports
from vicinal.core.city import City
from vicinal.replication.store import Value


class Clock:
    """The nodes' time: a second after the close of a window, until it is set again."""

    def __init__(self, monkeypatch):
        self._real = time.time
        self.set(W)
        monkeypatch.setattr(time, "time", lambda: self._real() + self._ahead_s)

    def set(self, window):
        self._ahead_s = 10 * (window + 1) + 1 - self._real()


def grid_city(side, per_gateway, per_district, name=lambda text: text):
    """Rows of sensors about 100 m apart, of all kinds in turn."""
    order = np.arange(side * side)
    return City.from_columns(
        [name(f"s{i}") for i in order],
        [name(f"g{i // per_gateway}") for i in order],
        [name(f"d{i // per_district}") for i in order],
        order % 3,
        50 + order // side * 1e-3,
        5 + order % side * 1.5e-3,
    )


def publish_judged(rig, window):
    """`Rig.publish` moves one block from window to window, so its verdicts stay those of W."""
    layout = rig.site.layout(rig.cell)
    block = make_publisher(layout).build(window, None, reports(layout, make_readings(layout), (), window), [])
    rig.run(rig.commit(rig.cell, [Value(window, 1, b"", *block)], rig.names))


def find(page, name):
    page.get_by_role("searchbox").fill(name)
    page.keyboard.press("Enter")


def pixels(page, selector):
    return page.locator(selector).evaluate("canvas => canvas.toDataURL()")
