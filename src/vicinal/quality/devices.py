"""The table of `vicinal devices`: when each sensor was last heard, its week's capture, and its drift."""

from collections import Counter, deque
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.core.arrays import Bools, Floats
from vicinal.core.timing import HOUR_S
from vicinal.quality.days import HOURS, Day, Network
from vicinal.quality.drift import OWN_DAYS_MIN, WEEK, DriftCheck
from vicinal.quality.neighbours import NEAR_M, NEIGHBOURS_MIN
from vicinal.results.capture import CAPTURE_MIN
from vicinal.schema.limits import IDS_MAX

DRIFTING = "moved", "far"
UNTOLD = {
    "sparse": (
        f"the network is too sparse, with under {NEIGHBOURS_MIN} others of its kind and role "
        f"within {NEAR_M // 1000} km"
    ),
    "unlike_neighbours": "their neighbours are too unlike them to show a change",
    "too_few_hours": "they and their neighbours have too few hours this week",
    "learning": f"that takes {OWN_DAYS_MIN} days of readings before this week",
}
BY_WINDOW_S = 2 * HOUR_S
"""A sensor that was heard this lately has its last window looked up. Of the others, the hour will do."""
FIRST_STEP_S = 120


class Devices:
    def __init__(self, network: Network, days: Iterable[Day]) -> None:
        self._network = network
        self.last_heard_s = np.full(len(network), np.nan)
        """The start of the last hour, or window, with a reading."""
        self._week = deque[Floats](maxlen=WEEK)
        # A station is another instrument than the cheap sensors around it.
        alike = network.kind.astype(int) * 2 + network.is_evidence
        self._checks = [
            (rows, DriftCheck(network.kinds[network.kind.item(rows[0])], network.xyz_m(rows)))
            for rows in (np.flatnonzero(alike == each) for each in np.unique(alike))
        ]
        for day in days:
            self._add(day)

    def _add(self, day: Day) -> None:
        read = day.as_read()
        heard = (day.heard > 0) | ~np.isnan(read)
        due = _since_first_reading(day) if np.isnan(self.last_heard_s).all() else day.due
        last_s = day.start_s + HOUR_S * (HOURS - 1 - heard[::-1].argmax(axis=0))
        self.last_heard_s = np.where(heard.any(axis=0), last_s, self.last_heard_s)
        self._week.append(np.array([day.heard.sum(axis=0), due.sum(axis=0)]))
        for rows, check in self._checks:
            check.add(day.mean[:, rows], read[:, rows])

    def look_up_windows(self, client: Client, newest: pa.Table) -> None:
        """Takes the last hours heard down to their windows. `newest` has every sensor's newest average."""
        self._note_heard(newest)
        end_s = pc.max(newest["window_end"]).as_py().timestamp()
        start_s = (end_s - BY_WINDOW_S) // HOUR_S * HOUR_S
        in_newest = self.last_heard_s >= pc.min(newest["window_start"]).as_py().timestamp()
        hours_s = np.where(in_newest, np.nan, self.last_heard_s)
        for hour_s in np.unique(hours_s[hours_s >= start_s]).astype(int).tolist():
            self._search_back(client, hours_s == hour_s, hour_s, min(hour_s + HOUR_S, int(end_s)))

    def _search_back(self, client: Client, sought: Bools, start_s: int, end_s: int) -> None:
        """Reads from the end, in ever longer steps, and each sensor only until it is found."""
        step_s = FIRST_STEP_S
        while start_s < end_s and sought.any():
            ids, from_s = self._network.ids.filter(sought).unique().to_pylist(), max(end_s - step_s, start_s)
            query: dict[str, Any] = {"from": from_s, "to": end_s, "stat": "avg"}
            for first in range(0, len(ids), IDS_MAX):
                for page in client.history_pages("sensor", ids[first : first + IDS_MAX], **query):
                    self._note_heard(page)
            sought, end_s, step_s = sought & (self.last_heard_s < from_s), from_s, 2 * step_s

    def _note_heard(self, results: pa.Table) -> None:
        results = results.filter(pc.field("observed") > 0)
        for kind in self._network.kinds:
            own = results.filter(pc.field("kind") == kind.name)
            rows = self._network.rows_of(kind.code, own["id"].cast(pa.string()))
            starts_s = own["window_start"].to_numpy().astype("datetime64[s]").astype(np.float64)
            np.fmax.at(self.last_heard_s, rows[rows >= 0], starts_s[rows >= 0])

    def table(self) -> pa.Table:
        network = self._network
        reason = np.empty(len(network), object)
        ratio, difference = np.full((2, 2, len(network)), np.nan)
        for rows, check in self._checks:
            level, change, reason[rows] = check.result()
            if check.neighbours.by_ratio:
                ratio[:, rows] = np.exp([level, change])
            else:
                difference[:, rows] = level, change
        heard, due = sum(self._week, np.zeros((2, len(network))))
        drifting = np.isin(reason, DRIFTING)
        return pa.table(
            {
                "sensor_id": network.ids,
                "kind": network.kind_names(np.arange(len(network))),
                "district_id": network.district,
                "last_heard": _times(self.last_heard_s),
                "capture": _nullable(np.minimum(heard / np.where(due > 0, due, np.nan), 1)),
                "drifting": pa.array(drifting, mask=~drifting & (reason != "steady")),
                "drift_reason": pa.array(reason, pa.string()),
                "ratio": _nullable(ratio[0]),
                "ratio_change": _nullable(ratio[1]),
                "difference": _nullable(difference[0]),
                "difference_change": _nullable(difference[1]),
                "gateway_id": network.gateway,
                "gateway_last_heard": _times(self._gateways_last_heard_s()),
            }
        )

    def _gateways_last_heard_s(self) -> Floats:
        """For each sensor, when any sensor of its gateway was last heard. NaN if it has no gateway."""
        gateway = self._network.gateway.dictionary_encode().indices.fill_null(-1).to_numpy()
        latest_s = np.full(gateway.max() + 2, np.nan)
        np.fmax.at(latest_s, gateway[gateway >= 0], self.last_heard_s[gateway >= 0])
        return np.asarray(latest_s[gateway])


def _since_first_reading(day: Day) -> Floats:
    """The readings that were due, less those from before the first that any sensor sent.

    In that hour, the sensor with the best capture shows for how much of it readings could come.
    """
    best = np.divide(day.heard, day.due, out=np.zeros(day.due.shape), where=day.due > 0).max(
        axis=1, initial=0
    )
    has_begun = np.append(False, np.cumsum(best)[:-1] > 0)
    return np.asarray(day.due * np.where(has_begun, 1, np.minimum(best, 1))[:, None])


def summary(table: pa.Table) -> Iterator[str]:
    unheard = table.filter(pc.field("capture") == 0).num_rows
    weak = table.filter((pc.field("capture") > 0) & (pc.field("capture") < CAPTURE_MIN)).num_rows
    yield (
        f"Of {table.num_rows:,} sensors, {unheard:,} were not heard this week, "
        f"and {weak:,} more sent under {CAPTURE_MIN:.0%} of their readings."
    )
    if unknown := table["capture"].null_count:
        yield f"Of {unknown:,} the capture is not known, as they are new or a node is of an earlier release."
    counts = Counter(table["drift_reason"].to_pylist())
    yield f"{sum(counts[each] for each in DRIFTING):,} have drifted, and {counts['steady']:,} have not."
    for reason, meaning in UNTOLD.items():
        if counts[reason]:
            yield f"Of {counts[reason]:,} it cannot be told, as {meaning}."


def _nullable(values: Floats) -> pa.Array:
    return pa.array(values.astype(np.float64).round(3), from_pandas=True)


def _times(times_s: Floats) -> pa.Array:
    return _nullable(times_s).cast(pa.int64()).cast(pa.timestamp("s", "UTC"))
