"""A reader that never stays for more than a few events still gets to the end of the change feed."""

import random
from collections import Counter

import pytest

from tests.api.rig import START_S, Rig, Stream, W, small_city
from tests.api.samples import mark
from vicinal.api.feed import sse

QUERY = f"form=notice&from={START_S}"


@pytest.fixture(autouse=True)
def quick_heartbeats(monkeypatch):
    monkeypatch.setattr(sse, "HEARTBEAT_S", 0.05)


class Reader:
    def __init__(self, rig, seed=0):
        self.rig, self.chance = rig, random.Random(seed)
        self.cursor, self.held, self.events = None, Counter(), 0

    def lacks(self, serials):
        return any(self.held[key] < serial for key, serial in serials.items())

    def visit(self, events, wanted=None, meanwhile=lambda: None):
        """Takes that many events from some node, or fewer if they bring all that is wanted."""
        with Stream(self.rig, QUERY, self.chance.choice(self.rig.names), self.cursor) as stream:
            for _ in range(events):
                if not self.lacks(wanted or self.rig.serials):
                    break
                event = stream.results()
                window, serial = mark(event)
                assert serial >= self.held[event["cell"], window]
                self.held[event["cell"], window] = serial
                self.events += 1
                meanwhile()
            self.cursor = stream.cursor
        assert len(self.cursor) < 100 + 700 * len(self.rig.site.plans[0].cells)

    def catch_up(self, events, visits, wanted=None, between=lambda: None):
        for _ in range(visits):
            if self.lacks(wanted or self.rig.serials):
                self.visit(events, wanted)
                between()
        assert not self.lacks(wanted or self.rig.serials)


def test_short_visits_bring_each_new_and_each_revised_window_once(rig):
    windows, reader = range(W, W + 800, 20), Reader(rig)
    for serial in (1, 2):
        rig.publish(windows)
        reader.catch_up(events=4, visits=10)
        assert reader.events == serial * len(windows)


def test_a_window_that_is_revised_all_the_time_holds_up_no_other(tmp_path):
    with Rig(tmp_path / "site", nodes=5, city=small_city(10), sensors_max=12) as rig:
        reader, windows = Reader(rig), range(W, W + 4)
        rig.publish(windows)
        reader.visit(100)
        rig.publish(windows)
        wanted = dict(rig.serials)
        reader.catch_up(1, 2 * len(wanted), wanted, between=lambda: rig.publish(W, cell=rig.cell))


def test_a_start_long_ago_can_be_resumed(rig):
    rig.publish([W - 30 * 8640, W, W + 1, W + 60 * 8640])
    Reader(rig).catch_up(1, 3, {(rig.cell, window): 1 for window in (W, W + 1, W + 60 * 8640)})


@pytest.mark.parametrize("seed", range(4))
def test_no_revision_is_lost_however_changes_and_resumes_interleave(tmp_path, seed):
    options = {"city": small_city(4), "sensors_max": 12} if seed % 2 else {}
    with Rig(tmp_path / "site", **options) as rig:
        reader, chance, windows = Reader(rig, seed), random.Random(seed), [W]
        cells = [cell.id for cell in rig.site.plans[0].cells]

        def change():
            """Now and then a new window, a gap filled in, or revisions."""
            if chance.random() < 0.15:
                windows.append(max(windows) + chance.choice([1, 1, 30, 400]))
                rig.publish(windows[-1])
            if chance.random() < 0.1:
                windows.append(chance.randint(W, max(windows)))
                rig.publish(windows[-1], cell=chance.choice(cells))
            if chance.random() < 0.3:
                rig.publish(set(chance.choices(windows, k=3)), cell=chance.choice(cells))

        rig.publish(W)
        for _ in range(3):
            for _ in range(8):
                reader.visit(chance.randrange(4), meanwhile=change)
                change()
            # The rest of one sweep, and at most two more.
            reader.catch_up(3, len(rig.serials) + 1)
        assert reader.held == rig.serials
