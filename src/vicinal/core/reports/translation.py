"""Rewrites a report for another roster."""

from collections.abc import Collection

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.quantities.channels import has_leq
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import Report, has_part, lower_triangle, part_filled, part_type
from vicinal.core.sensors.roster import Roster

Key = tuple[str, int]
"""A sensor's id and kind."""


def translated(
    report: Report,
    made_for: Roster,
    roster: Roster,
    readings: int,
    kind_table: Kinds,
    dropped: Collection[Key] = (),
    made_with: Kinds | None = None,
) -> bytes:
    """A sensor that both rosters have keeps all its figures, unless `dropped`. Others in `roster` are silent.

    The report has passed its check. Rosters are sorted, so the sensors that stay keep their order.
    `made_with` is the report's own table of kinds, if `kind_table` may not have its codes.
    """
    old, new = (list(zip(each.sensors, each.kinds, strict=True)) for each in (made_for, roster))
    shared = set(old).intersection(new).difference(dropped)
    kept, filled = (np.array([sensor in shared for sensor in each]) for each in (old, new))
    old_kinds, new_kinds = np.array(made_for.kinds), np.array(roster.kinds)
    old_leq, new_leq = has_leq(made_with or kind_table)[old_kinds], has_leq(kind_table)[new_kinds]
    part = part_filled([report], counts := np.frombuffer(report.counts, "<u2"), readings)
    parts = np.frombuffer(report.parts, part_type(readings))
    return msgspec.msgpack.encode(
        msgspec.structs.replace(
            report,
            gateway=roster.gateway,
            roster=roster.digest(),
            counts=_moved(report.counts, "<u2", kept, filled, 0),
            means=_moved(report.means, "<f4", kept, filled, np.nan),
            leqs=_moved(report.leqs, "<f4", kept[old_leq], filled[new_leq], np.nan),
            suspects=_moved_places(report.suspects, kept, filled),
            short=_moved_places(report.short, kept, filled),
            covariance=_covariance(report.covariance, old_kinds[part], kept[part]),
            leq_sds=np.frombuffer(report.leq_sds, "<f4")[kept[part & old_leq]].tobytes(),
            extra=report.extra and _moved(report.extra, "<u4", kept, filled, 0),
            periods_s=report.periods_s and _moved(report.periods_s, "<u4", kept, filled, 0),
            parts=report.parts and parts[kept[has_part(counts, readings)]].tobytes(),
            rejected=report.rejected and _moved(report.rejected, "<u2", kept, filled, 0),
        )
    )


def _moved(data: bytes, dtype: str, kept: Bools, filled: Bools, silent: float) -> bytes:
    values = np.full(len(filled), silent, dtype)
    values[filled] = np.frombuffer(data, dtype)[kept]
    return values.tobytes()


def _moved_places(data: bytes, kept: Bools, filled: Bools) -> bytes:
    listed = np.isin(np.flatnonzero(kept), np.frombuffer(data, "<u2"))
    return np.flatnonzero(filled)[listed].astype("<u2").tobytes()


def _covariance(data: bytes, kinds: Ints, kept: Bools) -> bytes:
    """`kinds` and `kept` are of the part-filled sensors."""
    wanted = [np.zeros(0, bool)]
    for kind in np.unique(kinds):
        stays = kept[kinds == kind]
        rows, columns = lower_triangle(len(stays))
        wanted.append(stays[rows] & stays[columns])
    return bytes(np.frombuffer(data, "<f4")[np.concatenate(wanted)].tobytes())
