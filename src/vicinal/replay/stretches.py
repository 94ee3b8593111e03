"""Builds a long run of windows on many cores.

One process screens and absorbs every window, and estimates none. Each *stretch* of windows is built in full
by a copy of its publisher, which so starts with all the history, habits and suspects that a replay would
have. Only the fitted parameters differ, since that process learns once a stretch.
"""

import multiprocessing
import os
import pickle
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import NamedTuple, TypeVar

from vicinal.core.errors import VicinalError
from vicinal.publisher.publisher import Publisher
from vicinal.results.block import Block

T = TypeVar("T")

STRETCH = 48
"""In windows."""


class Heard(NamedTuple):
    """One cell's reports of one window."""

    window: int
    own: list[bytes]
    halo: list[bytes]


def in_stretches(
    publishers: Sequence[Publisher],
    windows: Iterator[list[Heard]],
    finish: Callable[[Block], T],
    workers: int,
) -> Iterator[tuple[int, T]]:
    """Each cell's blocks in order, with its number. `workers` changes no result. They call `finish`.

    The blocks' alerts and outages mean nothing, since each stretch begins those afresh.
    """
    running: deque[tuple[int, Future[list[T]]]] = deque()
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _follow_parent)

    def collected(left: int) -> Iterator[tuple[int, T]]:
        while running and (len(running) > left or running[0][1].done()):
            cell, built = running.popleft()
            yield from ((cell, each) for each in built.result())

    try:
        # A young model changes quickly, so the first stretch is learned from in full.
        for cells in islice(windows, STRETCH):
            for cell, heard in enumerate(cells):
                yield cell, finish(_published(publishers[cell], heard))
        for first in windows:
            models = list(map(_models_of, publishers))
            stretch = [_followed(publishers, cells) for cells in chain([first], islice(windows, STRETCH - 1))]
            for cell, publisher in enumerate(publishers):
                own = [cells[cell] for cells in stretch]
                running.append((cell, pool.submit(_build, models[cell], own, finish)))
                publisher.learn()
                yield from collected(left=workers)
        yield from collected(left=0)
    except BrokenProcessPool as error:
        raise VicinalError("a worker process of the replay ended early") from error
    finally:
        pool.shutdown(cancel_futures=True)


def _published(publisher: Publisher, heard: Heard) -> Block:
    publisher.absorb_block(block := publisher.first(*heard), heard.halo)
    publisher.learn()
    return block


def _followed(publishers: Sequence[Publisher], cells: list[Heard]) -> list[Heard]:
    for publisher, heard in zip(publishers, cells, strict=True):
        publisher.follow(*heard)
    return cells


def _models_of(publisher: Publisher) -> bytes:
    """Pickled, since a snapshot rounds some state and omits some."""
    mutes = tuple(publisher.configuration.later_mutes())  # That is a method of the whole site.
    configuration = replace(publisher.configuration, later_mutes=partial(tuple, mutes))
    return pickle.dumps((configuration, publisher.estimator, publisher.screen))


def _build(models: bytes, stretch: list[Heard], finish: Callable[[Block], T]) -> list[T]:
    configuration, estimator, screen = pickle.loads(models)
    publisher = Publisher(configuration.layout, rules=())
    publisher.configuration, publisher.estimator, publisher.screen = configuration, estimator, screen
    return [finish(_published(publisher, heard)) for heard in stretch]


def _follow_parent() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    """A pool's idle worker would otherwise outlive a parent that is killed."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
