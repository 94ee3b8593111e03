"""The results of derived kinds, from those of temperature and humidity.

A bound is the formula's whole range over both of theirs. So it holds however their errors are correlated,
which no model here knows. See `journal/heat-plans.md`.
"""

from collections.abc import Callable
from dataclasses import fields, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.heat import FORMULAS, HEAT_INDEX_FROM_C
from vicinal.core.quantities.kinds import DERIVED_FROM, Kinds
from vicinal.core.settings.layout import Layout
from vicinal.results.block import DistrictRows, SensorRows, Summary, View

CURVE_STEPS = 16
"""A place's curve is rounded up to so many steps an octave, so that many places share one."""
_SIDES = np.array([[-1.0], [1.0]])
_COLUMNS = tuple(each.name for each in fields(DistrictRows) if each.name != "limits")


def derived_value(kinds: Kinds, channel: Ints, temperature: Floats, humidity: Floats) -> Floats:
    """The first axis of each array has the rows."""
    values = np.empty(np.broadcast_shapes(temperature.shape, humidity.shape))
    for spec in kinds.derived:
        ours = channel == spec.code
        values[ours] = FORMULAS[spec.name](temperature[ours].astype(float), humidity[ours].astype(float))
    return values


def derived_offsets(kinds: Kinds, channel: Ints, means: Floats, offsets: Floats) -> Floats:
    """(rows, 2, knots), from the two kinds' `means`, (2, rows), and `offsets`, (2, rows, 2, knots).

    The formulas are smooth and nearly monotonic but for the heat index's steps, so it tries the ends and the
    middle of each bound, and both sides of the one step that goes down as it gets warmer.
    """
    found = np.zeros(offsets.shape[1:])
    if not len(rows := np.flatnonzero((offsets > 0).any((0, 2, 3)) & np.isfinite(means).all(0))):
        return found
    middle, limits = means[:, rows, None, None], limits_of(kinds)[list(DERIVED_FROM), :, None, None, None]
    low, high = np.minimum(middle, limits[:, 0]), np.maximum(middle, limits[:, 1])
    ends = np.clip(middle + _SIDES * offsets[:, rows], low, high)
    temperature, humidity = np.concatenate([ends, np.broadcast_to(middle, ends[:, :, :1].shape)], axis=2)
    step = np.clip(HEAT_INDEX_FROM_C + 1e-9 * _SIDES, temperature[:, :1], temperature[:, 1:2])
    temperature = np.concatenate([temperature, step], axis=1)
    values = derived_value(kinds, channel[rows], temperature[:, :, None], humidity[:, None])
    reach = np.stack([-values.min((1, 2)), values.max((1, 2))], axis=1) - _SIDES * values[:, 2, 2:]
    found[rows] = np.maximum.accumulate(reach, axis=-1)
    return found


def derived_shift(kinds: Kinds, channel: Ints, means: Floats, shifts: Floats) -> Floats:
    """As `derived_offsets`, for one shift down and one up: (2, rows, 2) gives (rows, 2)."""
    return derived_offsets(kinds, channel, means, shifts[..., None])[..., 0]


def measured(summary: Summary, layout: Layout) -> Summary:
    """The summary without its derived rows."""
    if (size := len(layout.total_size)) == len(summary.districts.mean):
        return summary
    return _in_each_view(summary, lambda rows, _: _by_column(rows, lambda _, column: column[:size]))


def with_derived(summary: Summary, layout: Layout, before: Summary | None = None) -> Summary:
    """Appends the derived rows. In a revision, those whose sources kept their versions stay as `before`."""
    sources, size = layout.published.sources, len(layout.total_size)
    if not sources.size:
        return summary

    def extended(rows: DistrictRows, view: View) -> DistrictRows:
        added = _district_rows(layout, rows)
        if before:
            old = _by_column(before.view(view), lambda _, column: column[size:])
            changed = (rows.version != before.view(view).version[:size])[sources].any(0)
            old = replace(old, version=old.version + changed, likely_offsets=old.likely().offsets)
            for name in (name for name in _COLUMNS if vars(added)[name] is not None):
                vars(added)[name][~changed] = vars(old)[name][~changed]
            added = replace(added, version=old.version)
        return _by_column(rows, lambda name, own: np.concatenate([own, vars(added)[name].astype(own.dtype)]))

    return _in_each_view(summary, extended)


def _district_rows(layout: Layout, rows: DistrictRows) -> DistrictRows:
    sources = layout.published.sources
    reason, means = _known(rows.reason[sources], rows.mean[sources])
    given = layout.kinds, layout.published.channel[len(layout.total_size) :], means
    offsets, likely = (derived_offsets(*given, each.offsets[sources]) for each in (rows, rows.likely()))
    return DistrictRows(
        mean=derived_value(*given[:2], *means),
        count=rows.count[sources].sum(0),
        reason=reason,
        suspect=np.asarray(rows.suspect[sources].any(0)),
        version=rows.version[sources].max(0),
        offsets=offsets,
        fleeting_sd=derived_shift(*given, rows.fleeting_sd[sources, None].repeat(2, -1)).mean(1),
        likely_offsets=np.minimum(likely, offsets),
    )


def derived_spots(layout: Layout, by_channel: list[SensorRows]) -> list[SensorRows]:
    """The rows of some spots for each derived kind, from theirs for each of `Layout.channels`."""
    found = []
    for channel in layout.place_channels[len(layout.channels) :].tolist():
        pair = [by_channel[at] for at in layout.channels.searchsorted(DERIVED_FROM).tolist()]
        reason, means = _known(
            *(np.array([vars(each)[name] for each in pair]) for name in ("reason", "mean"))
        )
        given = layout.kinds, np.full(len(reason), channel), means
        bound, likely = (
            derived_offsets(
                *given, np.array([each.sd[:, None, None] * each.curves[each.shape] for each in two])
            )
            for two in (pair, [each.likely() for each in pair])
        )
        rows = _on_curves(bound, np.minimum(likely, bound))
        found.append(replace(rows, mean=derived_value(*given[:2], *means).astype(np.float32), reason=reason))
    return found


def _on_curves(bound: Floats, likely: Floats) -> SensorRows:
    """Rows with at least these offsets."""
    sd = bound[:, :, KNOTS // 2].mean(1).astype(np.float32)
    ratios = np.stack([bound, likely], axis=1) / np.where(sd > 0, sd, 1)[:, None, None, None]
    steps = np.ceil(CURVE_STEPS * np.log2(np.maximum(ratios, 1e-3)))
    distinct, shape = np.unique(steps, axis=0, return_inverse=True)
    curves = np.exp2(distinct / CURVE_STEPS).astype(np.float32)
    rows = SensorRows.unknown(len(sd), Reason.KNOWN)
    return replace(
        rows, sd=sd, shape=shape.astype(np.uint16), curves=curves[:, 0], likely_curves=curves[:, 1]
    )


def _known(reasons: Ints, means: Floats) -> tuple[Ints, Floats]:
    """Why each pair is unknown, and its means, which are then NaN."""
    reason = np.where(reasons[0] != Reason.KNOWN.value, reasons[0], reasons[1])
    return reason, np.where(reason == Reason.KNOWN.value, means.astype(float), np.nan)


def _in_each_view(summary: Summary, change: Callable[[DistrictRows, View], DistrictRows]) -> Summary:
    return replace(
        summary,
        districts=change(summary.districts, View.READ),
        screened=summary.screened and change(summary.screened, View.SCREENED),
        first=summary.first and change(summary.first, View.FIRST),
    )


def _by_column(rows: DistrictRows, change: Callable[[str, NDArray[Any]], NDArray[Any]]) -> DistrictRows:
    held = vars(rows)
    return replace(rows, **{name: change(name, held[name]) for name in _COLUMNS if held[name] is not None})
