"""Which readings reach a gateway, and when its reports reach the centre.

A reading is taken at the start of its slot. An outage that is not `late` destroys the readings taken
during it, and a gateway's also destroys any window that closes while it is down. A `late` gateway goes on
listening, and sends its reports when the outage ends. A `late` sensor hands over its readings when its
outage ends, and the gateway then reports those windows again, more fully.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.recording.source import Frame, Source


class Shipment(NamedTuple):
    """What a gateway has of one window, and when its report of that reaches the centre."""

    gateway: int
    window: int
    arrival_s: float  # the window's close, unless something held it up
    readings: Floats  # (the gateway's sensors in roster order, readings), NaN where missing
    tallied: Mapping[int, tuple[list[float], int]] | None = None  # as in `Frame`, by place in the roster


class Delivery:
    """Applies a recording's outages and drops to its readings."""

    def __init__(self, city: City, outages: Sequence[Outage], timing: Timing) -> None:
        self._city = city
        self._timing = timing
        self._outages = [outage for outage in outages if outage.start_s < outage.end_s]
        self._start_s = np.array([outage.start_s for outage in self._outages])
        self._end_s = np.array([outage.end_s for outage in self._outages])
        self._silences: dict[int, list[Outage]] = defaultdict(list)
        for outage in sorted(self._outages, key=lambda outage: outage.start_s):
            if outage.target == "gateway":
                self._silences[city.gateway_index[outage.id]].append(outage)

    def reach_s(self, frame: Frame) -> Floats:
        """(sensors, readings): when each reading reaches its gateway; infinite if it never does."""
        start_s, close_s = self._timing.start_s(frame.window), self._timing.close_s(frame.window)
        taken_s = np.arange(start_s, close_s, self._timing.period_s, dtype=np.float64)
        reach_s = np.where(frame.dropped | np.isnan(frame.truth), np.inf, taken_s)
        for index in np.flatnonzero((self._start_s < close_s) & (self._end_s > start_s)).tolist():
            outage = self._outages[index]
            during = (outage.start_s <= taken_s) & (taken_s < outage.end_s)
            if outage.target == "sensor":
                hit = np.ix_(self._city.places(outage.id), np.flatnonzero(during).tolist())
                reach_s[hit] = np.maximum(reach_s[hit], outage.end_s if outage.late else np.inf)
            elif not outage.late:
                members = self._city.members[self._city.gateway_index[outage.id]]
                reach_s[members] = np.where(during | (close_s < outage.end_s), np.inf, reach_s[members])
        return reach_s

    def heard(self, frame: Frame) -> Floats:
        """(sensors, readings): what the gateways hold as the window closes, NaN where missing."""
        return self._held(frame.truth, self.reach_s(frame), self._timing.close_s(frame.window))

    def arrival_s(self, gateway: int, ready_s: float) -> float:
        """When a report that is ready at `ready_s` gets through."""
        time_s = ready_s
        for outage in self._silences.get(gateway, ()):
            if outage.start_s <= time_s < outage.end_s and outage.start_s != ready_s:
                time_s = outage.end_s
        return time_s

    def shipments(self, frame: Frame) -> list[Shipment]:
        """Every report of this window that can arrive. A gateway that is up and heard nothing has NaN."""
        frame = frame if frame.sent is None else frame._replace(truth=frame.sent)
        close_s = self._timing.close_s(frame.window)
        reach_s = self.reach_s(frame)
        heard = self._held(frame.truth, reach_s, close_s)
        gateway_of, members = self._city.gateway, self._city.members
        up = np.ones(len(members), bool)
        for gateway, outages in self._silences.items():
            up[gateway] = not any(each.start_s < close_s < each.end_s for each in outages)
        up[gateway_of[(reach_s <= close_s).any(axis=1)]] = True
        shipments = [
            Shipment(gateway, frame.window, self.arrival_s(gateway, close_s), heard[members[gateway]])
            for gateway in np.flatnonzero(up).tolist()
        ]
        sensors, slots = np.nonzero((close_s < reach_s) & (reach_s < math.inf))
        arrivals = zip(gateway_of[sensors].tolist(), reach_s[sensors, slots].tolist(), strict=True)
        for gateway, ready_s in sorted(set(arrivals)):
            fuller = self._held(frame.truth[members[gateway]], reach_s[members[gateway]], ready_s)
            shipments.append(Shipment(gateway, frame.window, self.arrival_s(gateway, ready_s), fuller))
        return self._with_tallies(shipments, frame.tallied) if frame.tallied else shipments

    def _with_tallies(
        self, shipments: list[Shipment], tallied: Mapping[int, tuple[list[float], int]]
    ) -> list[Shipment]:
        own = {
            gateway: {
                at: tallied[each]
                for at, each in enumerate(self._city.members[gateway].tolist())
                if each in tallied
            }
            for gateway in set(self._city.gateway[list(tallied)].tolist())
        }
        return [each._replace(tallied=own.get(each.gateway)) for each in shipments]

    @staticmethod
    def _held(truth: Floats, reach_s: Floats, time_s: float) -> Floats:
        return np.where(reach_s <= time_s, truth, np.float32(np.nan))


def deliveries(source: Source, timing: Timing) -> Iterator[tuple[Frame, list[Shipment]]]:
    """Each window with its reports, some of which arrive long after it."""
    delivery = Delivery(source.city, source.outages, timing)
    for frame in source.windows(timing):
        yield frame, delivery.shipments(frame)
