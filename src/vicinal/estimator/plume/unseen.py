"""What could be going on among one kind's silent sensors: the plumes' margin, and the least room."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import SPAN_MAX, History
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.plume.margin import RIM, Margin, PlumeRisk, can_hide, is_wide
from vicinal.estimator.plume.room import Exposure, has_fronts, strength
from vicinal.estimator.plume.smoke import Smoke

SLOW, PAUSE_MAX_S = 1.5, 300
"""A slow sensor is in no outage until it has been silent for this many times its last pause.

A longer pause than the second counts only as far as the one before was as long, since it may be an outage.
"""


class UnseenEvents:
    def __init__(self, members: Members, geometry: Geometry, history: History, window_s: int) -> None:
        self._members, self._geometry, self._window_s = members, geometry, window_s
        spec = members.spec
        self._hides = can_hide(geometry) and strength(spec) > 0
        self._has_room = self._hides or (is_wide(geometry) and has_fronts(spec))
        self.margin = Margin(members, geometry, history, window_s) if self._hides and spec.source else None
        self._history = history
        self._pauses_s = np.full((2, geometry.sensors), np.nan)
        """Each sensor's last, and the one before. NaN until it has been heard, as after a restart."""

    def observe(self, heard: Bools, age: Floats) -> None:
        """For each new window. `age` is the windows since each sensor was heard before."""
        if self._has_room:
            pauses_s = [((age - 1) * self._window_s).clip(0), self._pauses_s[0]]
            np.copyto(self._pauses_s, pauses_s, where=heard & (age < SPAN_MAX))

    def risk(
        self, window: int, values: Floats, age: Floats, field: PosteriorField, wind_m_s: complex, smoke: Smoke
    ) -> PlumeRisk:
        """`age` is zero for a sensor that is heard, even if it is suspect."""
        members, targets, dark_s = self._members, field.targets, age * self._window_s
        districts, district = np.unique(members.district[targets], return_inverse=True)
        risk = PlumeRisk.none(len(targets), len(districts))
        if not self._has_room:
            return risk
        pause_s = np.fmin(self._pauses_s[0], self._pauses_s[1].clip(PAUSE_MAX_S))
        unheard = np.flatnonzero(np.isnan(pause_s))
        pause_s[unheard] = self._history.pauses(unheard, window - age[unheard]) * self._window_s
        overdue_s = (dark_s - SLOW * pause_s).clip(0)
        if self.margin:
            # Plumes would grow so large in a long pause that a sound fleet could never give an all-clear.
            dark_s = np.where(pause_s > PAUSE_MAX_S, overdue_s, dark_s)
            estimate = members.scale.backward(field.mean)
            risk = self.margin.risk(window, values, dark_s, wind_m_s, targets, estimate, district)
            risk = smoke.shared(members, targets, risk)
        exposure = Exposure.of(
            self._geometry, overdue_s, targets, field.depth, risk.sensors[:, RIM], self._hides
        )
        return replace(risk, exposure=exposure)
