"""A small town whose district results are written by hand, and a cell that publishes them."""

from dataclasses import replace

import numpy as np

from vicinal.alerts.evaluator import Watch
from vicinal.alerts.rules import Rule
from vicinal.alerts.state import decode
from vicinal.alerts.verdicts import lines_of
from vicinal.core.city import City
from vicinal.core.layout import Layout
from vicinal.core.spread import NORMAL_CURVE
from vicinal.core.timing import Timing
from vicinal.results.block import DistrictRows, Summary

START = 180_000_000
HEAT = Rule("heat", "temperature", 35.0, average_s=10, duration_s=30, clear_s=30)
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


def rows(layout, mean=20.0, sd=0.0, observed=1.0, version=1, clean=None, fleeting=0.0, only=None):
    """Every row at `mean`; or with `only`, that district's rows, and the rest exact at 20."""
    chosen = np.array([only in (None, layout.city.district_ids[d]) for d in layout.total_district])
    means = np.where(chosen, mean, 20.0)
    offsets = np.where(chosen, sd, 0.0)[:, None, None] * NORMAL_CURVE
    return DistrictRows(
        mean=means,
        count=(np.where(chosen, observed, 1.0) * layout.total_size * layout.timing.readings).astype(int),
        reason=np.where(np.isnan(means), 2, 0),
        suspect=chosen & (clean is not None),
        version=np.where(chosen, version, 1),
        offsets=offsets,
        fleeting_sd=np.where(chosen, fleeting, 0.0),
        clean_mean=means if clean is None else np.where(chosen, clean, means),
        clean_offsets=offsets,
    )


class Cell:
    """Publishes windows in which north takes the given values, and south is calm."""

    def __init__(self, rules=(HEAT,), layout=None, window=START):
        self.layout, self.rules, self.window = layout or town(), rules, window
        self.watch = Watch(self.layout, rules)
        self.summaries, self.serials = {}, {}

    def build(self, window, watch=None, **values):
        districts = rows(self.layout, **{"only": "north"} | values)
        return Summary(window, districts, np.array([], int), (watch or self.watch).decide(window, districts))

    def commit(self, summary):
        self.summaries[summary.window] = summary
        self.serials[summary.window] = self.serials.get(summary.window, 0) + 1
        self.watch.note(summary)
        self.window = max(self.window, summary.window + 1)
        return decode(summary.alerts)

    def run(self, windows, **values):
        return [self.commit(self.build(self.window, **values)) for _ in range(windows)][-1]

    def revise(self, window, **values):
        old = self.summaries[window]
        districts = rows(self.layout, **{"only": "north", "version": self.serials[window] + 1} | values)
        alerts = self.watch.correct(window, districts, old.alerts)
        return self.commit(replace(old, districts=districts, alerts=alerts))

    def replica(self, windows=None, rules=None):
        """A new process that has read these windows: by default, as many as it asks for."""
        watch = Watch(self.layout, self.rules if rules is None else rules)
        for window in sorted(self.summaries)[-watch.history_windows :] if windows is None else windows:
            watch.note(self.summaries[window])
        return watch

    def judged(self, state, rule="heat", district="north"):
        keys = [(terms.name, name) for terms, name, _ in lines_of(self.layout, state.rules)]
        return state.judged[keys.index((rule, district))]

    def records(self):
        return [link for _, s in sorted(self.summaries.items()) for link in decode(s.alerts).records]


def open_alerts(state):
    return {(track.rule, track.district): track.alert for track in state.tracks if track.alert}
