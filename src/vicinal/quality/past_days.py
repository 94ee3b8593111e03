"""A site's days, each with the sensors that were listed in it."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from vicinal.client.past_lists import LISTED, Listing, PastLists
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.quality.days import HOURS, Day, DayMaker, Edits, Network
from vicinal.quality.neighbours import ALL, SAME_SPOT_M
from vicinal.results.hour_table import HourTable
from vicinal.schema.cells import Cells


class PastDays:
    """A day's network has each sensor as that day's first list with it did.

    Days in a row with the same lists share one `Network` object.
    """

    def __init__(self, site: Cells, lists: PastLists) -> None:
        self._site, self._lists = site, lists
        self._tables: list[pa.Table] = []
        self._maker = DayMaker(site, self._network_of([]))

    def day(self, day_s: int, tables: Iterable[HourTable]) -> Day:
        listings = sorted(self._lists.during(day_s, day_s + DAY_S), key=lambda each: each.first_window)
        listed = [each.sensors for each in listings]
        if listed != self._tables:
            self._tables, self._maker = listed, DayMaker(self._site, self._network_of(listed))
        day = self._maker.day(day_s, tables)
        opening = [each for each in listings if each.first_window == listings[0].first_window]
        if later := listings[len(opening) :]:
            return day._replace(edits=self._edits(day, sum(len(each.sensors) for each in opening), later))
        return day

    def _network_of(self, lists: Sequence[pa.Table]) -> Network:
        rows = pa.concat_tables([LISTED.empty_table(), *lists])
        numbered = rows.append_column("row", pa.array(np.arange(len(rows))))
        first = numbered.group_by(["id", "kind"]).aggregate([("row", "min")])["row_min"]
        return Network.of_site(self._site, rows.take(first.sort()))

    def _edits(self, day: Day, opening_count: int, later: Iterable[Listing]) -> Edits:
        network, (placed, regrouped) = day.network, np.zeros((2, HOURS, len(day.network)), bool)
        placed[:, opening_count:] = True
        for listing in later:
            then = Network.of_site(self._site, listing.sensors)
            rows, hour = (
                then.rows_in(network),
                (listing.first_window * self._site.window_s - day.start_s) // HOUR_S,
            )
            placed[hour:, rows] |= np.linalg.norm(then.xyz_m(ALL) - network.xyz_m(rows), axis=1) > SAME_SPOT_M
            regrouped[hour:, rows] |= (then.is_evidence != network.is_evidence[rows]) | (
                np.asarray(then.district) != np.asarray(network.district.take(rows))
            )
        return Edits(placed, regrouped)
