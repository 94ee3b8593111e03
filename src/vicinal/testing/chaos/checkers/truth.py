"""What a window's results should be, from the sensors' readings and the gateways' spools."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.heat import FORMULAS
from vicinal.core.quantities.kinds import HUMIDITY, Kind
from vicinal.core.reports.report import Outcome, decode_report, has_part, part_type, received_counts
from vicinal.testing.chaos.checkers.observations import Things
from vicinal.testing.chaos.history import Sent


class Expected(NamedTuple):
    """What each thing's result should be. The arrays add up over windows."""

    readings: Floats
    """How many make it exact."""
    total: Floats
    energy: Floats
    sent: Floats
    """The readings that were spooled, each counted once."""
    acknowledged: Floats


def expect(
    things: Things,
    truth: Floats,
    sent: Sequence[Sent] | None,
    counts: Callable[[Sent], bool],
    listed: Bools,
    window_s: int,
) -> Expected:
    """`truth` is (sensors, readings). `sent` is None for a window that was on disk before the run.

    `counts` says whether an acknowledgement came early enough to be checked. `listed` says which sensors
    the window's list has.
    """
    city, values = things.city, truth.astype(np.float64)
    readings = np.full(len(city), float(truth.shape[1]))
    stored = [each for each in sent or () if each.outcome is Outcome.STORED and counts(each)]
    acknowledged, _ = _distinct(things, stored, truth.shape[1])
    spooled = readings.copy() if sent is None else _distinct(things, sent, truth.shape[1])[1]
    longer = things.gives_means[: len(city)] & (city.period_s > window_s)
    spooled[longer] = acknowledged[longer] = 0  # Such a mean is in no window's result.
    energy = (10 ** (np.minimum(values, 200) / 10)).sum(axis=1)
    columns = []
    for of_sensors in (readings, values.sum(axis=1), energy, spooled, acknowledged):
        column = np.bincount(
            things.district_of, of_sensors * (listed & ~city.is_evidence), things.count
        ).astype(np.float64)
        column[: len(city)] = of_sensors * listed
        for derived in things.derived.values():
            column[derived] = column[things.sources].sum(axis=0)
        columns.append(column)
    expected = Expected(*columns)
    means = expected.total[things.sources] / expected.readings[things.sources]
    for name, derived in things.derived.items():
        expected.total[derived] = FORMULAS[name](*means) * expected.readings[derived]
    return expected


def corrected_again(things: Things, sent: Sequence[Sent]) -> list[int]:
    """The things with a reading that two of a window's reports share, and correct by different humidities."""
    city, seen = things.city, defaultdict[tuple[int, int], set[int]](set)
    for each in sent if HUMIDITY in city.kind else ():
        heard = dict(zip(*(column.tolist() for column in _heard(things, each)), strict=True))
        for wet in (sensor for sensor in heard if city.kind[sensor] == HUMIDITY):
            smoke = city.key_index[city.sensor_ids[wet], Kind.PM25]
            seen[smoke, heard[smoke]].add(heard[wet])
    sensors = [sensor for (sensor, count), humidities in seen.items() if count and len(humidities) > 1]
    return sensors + [things.district_of.item(each) for each in sensors if not city.is_evidence[each]]


def _distinct(things: Things, sent: Sequence[Sent], readings: int) -> tuple[Floats, Floats]:
    """For each sensor, the fewest and the most readings that these reports may count for.

    That is those of its fullest report, and one for each further period that another names. The two differ
    only for a sum that covers the window and has two readings in a period, since that may stay partial.
    """
    (fullest, further), overlaps = np.zeros((2, len(things.city))), np.zeros(len(things.city), bool)
    parts = defaultdict[int, list[tuple[int, int]]](list)
    for each in sent:
        members, heard = _heard(things, each)
        fullest[members] = np.maximum(fullest[members], heard)
        if (report := decode_report(each.report)).parts:
            stamped = np.frombuffer(report.parts, part_type(readings))["periods"]
            overlaps[members] |= received_counts([report]) > heard
            for at, bits in zip(np.flatnonzero(has_part(heard, readings)), stamped, strict=True):
                parts[members.item(at)].append((heard.item(at), int.from_bytes(bits.tobytes())))
    for sensor, its in parts.items():
        (largest, taken), *others = sorted(its, reverse=True)
        # A fuller report that names no periods may have any of them.
        for count, periods in others if largest == fullest[sensor] else ():
            if new := periods & ~taken:
                further[sensor] += min(count, new.bit_count())
                overlaps[sensor] |= new != periods
                taken |= periods
    most = np.minimum(fullest + further, readings)
    return np.minimum(most, readings - overlaps * (further > 0)), most


def _heard(things: Things, sent: Sent) -> tuple[Ints, Ints]:
    """A report's sensors, and their counts."""
    members = things.city.members[things.city.gateway_index[sent.gateway]]
    heard = np.frombuffer(decode_report(sent.report).counts, "<u2")
    return members[~things.spare[members]] if len(heard) < len(members) else members, heard
