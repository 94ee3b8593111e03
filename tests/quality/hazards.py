"""A source with patches of smoke and broken sensors added, replayed past the spots proposed for it."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.alerts.state import decode
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
from vicinal.core.sensors.places import NO_PLACES, geocentric_m
from vicinal.core.settings.rules import AT
from vicinal.quality.neighbours import NEAR_M
from vicinal.quality.spots import propose
from vicinal.replay.alert_levels import level_table
from vicinal.replay.run import Replay
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.places import located

LEVELS = ["none", "warning", "alert"]
SMOKE, FAULTS = 150, [70, 100, 150, 900]
CALM_S, RAMPS_S = 600, [1, 300]
APART = 20
"""No two hazards share any of their so many nearest sensors."""


class Trial:
    def __init__(self, source, seed, hazards=2, haze=0.0):
        self._source, self._haze, self._rng = source, haze, np.random.default_rng(seed)
        self.city, self.outages, self.phases = source.city, source.outages, source.phases
        self.start_s, self.end_s = source.start_s, source.end_s
        proposal = propose(self.city, DEFAULT_KINDS, NO_PLACES, AlertSettings(), "smoke")
        self.places, self._rules = located(proposal.places, self.city), proposal.rules
        self._rows = np.flatnonzero(self.city.kind == Kind.PM25)
        tree = KDTree(geocentric_m(self.city.lat, self.city.lon)[self._rows])
        away_m, near = tree.query(tree.data, APART)
        self._around = tree.query(self.places.xyz_m, 8)[1]
        centres, taken = [], set()
        for centre in self._rng.permutation(np.flatnonzero(away_m[:, 4] <= NEAR_M)):
            if len(centres) < hazards and taken.isdisjoint(near[centre]):
                centres.append(centre)
                taken.update(near[centre])
        self._struck = {"smoke": near[centres[::2], :5], "broken": near[centres[1::2], :1]}
        self._added, self._ramp_s = np.zeros(len(self._rows)), np.ones(len(self._rows))
        for name, sizes in ("smoke", [SMOKE]), ("broken", FAULTS):
            for at, sensors in enumerate(self._struck[name], seed):
                self._added[sensors] = sizes[at // len(RAMPS_S) % len(sizes)]
                self._ramp_s[sensors] = RAMPS_S[at % len(RAMPS_S)]

    def windows(self, timing):
        for frame in self._source.windows(timing):
            grown = ((timing.start_s(frame.window) - self.start_s - CALM_S) / self._ramp_s).clip(0, 1)
            truth = frame.truth.copy()
            noise = self._rng.lognormal(0, 0.15, truth[self._rows].shape)
            truth[self._rows] += self._haze + (self._added * grown)[:, None] * noise
            yield frame._replace(truth=truth, sent=None)

    def run(self, timing):
        """The highest level that any spot beside each hazard reached, and that of each other spot."""
        highest, undecided = np.zeros(len(self.places), int), set()
        for publication in Replay(self, timing, rules=self._rules, places=self.places):
            if publication.previous is None and (state := decode(publication.block.summary.alerts)):
                is_last_calm = timing.close_s(publication.window) == self.start_s + CALM_S
                for row in level_table(state, timing).select(["rule", "level", "verdict"]).to_pylist():
                    if (at := self.places.index.get(row["rule"].partition(AT)[2])) is not None:
                        highest[at] = max(highest[at], LEVELS.index(row["level"]))
                        if is_last_calm and row["verdict"] != "under":
                            undecided.add(at)
        self.undecided, found, elsewhere = len(undecided), {}, np.ones(len(highest), bool)
        for name, struck in self._struck.items():
            beside = [np.isin(self._around, sensors).any(axis=1) for sensors in struck]
            found[name] = [int(highest[each].max(initial=0)) for each in beside]
            elsewhere &= ~np.any(beside, axis=0)
        return found | {"elsewhere": highest[elsewhere].tolist()}
