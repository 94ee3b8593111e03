"""One cell's window, from stored reports to arrays, three ways. It also checks `check` against `find_faults`.

python arrays.py DIR
"""

import gc
import random
import statistics
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
from vicinal.core.reports.report import decode_report
from vicinal.core.reports.reportcheck import RosterFacts, find_faults
from vicinal.node.workers.remap import in_range
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received
from vicinal.site.site import Site

from columns import (
    FIELDS,
    Columns,
    Pack,
    Scanner,
    Table,
    check,
    decode,
    fill,
    gather,
    ids_of,
    scan_reports,
    spans,
)

folder, WINDOW = Path(sys.argv[1]), 180_000_000
table, site = Table(folder), Site.open(folder)
layout = site.layout(table.cells[0][0], None)
indices, gateways = Indices(layout), np.random.default_rng(0).permutation(np.flatnonzero(table.own[0]))
bodies = [table.report(each, WINDOW) for each in gateways.tolist()]
facts = [
    RosterFacts(table.names[g], int(table.digest[g]), table.rosters[g], table.site) for g in gateways.tolist()
]
packs = [Pack.of(0, 0, WINDOW, gateways[at : at + 400], ids_of(bodies[at : at + 400]), bodies[at : at + 400])
         for at in range(0, len(bodies), 400)]  # fmt: skip
arrays, job = np.zeros((5, len(table.kind)), np.float32), msgspec.msgpack.encode(bodies)


def fixed(report) -> bytes:
    """Six lengths, and then the six arrays, each padded to whole words."""
    fields = [getattr(report, name) for name in FIELDS]
    return np.array(list(map(len, fields)), "<u2").tobytes() + b"".join(
        f + bytes(-len(f) % 4) for f in fields
    )


laid_out = [fixed(decode(body)) for body in bodies]
joined, words = b"".join(laid_out), np.array(list(map(len, laid_out))) // 4


def today():
    received = Received.nothing(indices)
    received.add(WINDOW, in_range(msgspec.msgpack.decode(job), layout)[0])
    return received


def from_packs():
    fill(table, *gather(table, packs, table.own[0]), arrays, True)


def scanner_of(some: list[bytes]) -> Scanner:
    ends = (sizes := np.fromiter(map(len, some), int, len(some))).cumsum()
    return Scanner(b"".join(some), ends - sizes, ends)


def scanned() -> Columns:
    scanner = scanner_of(bodies)
    return Columns.cut(scanner.bytes, scan_reports(table, gateways, scanner)[1], slice(None))


def fixed_columns() -> Columns:
    shorts, starts = np.frombuffer(joined, "<u2"), words.cumsum() - words
    lengths, at, data = shorts[2 * starts[:, None] + np.arange(6)].astype(np.intp).T, starts + 3, []
    for place, each in enumerate(lengths):
        unit = 2 if place in (0, 5) else 4
        data.append(shorts.view(f"<u{unit}")[spans(at * 4 // unit, each // unit)].tobytes())
        at = at + (each + 3) // 4
    return Columns(data, list(lengths))


ways = {
    "worker, today": today,
    "worker, from packs": from_packs,
    "worker, from a fixed layout": lambda: fill(table, gateways, fixed_columns(), arrays, True),
    "columns by msgspec": lambda: Columns.of(list(map(decode, bodies))),
    "columns by scanning": scanned,
    "columns from a fixed layout": fixed_columns,
    "today's find_faults, by 192": lambda: [
        find_faults(
            list(map(decode_report, bodies[at : at + 192])), facts[at : at + 192], layout.timing, layout.kinds
        )
        for at in range(0, len(bodies), 192)
    ],
    "today's find_faults, at once": lambda: find_faults(
        list(map(decode_report, bodies)), facts, layout.timing, layout.kinds
    ),
    "check, at once": lambda: check(table, gateways, scanner_of(bodies)),
}
gc.freeze(), gc.set_threshold(50_000, 20, 100)
times = {name: [] for name in ways}
for _ in range(15):
    for name, way in ways.items():
        began = time.thread_time()
        way()
        times[name].append(time.thread_time() - began)
for name, each in times.items():
    print(f"{name:30} {statistics.median(each) / len(bodies) * 1e6:.2f} us a report")

received, ours = today(), spans(table.start[gateways], table.size[gateways])
theirs = indices.members(np.array([layout.city.gateway_index[table.names[g]] for g in gateways.tolist()]))
assert fixed_columns().data == scanned().data == Columns.of(list(map(decode, bodies))).data
assert (arrays[0, ours] == received.count[theirs]).all()
assert np.array_equal(arrays[1, ours], received.mean[theirs], equal_nan=True)
assert np.allclose(arrays[3, ours], received.sd[theirs], rtol=0.02)

chance, spoilt, kept = random.Random(0), [], list(range(len(bodies))) * 10
for at in kept:
    body = bytearray(bodies[at])
    body[chance.randrange(len(body))] = chance.choice([0, 0x7F, 0xFF, chance.randrange(256)])
    spoilt.append(bytes(body[: chance.randrange(len(body)) if chance.random() < 0.05 else None]))
with np.errstate(all="ignore"):
    sound, _ = check(table, gateways[kept], scanner_of(spoilt))
passed = sound.nonzero()[0].tolist()
reports = [decode_report(spoilt[at]) for at in passed]
faults = find_faults(reports, [facts[kept[at]] for at in passed], layout.timing, layout.kinds)
assert check(table, gateways, scanner_of(bodies))[0].all()
print(
    f"Of {len(spoilt)} spoilt reports, check passes {len(passed)}, and today's code refuses {len(faults)} of those"
)
