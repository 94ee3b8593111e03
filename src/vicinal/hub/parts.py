"""Gives groups' reports their `Report.parts`, by which the nodes add readings that a hub's log lacks."""

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.quantities.channels import has_leq
from vicinal.core.reports.report import FORMAT, REPORT_BYTES_MAX, decode_report, has_part, part_type
from vicinal.core.reports.report_columns import Columns
from vicinal.core.timing import Timing
from vicinal.hub.lists import Index, places_in
from vicinal.hub.readings import Readings
from vicinal.hub.summary import are_possible


def with_parts(
    bodies: list[bytes], index: Index, groups: Ints, readings: Readings, timing: Timing
) -> list[bytes]:
    """`bodies` are what `reports_of` made of these groups and readings."""
    if timing.readings == 1 or not bodies:
        return bodies
    columns = Columns([decode_report(each) for each in bodies], timing.readings)
    rows, is_part = index.rows_in(groups), has_part(columns.counts, timing.readings)
    leqs = np.full(len(rows), np.nan, "<f4")
    leqs[has_leq(index.kinds)[index.codes[rows]]] = columns.leqs
    # A hub imputes nothing, so a report's figures are those of the readings alone.
    parts = np.zeros(np.count_nonzero(is_part), part_type(timing.readings))
    parts["mean"], parts["leq"] = columns.means[is_part], leqs[is_part]
    readings = readings.at(are_possible(readings.key, readings.value, index.kinds))
    places, is_found = places_in(rows[is_part], index.rows_of(readings.key)[0])
    periods = readings.ms[is_found] // (1000 * timing.period_s)
    bits = (0x80 >> periods % 8).astype(np.uint8)
    np.bitwise_or.at(parts["periods"], (places[is_found], periods // 8), bits)
    each_groups = np.split(parts, rows[is_part].searchsorted(index.starts[groups[1:]]))
    return [
        msgspec.msgpack.encode(msgspec.structs.replace(report, format=FORMAT, parts=own.tobytes()))
        if 0 < own.nbytes <= REPORT_BYTES_MAX - len(body)
        else body
        for body, report, own in zip(bodies, columns.reports, each_groups, strict=True)
    ]
