"""Applies the humidity term of calibrations, from the humidity that a device gives in the same report.

A calibration's offset already has the term at `HUMIDITY_ASSUMED`. A report is rewritten to hold the rest, in
the units of the reading, so that later stages need know only of gains and offsets.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.reports.report import (
    SAMPLES_FORMAT,
    Report,
    decode_report,
    error_sds,
    has_part,
    lower_triangle,
    part_type,
    received_counts,
)
from vicinal.core.settings.configuration import HUMIDITY_ASSUMED, CellConfiguration

UNKNOWN_SD = 75.0
"""Of a humidity that did not come. Even a bound at 0.5, which is 0.67 of this, reaches from 0 to 100%."""


def corrected(bodies: Iterable[bytes], configuration: CellConfiguration, window: int) -> Iterable[bytes]:
    if (terms := configuration.humidity_terms(window)) is None:
        return bodies
    layout, city = configuration.layout, configuration.layout.city
    members = {
        (city.gateway_ids[gateway], layout.roster_digests[gateway]): city.members[gateway]
        for gateway in np.unique(city.gateway[terms[2] != 0]).tolist()
    }

    def rewritten(body: bytes) -> bytes:
        try:
            sensors = members[(report := decode_report(body)).gateway, report.roster]
        except (InputError, KeyError):
            return body
        order = sensors.argsort()
        hygrometer = order[sensors[order].searchsorted(layout.hygrometer[sensors])]
        return _corrected(report, city.kind[sensors], hygrometer, terms[:, sensors], layout.timing.readings)

    return list(map(rewritten, bodies))


def _corrected(report: Report, kinds: Ints, hygrometer: Ints, terms: Floats, readings: int) -> bytes:
    """`hygrometer` is the place of each sensor's in the roster, or else its own."""
    gain, offset, humidity_gain = terms
    counts, means = np.frombuffer(report.counts, "<u2"), np.frombuffer(report.means, "<f4")
    periods_s = np.frombuffer(report.periods_s or bytes(len(report.means)), "<u4")
    slope = humidity_gain / gain * (counts > 0)
    heard = (counts[hygrometer] > 0) & (kinds[hygrometer] != kinds) & (periods_s[hygrometer] == periods_s)
    over = np.where(heard, (gain * means + offset)[hygrometer] - HUMIDITY_ASSUMED, 0)
    # More of its humidity makes a report the later one for this sensor too.
    extra = (received := received_counts([report])) - counts + received[hygrometer] * (heard & (slope != 0))
    parts = np.frombuffer(report.parts, part_type(readings)).copy()
    if len(parts):
        # The humidity may be of other seconds than the part's, so no sum of parts is to pass for exact.
        parts["mean"] += (slope * over)[partial := has_part(counts, readings)]
        extra = np.maximum(extra, partial & (slope != 0))
    report = msgspec.structs.replace(
        report,
        parts=parts.tobytes(),
        format=max(report.format, SAMPLES_FORMAT),
        means=(means + slope * over).astype("<f4").tobytes(),
        extra=extra.astype("<u4").tobytes(),
    )
    own_sd = error_sds(report, kinds, readings)
    added_sd = np.abs(slope) * np.where(heard, (gain * own_sd)[hygrometer], UNKNOWN_SD)
    return msgspec.msgpack.encode(_with_errors(report, kinds, own_sd, added_sd) if added_sd.any() else report)


def _with_errors(report: Report, kinds: Ints, own_sd: Floats, added_sd: Floats) -> Report:
    """Neighbours breathe the same air, so what is added is shared. It may also go with a sensor's own."""
    triangles, packed, inexact = np.frombuffer(report.covariance, "<f4"), [], own_sd + added_sd > 0
    for kind in np.unique(kinds[inexact]).tolist():
        own, added = (each[inexact & (kinds == kind)] for each in (own_sd, added_sd))
        matrix = np.outer(added, added) + np.diag(2 * own * added)
        rows, columns = (np.flatnonzero(own)[each] for each in lower_triangle(np.count_nonzero(own)))
        matrix[rows, columns] += triangles[: len(rows)]
        triangles = triangles[len(rows) :]
        packed.append(matrix[lower_triangle(len(own))].astype("<f4").tobytes())
    short = np.flatnonzero(inexact).astype("<u2").tobytes()
    return msgspec.structs.replace(report, covariance=b"".join(packed), short=short)
