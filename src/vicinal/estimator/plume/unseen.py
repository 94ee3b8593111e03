"""What could be going on among one kind's silent sensors: the plumes' margin, and the least room."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.plume.margin import RIM, Margin, PlumeRisk, has_rims
from vicinal.estimator.plume.room import Exposure, strength
from vicinal.estimator.plume.smoke import Smoke


class UnseenEvents:
    def __init__(self, members: Members, geometry: Geometry, history: History, window_s: int) -> None:
        self._members, self._geometry, self._window_s = members, geometry, window_s
        spec = members.spec
        # A source that is wider than the whole network is seen by every live sensor.
        self._has_room = strength(spec) > 0 and geometry.span * geometry.spacing_m >= spec.source_width_m
        has_plumes = self._has_room and spec.source and has_rims(geometry)
        self.margin = Margin(members, geometry, history, window_s) if has_plumes else None

    def risk(
        self, window: int, values: Floats, age: Floats, field: PosteriorField, wind_m_s: complex, smoke: Smoke
    ) -> PlumeRisk:
        """`age` is zero for a sensor that is heard, even if it is suspect."""
        members, targets, dark_s = self._members, field.targets, age * self._window_s
        districts, district = np.unique(members.district[targets], return_inverse=True)
        risk = PlumeRisk.none(len(targets), len(districts))
        if not self._has_room:
            return risk
        if self.margin:
            estimate = members.scale.backward(field.mean)
            risk = self.margin.risk(window, values, dark_s, wind_m_s, targets, estimate, district)
            risk = smoke.shared(members, targets, risk)
        width_m, rim = members.spec.source_width_m, risk.sensors[:, RIM]
        return replace(risk, exposure=Exposure.of(self._geometry, width_m, dark_s, targets, field.depth, rim))
