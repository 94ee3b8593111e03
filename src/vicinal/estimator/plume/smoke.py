"""Carries the signs of a fire from the kinds that measure its smoke to the others, within one window.

Smoke stands far further above clean air than a fire's heat does above the weather, so the rim of a hole
shows it much sooner. The reverse does not hold: most of what looks like heat is a gap in the clouds.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.sensors.city import City
from vicinal.estimator.members import Members
from vicinal.estimator.plume.margin import RIM, PlumeRisk

SHARED = 0.4
"""Smoke of some share of its kind's `source` leaves room for this times that share of another kind's."""


def is_smoke(members: Members) -> bool:
    return members.spec.transform == "root"


class Smoke:
    """The rim's term for a silent sensor of each gateway and each district, as a share of the source."""

    def __init__(self, city: City) -> None:
        self._gateways, self._districts = (
            np.zeros(len(city.gateway_ids)),
            np.zeros(len(city.district_ids) + 1),
        )

    def shared(self, members: Members, targets: Ints, risk: PlumeRisk) -> PlumeRisk:
        """Notes the risk of a kind that is smoke, and raises that of any other. So smoke must come first."""
        gateway, source = members.gateway[targets], members.spec.source
        districts, sizes = np.unique(members.district[targets], return_counts=True)
        sensors, totals = risk.sensors.copy(), risk.districts.copy()
        if is_smoke(members):
            squares, count = (
                np.bincount(gateway, x, len(self._gateways)) for x in (sensors[:, RIM] ** 2, None)
            )
            self._gateways = np.maximum(self._gateways, np.sqrt(squares / count.clip(1)) / source)
            self._districts[districts] = np.maximum(
                self._districts[districts], totals[:, RIM] / sizes / source
            )
        else:
            sensors[:, RIM] = np.maximum(sensors[:, RIM], SHARED * source * self._gateways[gateway])
            totals[:, RIM] = np.maximum(totals[:, RIM], SHARED * source * self._districts[districts] * sizes)
        return replace(risk, sensors=sensors, districts=totals)
