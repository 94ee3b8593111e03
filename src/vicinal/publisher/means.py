"""Keeps the means that sensors give over several windows, in the block of the last of those."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.channels import has_leq
from vicinal.core.reports.report import Report, error_sds, received_counts
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.publisher.observations import GainsAndOffsets
from vicinal.results.block import Block, PeriodMeans
from vicinal.results.columns import rounded_up

RELAYED_RANK = -(1 << 40)
"""Added to a relayed mean's `received`, so that any from its own gateway goes before it."""


def with_means(
    block: Block, reports: Sequence[tuple[int, Report, bool]], configuration: CellConfiguration
) -> Block:
    """Adds the means in these gateways' reports. As with readings, only a later report replaces one."""
    if not reports:
        return block
    window, before = block.summary.window, [block.means] if block.means else []
    calibration, in_order = configuration.calibration(window), sorted(reports, key=msgspec.msgpack.encode)
    given = _joined([_means_in(*each, configuration, calibration) for each in in_order])
    muted = configuration.muted(window)[configuration.layout.row_sensor[given.row]]
    known = _joined([*before, replace(given, suspect=given.suspect | muted)])
    order = np.lexsort((-known.received, known.row))  # Ties keep their order.
    rows, firsts = np.unique(known.row[order], return_index=True)
    if not len(rows):
        return block
    means = PeriodMeans(**{name: column[order[firsts]] for name, column in vars(known).items()})
    version = np.maximum.reduceat(known.version[order], firsts) + (means.version == 0)
    return replace(block, means=replace(means, version=version))


def sound_means(block: Block, layout: Layout) -> tuple[Ints, Floats, Ints] | None:
    """The block's plain means that are not suspect, as `Observations.means` has them."""
    if (means := block.means) is None:
        return None
    kept = (means.row < layout.owned) & ~means.suspect
    return means.row[kept], means.mean[kept], means.windows[kept]


def _means_in(
    gateway: int,
    report: Report,
    relayed: bool,
    configuration: CellConfiguration,
    calibration: GainsAndOffsets | None,
) -> PeriodMeans:
    """The report's means for the cell's own sensors, at version zero."""
    layout = configuration.layout
    sensors = layout.city.members[gateway]
    kinds = layout.city.kind[sensors]
    with_leq = np.flatnonzero(has_leq(layout.kinds)[kinds])
    sd, leq_sd = error_sds(report, kinds, layout.timing.readings), np.zeros(len(with_leq))
    leq_sd[sd[with_leq] > 0] = np.frombuffer(report.leq_sds, "<f4")

    place = np.concatenate([np.arange(len(sensors)), with_leq])
    leq_rows = layout.owned + layout.row_sensor[layout.owned :].searchsorted(sensors[with_leq])
    mean, sd = np.frombuffer(report.means + report.leqs, "<f4"), np.concatenate([sd, leq_sd])
    if calibration:
        gain, offset = (each[sensors[place]] for each in calibration)
        mean, sd = gain * mean + offset, gain * sd
    windows = np.frombuffer(report.periods_s, "<u4")[place] // layout.timing.window_s
    received = received_counts([report])[place]
    kept = (windows > 0) & (received > 0) & (sensors[place] < layout.owned)
    return PeriodMeans(
        row=np.concatenate([sensors, leq_rows])[kept].astype(np.int32),
        windows=windows[kept].astype(np.uint16),
        mean=mean[kept].astype(np.float32),
        sd=rounded_up(sd[kept]),
        suspect=np.isin(place[kept], np.frombuffer(report.suspects, "<u2")),
        version=np.zeros(np.count_nonzero(kept), np.uint32),
        received=received[kept] + (RELAYED_RANK if relayed else 0),
    )


def _joined(parts: Sequence[PeriodMeans]) -> PeriodMeans:
    return PeriodMeans(
        **{name: np.concatenate([vars(each)[name] for each in parts]) for name in vars(parts[0])}
    )
