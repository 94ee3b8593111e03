"""Real read services whose clock the test sets, and what a reader does on the page."""

import time

import numpy as np
from playwright.sync_api import expect

from tests.api.rig import REMOTE, W
from tests.publisher.town import LEVELS, KnownErrors
from vicinal.core.sensors.city import City
from vicinal.core.settings.rules import Rule
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value


class Clock:
    """The nodes' time: a second after the close of a window, until it is set again."""

    def __init__(self, monkeypatch):
        self._real = time.time
        self.set(W)
        monkeypatch.setattr(time, "time", lambda: self._real() + self._ahead_s)

    def set(self, window, window_s=10):
        self._ahead_s = window_s * (window + 1) + 1 - self._real()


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


class Story:
    """Publishes one window after another with a real publisher, under rules that act within a few windows."""

    RULES = (
        Rule("smoke", "pm25", 12.8, average_s=10, duration_s=30, clear_s=30),
        Rule("heat", "temperature", 22.0, average_s=10, duration_s=30, clear_s=30),
    )

    def __init__(self, rig, clock, window=W):
        self.rig, self.clock, self.window = rig, clock, window - 1
        self.layout = rig.site.layout(rig.cell, None)
        self.publisher = Publisher(self.layout, self.RULES)
        self.publisher.estimator = KnownErrors(self.layout, unknown_gateways=[REMOTE])

    def publish(self, windows=1, silent=(), made_up=(), **rises):
        """`silent` and `made_up` number gateways. `rises` add to a kind, by district or sensor."""
        layout, city = self.layout, self.layout.city
        order = [
            city.gateway_index[name] for name in sorted(city.gateway_ids, key=lambda name: (len(name), name))
        ]
        closers = {
            order[number]: (
                Aggregator(city.roster(order[number]), layout.timing, layout.kinds),
                number in made_up,
            )
            for number in range(len(order))
            if number not in silent
        }
        readings = np.repeat(LEVELS[city.kind, None], 10, axis=1).astype(np.float32)
        for kind, added in rises.items():
            for i in np.flatnonzero(city.kind == self.layout.kinds.named(kind).code):
                readings[i] += added.get(
                    city.sensor_ids[i], added.get(city.district_ids[city.district[i]], 0)
                )
        for _ in range(windows):
            self.window += 1
            reports = [
                closer.close(self.window, readings[city.members[gateway]], simulated)
                for gateway, (closer, simulated) in closers.items()
            ]
            block = self.publisher.build(self.window, None, reports, [])
            self.publisher.absorb(self.window, *block, [])
            self.clock.set(self.window)
            self.rig.run(self.rig.commit(self.rig.cell, [Value(self.window, 1, b"", *block)], self.rig.names))


def visit(page, rig, address=""):
    page.goto(f"{rig.url('n1')}/{address}")
    expect(page.locator("#legend")).to_contain_text("exact")


def reopen(page, rig, address=""):
    """Loads the page afresh, so that it holds nothing from before."""
    page.goto("about:blank")
    page.goto(f"{rig.url('n1')}/{address}")


def find(page, name):
    page.get_by_role("searchbox").fill(name)
    page.keyboard.press("Enter")


def pixels(page, selector):
    return page.locator(selector).evaluate("canvas => canvas.toDataURL()")
