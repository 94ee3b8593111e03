"""A small town whose district results are written by hand, and a cell that publishes them."""

from copy import copy
from dataclasses import replace

import numpy as np

from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.state import Level, decode
from vicinal.core.bounds.spread import NORMAL_CURVE
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import SPAN, Timing
from vicinal.results.block import Cause, DistrictRows, Heard, Summary, Suspects

START = 180_000_000
HEAT = Rule("heat", "temperature", 35.0, average_s=10, duration_s=30, clear_s=30, warn=False)
WARY = Rule("heat", "temperature", 35.0, average_s=10, duration_s=30, clear_s=60)
NORTH = ("heat", "north")
UNKNOWN = {"mean": np.nan, "observed": 0.0}


def town(districts=("north", "south"), timing=None, kinds=(0, 1, 2), each=4):
    rows = [(district, kind, i) for district in districts for kind in kinds for i in range(each)]
    place = np.array([(districts.index(district) + 0.2 * i, 0.3 * (i % 2)) for district, _, i in rows]) / 100
    city = City.from_columns(
        [f"{district}-{kind}-{i}" for district, kind, i in rows],
        [f"{district}-{i % 2}" for district, _, i in rows],
        [district for district, _, _ in rows],
        np.array([kind for _, kind, _ in rows]),
        50 + place[:, 0],
        4 + place[:, 1],
    )
    return Layout(city, len(city), timing or Timing())


def summary_of(
    layout,
    window,
    mean=20.0,
    sd=0.0,
    observed=1.0,
    version=1,
    only=None,
    *,
    heard=np.nan,
    suspects=(),
    reporting=None,
    simulated=False,
):
    """Every row at `mean`; or with `only`, that district's rows, and the rest exact at 20.

    `suspects` are (read, since, cause) for a row's first sensors, and `mean` is then the screened value.
    `heard` is the mean of the sensors that were heard. Gateways report if there are readings, or `reporting`.
    """
    city, size = layout.city, layout.total_size
    chosen = np.array([only in (None, city.district_ids[d]) for d in layout.total_district])
    means, share = np.where(chosen, mean, 20.0), np.where(chosen, observed, 1.0)
    rows = DistrictRows(
        mean=means,
        count=np.rint(share * size * layout.timing.readings).astype(int),
        reason=np.where(np.isnan(means), 2, 0),
        suspect=chosen & bool(suspects),
        version=np.where(chosen, version, 1),
        offsets=np.where(chosen, sd, 0.0)[:, None, None] * NORMAL_CURVE,
        fleeting_sd=np.zeros(len(size)),
    )
    quiet = not (observed > 0 if reporting is None else reporting)
    silent = np.unique(city.gateway[layout.row_sensor[chosen[layout.row_total] & quiet]])
    sensors = np.ceil(share * size).astype(int) if reporting is None else np.minimum(rows.count, size)
    live = Heard(sensors, np.where(np.isnan(means), heard, means), chosen & simulated)
    summary = Summary(window, rows, silent, b"", heard=live)
    if not suspects:
        return summary
    listed = sorted(
        (np.flatnonzero(layout.row_total == total)[place], cause, since, read, mean)
        for total in np.flatnonzero(chosen)
        for place, (read, since, cause) in enumerate(suspects)
    )
    as_read = means + chosen * sum(read - mean for read, _, _ in suspects) / size
    found = Suspects(*map(np.array, zip(*listed, strict=True)))
    return replace(summary, districts=replace(rows, mean=as_read), screened=rows, suspects=found)


def broken(read, since, cause=Cause.APART):
    return read, since, cause


class Disk:
    """An `alerts.history.History` over some of a cell's windows, and over earlier cells."""

    site_id, lateness_windows = "site", 8640

    def __init__(self, cell, hidden=(), predecessors=(), first_window=0, since=None, owed=()):
        """`owed` pairs cells with the windows that they should have."""
        self.owed = owed
        self.cells, self.hidden, self.first_window = [*predecessors, cell], copy(hidden), first_window
        self.since = since or dict.fromkeys(cell.layout.city.district_ids, 0)

    def reports(self, window):
        return self.cells[-1].waiting.get(window, [])

    def retracted(self):
        return getattr(self.cells[-1], "retracted", ())

    def reviewed(self):
        return getattr(self.cells[-1], "reviewed", {})

    def keep_reviewed(self, digests):
        self.cells[-1].reviewed = digests

    def summaries(self, first, end, loaded=False):
        for window in sorted(self.serials(first, end)):
            yield from (
                (cell.summaries[window], cell.layout) for cell in self.cells if window in cell.summaries
            )

    def serials(self, first, end):
        held = {w for cell in self.cells for w in cell.summaries if first <= w < end and w not in self.hidden}
        serials = [cell.serials for cell in self.cells]
        return {w: sum(each.get(w, 0) for each in serials) for w in held}

    def missing(self, first, end):
        windows = set(range(first, end))
        lacked = {w for cell, its in self.owed for w in windows if w in its and w not in cell.summaries}
        return lacked | windows - self.serials(first, end).keys()

    def districts_of(self, cell):
        return next((each.layout.city.district_ids for each in self.cells if each.name == cell), ())

    def cellmates(self, district, window):
        held = (each for each in self.cells if window in each.summaries)
        then = (getattr(each, "districts", each.layout.city.district_ids) for each in held)
        return next((names for names in then if district in names), ())

    def editions(self):
        found = {}
        for cell in self.cells:
            for window in (each for each in cell.summaries if each not in self.hidden):
                part = cell.name, window // SPAN
                found[part] = found.get(part, 0) + cell.serials.get(window, 0)
        return found

    def digests(self):
        found = {}
        for window, serial in self.serials(0, 1 << 48).items():
            found[window // SPAN] = found.get(window // SPAN, 0) + serial
        return found


class Cell:
    """Publishes windows in which north takes the given values, and south is calm."""

    def __init__(self, rules=(HEAT,), layout=None, window=START, name=None):
        self.layout, self.rules, self.window = layout or town(), rules, window
        self.summaries, self.serials, self.on_commit = {}, {}, lambda: None
        self.name, self.waiting = name or f"{window} {self.layout.city.district_ids}", {}
        """For missed windows, a list with the values that their reports give."""
        self.evaluator = self.replica()

    def build(self, window, evaluator=None, **values):
        summary = self.draft(window, [values])
        return replace(summary, alerts=(evaluator or self.evaluator).decide(summary, draft=self.draft))

    def draft(self, window, reports):
        return summary_of(self.layout, window, **{"only": "north"} | reports[-1])

    def miss(self, windows, **values):
        """The nodes miss these. Reports wait for them, if any values are given."""
        self.waiting |= dict.fromkeys(range(self.window, self.window + windows), [values] if values else [])
        self.window += windows

    def commit(self, summary):
        self.summaries[summary.window] = summary
        self.serials[summary.window] = self.serials.get(summary.window, 0) + 1
        self.window = max(self.window, summary.window + 1)
        self.evaluator.note(summary)
        self.evaluator.review()
        self.on_commit()
        return decode(summary.alerts)

    def run(self, windows, **values):
        return [self.commit(self.build(self.window, **values)) for _ in range(windows)][-1]

    def revise(self, window, **values):
        summary = summary_of(
            self.layout, window, **{"only": "north", "version": self.serials[window] + 1} | values
        )
        return self.commit(replace(summary, alerts=self.summaries[window].alerts))

    def replica(self, rules=None, **disk):
        """A new process, on a disk that has every window but the `hidden`."""
        evaluator = Evaluator(self.layout, self.rules if rules is None else rules, Disk(self, **disk))
        evaluator.review()
        return evaluator

    def cut_off(self):
        """A new process that sees only what has been committed so far."""
        return self.replica(hidden=range(self.window, self.window + 500))

    def judged(self, state, rule="heat", district="north"):
        keys = [(terms.name, name) for terms, name in state.index.keys(state.rules)]
        return state.judged[keys.index((rule, district))]

    def records(self):
        return [link for _, s in sorted(self.summaries.items()) for link in decode(s.alerts).records]


def open_alerts(state, level=Level.ALERT):
    return {track.key: track.alert for track in state.tracks if track.alert and track.level == level}


def events(alert):
    return [step.event.value for step in alert.steps]
