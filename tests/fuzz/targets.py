"""Feeds spoiled input to a decoder and to the code behind it, under caps on memory and on processor time.

    python -m tests.fuzz.targets TARGET SEED CASES

It prints how the cases ended, as JSON. Each target yields one word for each case, and any exception fails.
"""

import asyncio
import json
import logging
import resource
import shutil
import signal
import sqlite3
import sys
import tempfile
import warnings
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections import Counter
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from random import Random

import numpy as np
import psutil
import pytest

from tests.fuzz.mutation import spoil, spoil_bytes
from tests.gateway.opening import ROSTER, START, open_core
from tests.gateway.pole import Pole
from tests.gateway.street import check_report, make_readings, unpack
from tests.publisher import town
from tests.storage import filling
from tests.storage.contract import BASE
from vicinal.api.feed import cursor
from vicinal.core.errors import Damaged, InputError
from vicinal.core.reports.reportcheck import RosterFacts
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.gateway import datagram
from vicinal.node.workers.remap import in_range
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.storage.reader import BlockReader

BYTES_MAX = 512 << 20
"""Beyond what the imports took."""
CASE_S_MAX = 20.0
"""Of processor time, so that a busy machine fails nothing."""


def datagrams(rng):
    """Whatever a gateway hears, it goes on, and makes only reports that a node accepts."""
    while True:
        with tempfile.TemporaryDirectory() as folder:
            core = open_core(Path(folder))
            if rng.random() < 0.7:
                core.clock_check.judge(core.clock.origin, 0.0)
            for now_s in range(START + 1, START + 40):
                sensors = rng.sample(ROSTER.sensors, rng.choice((1, 6)))
                values = make_readings(ROSTER, rng.choice((1, 3)), now_s)[: len(sensors)]
                malformed = core.counters["malformed"]
                core.hear(spoil(datagram.encode(sensors, now_s - 3, values), rng)[:65_507], now_s)
                for _ in range(5):
                    for entry in core.step(now_s)[0]:
                        unpack(entry.report, ROSTER)
                core.tell_troubles(now_s)
                yield "refused" if core.counters["malformed"] > malformed else "taken"


def reports(rng):
    """A report is refused, or else gives sound results, on time or late, and changes no other gateway's."""
    layout = town.make_layout(gateways=4)
    publisher, facts = Publisher(layout, DEFAULT_RULES), RosterFacts.of(layout.city.roster(0))
    others = layout.city.gateway[layout.row_sensor] != 0
    window = town.WINDOW
    while True:
        readings = town.make_readings(layout, window)
        whole = town.reports(layout, readings, [0], window)
        readings[np.random.default_rng(window).random(readings.shape) < 0.1] = np.nan
        try:
            body = spoil(town.report(layout, 0, readings, window), rng)
            if check_report(body, facts, layout.timing, layout.kinds).window != window:
                raise InputError("of another window")
        except InputError:
            yield "refused"
            continue
        bodies, before = in_range([body], layout)[0], publisher.build(window, None, whole, [])
        for parts in (
            publisher.build(window, before, bodies, []),
            publisher.build(window, None, whole + bodies, []),
        ):
            block = codec.decode(*parts)
            assert (block.sensors.mean == codec.decode(*before).sensors.mean)[others].all()
            for row in town.seen_by_reader(layout, block).values():
                assert (
                    row["status"] == "unknown" or -np.inf < row["lo"] <= row["mean"] <= row["hi"] < np.inf
                ), row
        assert not publisher.errors.total() and not publisher.skipped_reports
        window += 1
        yield "taken"


def rows(rng):
    """Any field of any stored row takes any value. The store says so or is right, and can be refilled."""
    with tempfile.TemporaryDirectory() as folder:
        original, data = Path(folder, "original"), Path(folder, "data")
        asyncio.run(_fill(original))
        while True:
            shutil.copytree(original, data)
            _spoil_a_row(rng.choice(sorted(data.rglob("*.db"))), rng)
            with closing(BlockReader(data, filling.CELL)) as reader:
                for value in filling.VALUES:
                    with suppress(Damaged):
                        assert reader.value(value.window) in (value, None)
                with suppress(Damaged):
                    assert set(reader.reports(BASE + 30)) <= {each.body for each in filling.REPORTS}
            yield "refused" if asyncio.run(filling.recover(data))[1] else "taken"
            shutil.rmtree(data)


async def _fill(folder):
    await (await filling.fill(folder)).close()


def _spoil_a_row(path, rng):
    with closing(sqlite3.connect(path, isolation_level=None)) as database, suppress(sqlite3.IntegrityError):
        tables = database.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
        found = database.execute(f"SELECT * FROM {(table := rng.choice(tables)[0])}")
        row, at = rng.choice(found.fetchall()), rng.randrange(len(found.description))
        odd = rng.choice((None, "", "text", b"", b"abc", 0.5, 1e300, 0, -1, 2**40, 2**63 - 1, -(2**63)))
        if rng.random() < 0.6 and isinstance(row[at], bytes | int):
            odd = (
                spoil_bytes(row[at], rng) if isinstance(row[at], bytes) else row[at] ^ 1 << rng.randrange(63)
            )
        database.execute(f"UPDATE {table} SET {found.description[at][0]} = ? WHERE crc = ?", (odd, row[0]))


def gateway_files(rng):
    """With any of its files spoiled, a gateway starts, misdates nothing, and reports what it hears."""
    while True:
        with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
            pole = Pole(Path(folder), patch, Timing(10, 1))
            _live(pole, 20)
            pole.error_s = rng.choice((0, 3600))
            _live(pole, 12, online=False)
            pole.post([("s001", int(pole.true_s) - 100, _level(pole.true_s - 100))])
            path = rng.choice([path for path in sorted(Path(folder).rglob("*")) if path.is_file()])
            path.write_bytes(spoil_bytes(path.read_bytes(), rng))
            pole.start() if rng.random() < 0.5 else pole.cut_power()
            pole.error_s = 0
            _live(pole, 50)
            pole.place_withheld()
            pole.run(1)
            for (_, window), (_, mean) in pole.published.items():
                assert abs(mean - _level(10 * window + 5)) < 0.1, (path.name, window, mean)
            assert pole.result("s000", pole.true_s - 20), path.name
            yield "taken"


def _level(time_s):
    return 20 + (time_s - START) / 100


def _live(pole, seconds, online=True):
    """One sensor, which shares the gateway's clock, is faster than the period."""
    for _ in range(2 * seconds):
        pole.send("s000", pole.true_s + pole.error_s, [_level(pole.true_s)])
        pole.run(0.5, online)
        if online:
            pole.prove()


def cursors(rng):
    """A reader's cursor is understood or refused."""
    had = cursor.Snapshot(100, [(4, 77), (28, 99)], 100)
    text = cursor.encode("site", cursor.Place({"p1-c1": cursor.Position(101, had, had)}, (90, "p1-c1")))
    while True:
        try:
            cursor.decode("site", urlsafe_b64encode(spoil(urlsafe_b64decode(text + b"=="), rng)).decode())
        except InputError:
            yield "refused"
        else:
            yield "taken"


TARGETS = {target.__name__: target for target in (datagrams, reports, rows, gateway_files, cursors)}


def _give_up(*_):
    raise SystemExit(f"one case took over {CASE_S_MAX} s")


def main(name, seed, cases):
    warnings.simplefilter("error")
    logging.disable(logging.WARNING)
    resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + BYTES_MAX,) * 2)
    signal.signal(signal.SIGPROF, _give_up)
    signal.setitimer(signal.ITIMER_PROF, CASE_S_MAX)
    ends = Counter()
    for end in islice(TARGETS[name](Random(int(seed))), int(cases)):
        ends[end] += 1
        signal.setitimer(signal.ITIMER_PROF, CASE_S_MAX)
    print(json.dumps(ends))


if __name__ == "__main__":
    main(*sys.argv[1:])
