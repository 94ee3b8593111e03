"""The truth that the demo leaves in its site's folder, for the map to show beside what was published."""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.sensors.city import City
from vicinal.site import paths
from vicinal.site.site import Site


def has_truth(site: Site) -> bool:
    return site.shared.simulated and (site.path / paths.TRUTH).is_dir()


def of_sensors(site: Site, city: City, owned: int, window: int) -> Floats | None:
    """The true averages of a cell's own sensors. NaN for one that the demo's city did not begin with."""
    if not has_truth(site) or not paths.truth_file(site.path, window).exists():
        return None
    index = site.plans[0].city.key_index
    places = np.array(
        [index.get(key, -1) for key in zip(city.sensor_ids, city.kind[:owned].tolist(), strict=False)]
    )
    return np.where(places < 0, np.nan, _read(site, window, places))


def series(site: Site, scope: str, name: str, kind: str, windows: range) -> dict[int, float]:
    """The true average of a sensor, or of a district's sensors of one kind, by each window's start."""
    city = site.plans[0].city
    if scope == "sensor":
        chosen = np.isin(np.arange(len(city)), city.places(name))
    else:
        chosen = (city.district == city.district_index.get(name, -1)) & ~city.is_evidence
    places = np.flatnonzero(chosen & (city.kind == site.shared.kinds.named(kind).code))
    return {
        site.settings.timing.start_s(window): float(_read(site, window, places).mean(dtype=np.float64))
        for window in windows
        if len(places) and paths.truth_file(site.path, window).exists()
    }


def _read(site: Site, window: int, places: Ints) -> Floats:
    return np.array(np.memmap(paths.truth_file(site.path, window), "<f4", "r")[places])
