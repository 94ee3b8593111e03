"""A few broken PM2.5 sensors, and a rule that only their readings could set off."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import HUMIDITY, Kind
from vicinal.core.sensors.city import City
from vicinal.live.scenario import Scene, Story

FILE = "liars.txt"
RULE = "lie"
COUNT = 3
ERROR = 8000.0
"""In µg/m³, from the start of the story."""


@dataclass(frozen=True, eq=False)
class LyingScene(Scene):
    liars: tuple[str, ...] = ()

    def truth(self, window: int) -> Floats:
        """What the sensors read, which is what exact results must give."""
        readings, index = super().truth(window), self.city.sensor_index
        if window >= self.story.measured.start:
            readings[[index[liar] for liar in self.liars if liar in index]] += ERROR
        return readings


def choose(site_path: Path, story: Story, city: City) -> str:
    """Notes some in one district, the first on a late gateway. Returns a rule that any one would set off."""
    late, smoke = city.gateway_index[story.late[0]], (city.kind == Kind.PM25) & (city.traits == 0)
    # Uncorrected, such a lie would be out of range.
    smoke &= ~np.isin(city.id_hashes, city.id_hashes[city.kind == HUMIDITY])
    district = city.district[smoke & (city.gateway == late)][0]
    members = np.flatnonzero(smoke & (city.district == district))
    living = (g for g in city.gateway[members].tolist() if city.gateway_ids[g] not in story.dark)
    liars = [members[city.gateway[members] == g][0] for g in list(dict.fromkeys([late, *living]))[:COUNT]]
    (site_path / FILE).write_text("\n".join(city.sensor_ids[liar] for liar in liars))
    scene, window_s = Scene(story, city.take(members), 0, 0), story.timing.window_s
    threshold = max(scene.truth(window).mean() for window in story.measured) + ERROR / len(members) / 2
    return (
        f'[[rules]]\nname = "{RULE}"\nkind = "pm25"\ndistricts = ["{city.district_ids[district]}"]\n'
        f"threshold = {threshold:.2f}\naverage_s = {window_s}\nduration_s = 0\nclear_s = {window_s}\n"
    )


def load(site_path: Path) -> tuple[str, ...]:
    path = site_path / FILE
    return tuple(path.read_text().split()) if path.exists() else ()
