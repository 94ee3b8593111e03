"""Finds what a gateway could not know to be wrong about a sensor's means of several windows.

An old gateway takes such a mean for a sample. One that is new to the sensor cannot see that its period has
just changed, so that the mean would overlap earlier ones.
"""

from collections.abc import Iterator

import numpy as np

from vicinal.core.reports.report_list import ReportList
from vicinal.core.sensors.groups import title_of
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.site.site import Site


def false_means(site: Site, listed: ReportList) -> Iterator[tuple[int, list[tuple[str, int]], str]]:
    """The place of each report that has any, the id and kind of their sensors, and what is wrong."""
    city, window_s = listed.layout.city, listed.layout.timing.window_s
    periods_s = mean_periods_s(city.traits)
    is_long = periods_s > window_s
    for at in np.flatnonzero(np.isin(listed.gateways, city.gateway[is_long])).tolist():
        report, sensors = listed.reports[at], city.members[listed.gateways[at]]
        given_s = np.frombuffer(report.periods_s or bytes(len(report.means)), "<u4")
        sampled, cut = [], []
        for place in np.flatnonzero(is_long[sensors] & (np.frombuffer(report.counts, "<u2") > 0)).tolist():
            key, period_s = (
                (city.sensor_ids[sensors[place]], city.kind.item(sensors[place])),
                given_s.item(place),
            )
            if not period_s:
                sampled.append(key)
            elif _had_other_means(
                site, key, period_s, range(report.window + 1 - period_s // window_s, report.window + 1)
            ):
                cut.append(key)
        if sampled:
            yield (
                at,
                sampled,
                f"{title_of(report.gateway)} took its means for samples, and may need an upgrade",
            )
        if cut:
            yield at, cut, "a mean ran across a change of its period"


def _had_other_means(site: Site, key: tuple[str, int], period_s: int, windows: range) -> bool:
    """Under any list of these windows but the last."""
    if site.due(windows[0]).listed_in == (last := site.due(windows[-1]).listed_in):
        return False
    for number in {site.due(window).listed_in for window in windows} - {last}:
        city = site.configurations[number - 1].sensors.like(key[0])
        if key in city.key_index and mean_periods_s(city.traits)[city.key_index[key]] not in (0, period_s):
            return True
    return False
