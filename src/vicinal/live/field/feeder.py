"""Plays readings to gateways on this machine as radio datagrams, and to hubs, in real time."""

import itertools
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import nullcontext
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import is_group
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.traits import ReadingType, Traits, mean_periods_s
from vicinal.gateway import control, datagram
from vicinal.live.field.hub_feed import HubFeed
from vicinal.live.schedule import Agenda
from vicinal.recording.delivery import Delivery
from vicinal.recording.periods import Outage
from vicinal.recording.source import Frame, Source
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.site.settings import read_settings

SPREAD_S = 0.5
SLICES = 10
"""The gateways' datagrams for one instant leave in this many groups, over `SPREAD_S`."""
BACKLOG_GAP_S = 0.002
"""Between a late sensor's stored windows, so that they do not overflow its gateway's socket."""
NOTICE_S = 1.0
SENSORS_AT_ONCE = 200
"""In one datagram, so that it fits however long their ids are."""


class Fed(msgspec.Struct):
    datagrams: int = 0
    overdue: int = 0
    """Datagrams that left after their window had closed, because this machine fell behind."""
    lag_s_max: float = 0.0
    refusals: list[str] = []
    """The first few of the hubs."""


class Feeder:
    """Plays readings to gateways. A silent one has its uplink held, and if `late` goes on hearing."""

    def __init__(
        self, site_path: Path, city: City, data_dir: Callable[[str], Path], kinds: Kinds = DEFAULT_KINDS
    ) -> None:
        settings = read_settings(site_path)
        self.timing = settings.timing
        self.fed = Fed()
        self._city = city
        self._data_dir = data_dir
        self._names, self._addresses = list[tuple[str, ...]](), dict[int, tuple[str, int]]()
        self._hubs = HubFeed(site_path) if any(map(is_group, city.gateway_ids)) else None
        self.traits = np.zeros(len(city), np.uint32)
        """As the site has them."""
        for gateway in range(len(city.gateway_ids)):
            if self._hubs and is_group(city.gateway_ids[gateway]):
                members = city.members[gateway]
                names, self.traits[members] = self._hubs.listed(city, members.tolist(), kinds)
                self._names.append(names)
                continue
            file = GatewayFile.load(site_path, city.gateway_ids[gateway], settings)
            self._names.append(_names(city.roster(gateway), kinds, file))
            traits = dict(zip(file.roster.names(file.kind_table), file.roster.traits, strict=False))
            self.traits[city.members[gateway]] = [traits.get(name, 0) for name in self._names[-1]]
            self._addresses[gateway] = (
                LOOPBACK if file.udp_host == "0.0.0.0" else file.udp_host,
                file.udp_port,
            )
        self._means = np.flatnonzero(mean_periods_s(self.traits))
        self._order = np.concatenate(city.members)
        self._bounds = [0, *itertools.accumulate(map(len, self._names))]
        self._holds = Counter[str]()
        self._agenda = Agenda()

    def play(self, frames: Iterable[Frame], outages: Sequence[Outage]) -> Fed:
        """Times are those of the wall clock. Returns when the last outage and the last window are over."""
        delivery = Delivery(self._city, outages, self.timing)
        for outage in outages:
            self._plan_hold(outage)
        close_s = 0
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as self._socket, self._hubs or nullcontext():
            try:
                for frame in frames:
                    self._plan_window(frame, delivery.reach_s(frame))
                    close_s = self.timing.close_s(frame.window)
                    # The next frame is made early in this window, where a delay can still be made up.
                    self._agenda.run(self.timing.start_s(frame.window) + SPREAD_S)
                self._agenda.add(close_s, lambda: None)
                self._agenda.run()
            finally:
                for gateway in +self._holds:
                    control.resume(self._data_dir(gateway))
        self.fed.refusals = self._hubs.refusals if self._hubs else []
        return self.fed

    def _plan_hold(self, outage: Outage) -> None:
        """The hold begins just before the first close that it affects, so earlier windows get through."""
        close_s = self.timing.close_s(self.timing.window_at(outage.start_s))
        if outage.target == "gateway" and close_s < outage.end_s:
            self._agenda.add(close_s - min(1.5, self.timing.window_s / 4), self._hold, outage.id, 1)
            self._agenda.add(outage.end_s, self._hold, outage.id, -1)

    def _hold(self, gateway: str, step: int) -> None:
        self._holds[gateway] += step
        (control.hold if self._holds[gateway] else control.resume)(self._data_dir(gateway))

    def _plan_window(self, frame: Frame, reach_s: Floats) -> None:
        start_s, close_s = self.timing.start_s(frame.window), self.timing.close_s(frame.window)
        taken_s = np.arange(start_s, close_s, self.timing.period_s)
        for number, slot in np.argwhere(np.isfinite(reach_s[self._means])).tolist():
            at = self._means[number], slot
            self._plan_mean(at[0], int(taken_s[slot]), frame.truth[at], reach_s[at])
        reach_s[self._means] = np.inf
        prompt = np.where(reach_s <= taken_s, frame.truth, np.float32(np.nan))[self._order].T.copy()
        slices = np.array_split(np.arange(len(self._names)), SLICES)
        for time_s, values in zip(taken_s.tolist(), prompt, strict=True):
            heard = np.logical_or.reduceat(~np.isnan(values), self._bounds[:-1])
            for number, gateways in enumerate(slices):
                due_s = time_s + SPREAD_S * number / SLICES
                chosen = gateways[heard[gateways]].tolist()
                self._agenda.add(due_s, self._send_instant, due_s, time_s, chosen, values)
        delayed = (reach_s > taken_s) & np.isfinite(reach_s)
        sensors, slots = np.nonzero(delayed)
        for sensor, ready_s in set(zip(sensors.tolist(), reach_s[sensors, slots].tolist(), strict=True)):
            values = np.where(reach_s[sensor] <= ready_s, frame.truth[sensor], np.float32(np.nan))
            gateway, name = self._city.gateway.item(sensor), self._name_of(sensor)
            gap_s = BACKLOG_GAP_S * max(0, self.timing.window_at(ready_s) - frame.window - 1)
            self._agenda.add(
                ready_s + gap_s, self._send, gateway, [name], start_s, values[None], self.timing.period_s
            )
            self.fed.datagrams += 1

    def _name_of(self, sensor: int) -> str:
        gateway = self._city.gateway.item(sensor)
        return str(self._names[gateway][self._city.members[gateway].tolist().index(sensor)])

    def _plan_mean(self, sensor: int, taken_s: int, value: float, ready_s: float) -> None:
        """Plans to send a mean as that of the last whole period, since the shift misaligns its own."""
        period_s, reading_type, _ = Traits.unpacked(self.traits.item(sensor))
        periods = (taken_s + self.timing.period_s) // period_s - (reading_type is ReadingType.MEAN_START)
        gateway, name = self._city.gateway.item(sensor), self._name_of(sensor)
        self._agenda.add(ready_s, self._send, gateway, [name], periods * period_s, np.array([value]))
        self.fed.datagrams += 1

    def _send(
        self, gateway: int, names: Sequence[str], time_s: int, values: Floats, period_s: int = 1
    ) -> None:
        if self._hubs and gateway not in self._addresses:
            self._hubs.send(names, time_s, values.reshape(len(names), -1), period_s)
        else:
            data = datagram.encode(names, time_s, values, period_s, simulated=True)
            self._socket.sendto(data, self._addresses[gateway])

    def _send_instant(self, due_s: float, time_s: int, gateways: list[int], values: Floats) -> None:
        bounds = self._bounds
        for gateway in gateways:
            names, own = self._names[gateway], values[bounds[gateway] : bounds[gateway + 1]]
            for part in (slice(at, at + SENSORS_AT_ONCE) for at in range(0, len(names), SENSORS_AT_ONCE)):
                self._send(gateway, names[part], time_s, own[part])
        now_s = time.time()
        self.fed.datagrams += len(gateways)
        if now_s > self.timing.close_s(self.timing.window_at(time_s)):
            self.fed.overdue += len(gateways)
        self.fed.lag_s_max = max(self.fed.lag_s_max, now_s - due_s)


def _names(roster: Roster, kinds: Kinds, file: GatewayFile) -> tuple[str, ...]:
    """What the gateway calls each of these sensors. It may have others, and may number kinds differently."""

    def keys(each: Roster, table: Kinds) -> list[tuple[str, str]]:
        return [(sensor, table[code].name) for sensor, code in zip(each.sensors, each.kinds, strict=True)]

    known = dict(zip(keys(file.roster, file.kind_table), file.roster.names(file.kind_table), strict=True))
    if strangers := set(keys(roster, kinds)) - known.keys():
        sensor, kind = min(strangers)
        raise InputError(f"in the site, {kind} sensor {sensor!r} is not on gateway {roster.gateway!r}")
    return tuple(known[key] for key in keys(roster, kinds))


def from_now(feeder: Feeder, source: Source) -> tuple[int, Iterator[Frame], list[Outage]]:
    """The seconds to add to the source's times so that it starts at the next window, and the result.

    An outage that outlasts the source ends one window after it.
    """
    timing = feeder.timing
    frames = source.windows(timing)
    first = next(frames)
    shift = timing.window_at(time.time() + NOTICE_S) + 1 - first.window
    shift_s = timing.start_s(shift)
    end_s = timing.close_s(timing.window_at(source.end_s - 1))
    outages = [
        outage._replace(
            start_s=outage.start_s + shift_s,
            end_s=min(outage.end_s, end_s + timing.window_s) + shift_s,
        )
        for outage in source.outages
        if outage.start_s < end_s and outage.end_s > source.start_s
    ]
    shifted = (frame._replace(window=frame.window + shift) for frame in itertools.chain([first], frames))
    return shift_s, shifted, outages
