"""The gateways and hubs of a replay: their production code, here or in worker processes."""

import math
import multiprocessing
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import replace
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import VicinalError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.groups import is_group
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator, Tallied
from vicinal.gateway.windowing.arrivals import Arrivals
from vicinal.gateway.windowing.means import MeanSensors
from vicinal.gateway.windowing.sheet import Sheet, complete_rows
from vicinal.recording.delivery import Shipment, deliveries
from vicinal.recording.source import Frame, Source
from vicinal.replay.hubs import HubSummary


class SentReport(NamedTuple):
    """An encoded report, and when it reaches the centre."""

    tick: int
    """The first window by whose close the report has arrived."""
    gateway: int
    body: bytes


class GatewayGroup:
    """Some gateways, which keep what they have learned from window to window."""

    def __init__(self, rosters: dict[int, Roster], timing: Timing, kind_table: Kinds) -> None:
        self._on_hubs = {
            gateway: HubSummary(roster, timing, kind_table)
            for gateway, roster in rosters.items()
            if is_group(roster.gateway)
        }
        self._aggregators = {
            gateway: Aggregator(roster, timing, kind_table) for gateway, roster in rosters.items()
        }
        self._arrivals = {
            gateway: Arrivals(len(each.sensors), timing, each.traits) for gateway, each in rosters.items()
        }
        self._means = {gateway: MeanSensors(roster, timing) for gateway, roster in rosters.items()}
        self._closed = dict.fromkeys(rosters, -1)
        self._window_s = timing.window_s

    def close(self, shipments: list[Shipment]) -> list[SentReport]:
        return [
            SentReport(math.ceil(each.arrival_s / self._window_s) - 1, each.gateway, body)
            for each in shipments
            if each.gateway in self._aggregators and (body := self._report(each))
        ]

    def _report(self, shipment: Shipment) -> bytes | None:
        """Closes one window.

        Like a live gateway, it sends an empty report while its sensors are only slow.
        """
        gateway, window, _, readings, tallied = shipment
        aggregator, arrivals = self._aggregators[gateway], self._arrivals[gateway]
        if window > self._closed[gateway]:
            self._closed[gateway], close_s = window, (window + 1) * self._window_s
            arrivals.note(np.flatnonzero((readings == readings).any(axis=1)), close_s, close_s, close_s)
            arrivals.close(window, readings, close_s)
        if gateway in self._on_hubs and not tallied and not np.isnan(readings).all():
            return self._on_hubs[gateway].report(window, readings)
        readings, periods_s = self._means[gateway].spread(window, readings)
        body = aggregator.close(window, readings, periods_s=periods_s)
        if body and tallied:
            own, counts = (
                {row: Tallied(*each) for row, each in tallied.items()},
                np.isfinite(readings).sum(axis=1),
            )
            body = aggregator.amended(body, own, np.zeros(len(readings), bool), counts)
        if body and not complete_rows(readings).all():
            body = aggregator.with_parts(body, replace(Sheet.blank(readings.shape), values=readings))
        return aggregator.silence(window) if body is None and arrivals.any_in_touch(window) else body


def sent_reports(
    source: Source, timing: Timing, kind_table: Kinds, gateways: list[int], workers: int = 0
) -> Iterator[tuple[Frame, list[SentReport]]]:
    """Each window with its reports. Workers close the next window while the caller is busy with this one."""
    rosters = {gateway: source.city.roster(gateway) for gateway in gateways}
    if not workers:
        group = GatewayGroup(rosters, timing, kind_table)
        yield from ((frame, group.close(shipments)) for frame, shipments in deliveries(source, timing))
        return
    try:
        with ExitStack() as stack:
            pipes = [start_worker(stack, _work) for _ in range(workers)]
            for number, pipe in enumerate(pipes):
                pipe.send(
                    ({g: each for g, each in rosters.items() if g % workers == number}, timing, kind_table)
                )
            yield from _one_window_ahead(deliveries(source, timing), pipes)
    except (EOFError, ConnectionError) as error:
        raise VicinalError("a worker process of the replay ended early") from error


def _one_window_ahead(
    windows: Iterator[tuple[Frame, list[Shipment]]], pipes: list[Connection]
) -> Iterator[tuple[Frame, list[SentReport]]]:
    def answers() -> list[SentReport]:
        return [sent for pipe in pipes for sent in pipe.recv()]

    waiting: Frame | None = None
    for frame, shipments in windows:
        done = [] if waiting is None else [(waiting, answers())]
        for number, pipe in enumerate(pipes):
            pipe.send(_packed([each for each in shipments if each.gateway % len(pipes) == number]))
        waiting = frame
        yield from done
    if waiting is not None:
        yield waiting, answers()


def _packed(shipments: list[Shipment]) -> tuple[list[tuple[object, ...]], Ints, Floats]:
    """Joins the shipments' readings, since one array crosses a pipe much faster than hundreds."""
    ends = np.cumsum([len(each.readings) for each in shipments], dtype=np.int64)
    readings = np.concatenate([each.readings for each in shipments]) if shipments else np.empty(0)
    return [(*each[:3], each.tallied) for each in shipments], ends, readings


def start_worker(stack: ExitStack, work: Callable[[Connection], None]) -> Connection:
    """Starts a worker that ends when its pipe closes, so that it cannot outlive this process."""
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    worker = context.Process(target=_until_closed, args=(work, theirs), daemon=True)
    worker.start()
    theirs.close()
    stack.callback(worker.join)
    return stack.enter_context(ours)


def _until_closed(work: Callable[[Connection], None], pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with suppress(EOFError, ConnectionError):
        work(pipe)


def _work(pipe: Connection) -> None:
    group = GatewayGroup(*pipe.recv())
    while True:
        heads, ends, readings = pipe.recv()
        parts = zip(heads, np.split(readings, ends), strict=False)
        pipe.send(
            group.close(
                [Shipment(gateway, window, at_s, part, own) for (gateway, window, at_s, own), part in parts]
            )
        )
