"""Files a recording's readings and closes its windows in several processes, each for some gateways."""

from collections.abc import Iterator
from contextlib import ExitStack
from itertools import islice
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.errors import VicinalError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.delivery import Delivery
from vicinal.recording.periods import Outage
from vicinal.recording.rows import Readings
from vicinal.replay.filing import RecordedFiling
from vicinal.replay.gateways import GatewayGroup, start_worker
from vicinal.replay.run import Reports

BATCH = 12
"""So many windows cross a pipe at once."""


class Share(NamedTuple):
    """Some gateways as a city of their own. No outage may be late."""

    city: City
    outages: list[Outage]
    timing: Timing
    kinds: Kinds
    windows: range

    def part(self, sensors: Ints) -> "Share":
        city = self.city.take(sensors)
        outages = [
            each
            for each in self.outages
            if each.id in (city.sensor_index if each.target == "sensor" else city.gateway_index)
        ]
        return self._replace(city=city, outages=outages)


def reports_in_shares(
    whole: Share, rows: Iterator[tuple[int, Readings]], workers: int
) -> Iterator[tuple[int, Reports]]:
    """Each window with its reports, in the order of their gateways. `workers` changes no result."""
    city, workers = whole.city, min(workers, len(whole.city.gateway_ids))
    owner, place = city.gateway % workers, np.zeros(len(city), np.int64)
    try:
        with ExitStack() as stack:
            pipes = [start_worker(stack, _work) for _ in range(workers)]
            for number, pipe in enumerate(pipes):
                sensors = np.flatnonzero(owner == number)
                place[sensors] = np.arange(len(sensors))
                pipe.send(whole.part(sensors))
            more = True
            while more:
                batch = [
                    (window, _dealt(each, owner, place, workers)) for window, each in islice(rows, BATCH)
                ]
                closed, more = [pipe.recv() for pipe in pipes], bool(batch)
                for number, pipe in enumerate(pipes):
                    pipe.send([(window, parts[number]) for window, parts in batch])
                yield from _joined(closed, city)
            yield from _joined([pipe.recv() for pipe in pipes], city)
    except (EOFError, ConnectionError) as error:
        raise VicinalError("a worker process of the replay ended early") from error


def _dealt(rows: Readings, owner: Ints, place: Ints, workers: int) -> list[Readings]:
    owners = owner[rows.sensor].astype(np.uint16)
    order, ends = owners.argsort(kind="stable"), np.bincount(owners, minlength=workers).cumsum()
    return [
        Readings(rows.time_us[at], place[rows.sensor[at]], rows.value[at])
        for at in np.split(order, ends[:-1])
    ]


def _joined(closed: list[list[tuple[int, dict[str, bytes]]]], city: City) -> Iterator[tuple[int, Reports]]:
    for parts in zip(*closed, strict=True):
        reports = ((city.gateway_index[name], body) for _, own in parts for name, body in own.items())
        yield parts[0][0], sorted(reports)


def _work(pipe: Connection) -> None:
    """Answers before it takes each batch, and once more after the empty one that ends them."""
    city, outages, timing, kinds, windows = pipe.recv()
    group = GatewayGroup({at: city.roster(at) for at in range(len(city.gateway_ids))}, timing, kinds)
    delivery, closed = Delivery(city, outages, timing), list[tuple[int, dict[str, bytes]]]()

    def next_batch() -> list[tuple[int, Readings]]:
        pipe.send(closed)
        closed.clear()
        return list(pipe.recv())

    rows = (each for batch in iter(next_batch, []) for each in batch)
    for frame in RecordedFiling(city, timing, kinds, windows).frames(rows):
        sent = group.close(delivery.shipments(frame))
        closed.append((frame.window, {city.gateway_ids[each.gateway]: each.body for each in sent}))
    pipe.send(closed)
