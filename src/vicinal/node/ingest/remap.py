"""Rewrites a report that a gateway made under one roster, for the roster that applied in its window."""

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.channels import has_leq
from vicinal.core.kinds import Kinds
from vicinal.core.report import Report, lower_triangle
from vicinal.core.roster import Roster


def translated(report: Report, made_for: Roster, roster: Roster, readings: int, kind_table: Kinds) -> bytes:
    """A sensor that both have, with the same kind, keeps all its figures. Others in `roster` are silent.

    The report has passed its check. Rosters are sorted, so the sensors that stay keep their order.
    """
    old, new = (list(zip(each.sensors, each.kinds, strict=True)) for each in (made_for, roster))
    shared = set(old) & set(new)
    kept, filled = (np.array([sensor in shared for sensor in each]) for each in (old, new))
    old_kinds, new_kinds = np.array(made_for.kinds), np.array(roster.kinds)
    old_leq, new_leq = has_leq(kind_table)[old_kinds], has_leq(kind_table)[new_kinds]
    counts = np.frombuffer(report.counts, "<u2")
    part_filled = (counts > 0) & (counts < readings)
    suspect = np.zeros(len(new), bool)
    suspect[filled] = np.isin(np.flatnonzero(kept), np.frombuffer(report.suspects, "<u2"))
    return msgspec.msgpack.encode(
        msgspec.structs.replace(
            report,
            roster=roster.digest(),
            counts=_moved(report.counts, "<u2", kept, filled, 0),
            means=_moved(report.means, "<f4", kept, filled, np.nan),
            leqs=_moved(report.leqs, "<f4", kept[old_leq], filled[new_leq], np.nan),
            suspects=np.flatnonzero(suspect).astype("<u2").tobytes(),
            covariance=_covariance(report.covariance, old_kinds[part_filled], kept[part_filled]),
            leq_sds=np.frombuffer(report.leq_sds, "<f4")[kept[part_filled & old_leq]].tobytes(),
            rejected=report.rejected and _moved(report.rejected, "<u2", kept, filled, 0),
        )
    )


def _moved(data: bytes, dtype: str, kept: Bools, filled: Bools, silent: float) -> bytes:
    values = np.full(len(filled), silent, dtype)
    values[filled] = np.frombuffer(data, dtype)[kept]
    return values.tobytes()


def _covariance(data: bytes, kinds: Ints, kept: Bools) -> bytes:
    """`kinds` and `kept` are of the part-filled sensors."""
    wanted = [np.zeros(0, bool)]
    for kind in np.unique(kinds):
        stays = kept[kinds == kind]
        rows, columns = lower_triangle(len(stays))
        wanted.append(stays[rows] & stays[columns])
    return bytes(np.frombuffer(data, "<f4")[np.concatenate(wanted)].tobytes())
