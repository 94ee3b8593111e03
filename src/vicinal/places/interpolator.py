"""Result rows for spots, from a block's sensor rows.

A silent neighbour counts at its estimate, and passes on its bound by its weight. That adds, in quadrature, to
what the spot has of its own. A source may stand on the spot, so the nearest one passes on all of it. The
room for an unseen source passes on only as far as such a source reaches.
"""

from dataclasses import dataclass, replace
from enum import Enum, auto

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, offsets_at
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.sensors.places import geocentric_m
from vicinal.core.settings.layout import Layout
from vicinal.estimator.covariance.transforms import ROOT, RootScale, scale_of
from vicinal.places import hot_spots, unsampled
from vicinal.places.kriging import Neighbourhoods
from vicinal.places.surface import RESOLUTION, Network, Surface, summed
from vicinal.results.block import APART, NO_SUSPECTS, SensorRows, Suspects
from vicinal.results.columns import rounded_up
from vicinal.results.derived import derived_spots

STEP, STEPS = 1.2, 64
"""What shapes a curve is rounded up to a power of the first, so that rows share curves."""
NEGLIGIBLE = 0.1
"""A neighbours' share of the bound that is so small beside the spot's own is left out."""
BESIDE = 12
"""A spot is beside so many of its nearest sensors."""
SOURCE_REACH = 3
"""In widths of a source."""
MEAN_STEPS = 32
"""A mean is kept to at least this many steps in its deviation. More digits would double its storage."""
SIDES = np.array([[-1.0], [1.0]])

Spots = dict[int, Neighbourhoods]
"""By the code of the kind."""


class Purpose(Enum):
    """What rows are for, which decides their room for hot spots."""

    RESULT = auto()
    VERDICT = auto()
    """They are `Lenient` at the confidences where there are enough sensors for that."""
    ENDING = auto()
    """They are so at all, with no margin for `unsampled` spots. Such room lasts, so no alert could end."""


@dataclass(frozen=True)
class Field:
    """One channel of one window."""

    spec: KindSpec
    network: Network
    sensors: SensorRows
    surface: Surface | None


class Interpolator:
    """For one layout. It keeps solved weights, so only one thread may use it at a time."""

    def __init__(self, layout: Layout) -> None:
        self._layout, city = layout, layout.city
        xyz_m = geocentric_m(city.lat[: layout.owned], city.lon[: layout.owned])
        kind = city.kind[: layout.owned]
        self._networks = {code: Network(xyz_m[kind == code]) for code in np.unique(kind).tolist()}
        self._rows = {each: np.flatnonzero(layout.row_channel == each) for each in layout.channels.tolist()}

    def spots(self, xyz_m: Floats) -> Spots:
        return {code: network.around(xyz_m) for code, network in self._networks.items()}

    def fields(self, screened: SensorRows, suspects: Suspects = NO_SUSPECTS) -> list[Field]:
        """Learns from a block's screened view, in which none of its `suspects` is evidence."""
        fields, read, kept = (
            [],
            np.full(len(screened.mean), np.nan, np.float32),
            np.isin(suspects.cause, APART),
        )
        last = suspects.read if suspects.last_read is None else np.fmax(suspects.read, suspects.last_read)
        read[suspects.row[kept]] = last[kept]
        for channel, rows in self._rows.items():
            spec, sensors = self._layout.kinds[channel], screened.take(rows)
            values = scale_of(spec).forward(
                np.where(sensors.reason == Reason.KNOWN.value, sensors.mean, np.nan)
            )
            network = self._networks[spec.code]
            surface = Surface.fit(network, values, sensors.count > 0, _apart(spec, read[rows], values))
            fields.append(Field(spec, network, sensors, surface))
        return fields

    def with_sensors(self, fields: list[Field], sensors: SensorRows) -> list[Field]:
        """The same fields, with other bounds for the same sensors."""
        pairs = zip(fields, self._rows.values(), strict=True)
        return [replace(field, sensors=sensors.take(rows)) for field, rows in pairs]

    def rows(self, fields: list[Field], spots: Spots, purpose: Purpose = Purpose.RESULT) -> SensorRows:
        """Each spot's row for the first of `Layout.place_channels`, then for the second, and so on."""
        return self.joined([_rows_for(purpose, field, spots[field.spec.code]) for field in fields])

    def joined(self, by_channel: list[SensorRows]) -> SensorRows:
        """The rows of all fields, and then those of the derived kinds."""
        parts = by_channel + derived_spots(self._layout, by_channel)
        return replace(SensorRows.joined(parts), limits=limits_of(self._layout.kinds))


def _apart(spec: KindSpec, read: Floats, values: Floats) -> Floats:
    """What suspects `read`, on the model's scale, but within the kind's margin of their `values`.

    A few that read beyond it are taken to be broken, or one would keep every place from an all-clear.
    """
    if np.isnan(read).all() or np.isnan(values).all():
        return read
    scale, margin = scale_of(spec), spec.margin or strength(spec)
    usual = scale.backward(np.where(np.isnan(values), np.nanmedian(values), values))
    if np.count_nonzero(beyond := np.abs(read - usual) > margin) <= hot_spots.BROKEN:
        read = np.where(beyond, np.nan, read)
    return scale.forward(read.clip(usual - margin, usual + margin))


def _rows_for(purpose: Purpose, field: Field, spots: Neighbourhoods) -> SensorRows:
    """A spot gets no leniency beside the sensor that it would pass over, which may show its own air."""
    rows = rows_in(field, spots, purpose)
    if purpose == Purpose.RESULT or field.surface is None:
        return rows
    if not (beside := (spots.near[:BESIDE] == field.surface.lenient.passed_over).any(axis=0)).any():
        return rows
    both, own = SensorRows.joined([rows, rows_in(field, spots, Purpose.RESULT)]), np.arange(len(beside))
    return both.take(np.where(beside, len(own) + own, own))


def rows_in(field: Field, spots: Neighbourhoods, purpose: Purpose) -> SensorRows:
    """`native/spots.c` has a twin of this."""
    spec, surface, count = field.spec, field.surface, spots.near.shape[1]
    # Where the nearest sensor is unknown, the spot is so for the same reason.
    reason = field.sensors.reason.take(spots.near[0])
    rows = SensorRows.unknown(count, Reason.NO_NEIGHBOURS if surface else Reason.UNVOUCHED)
    np.copyto(rows.reason, reason, where=(reason != Reason.KNOWN.value) & (reason != Reason.NEVER_SEEN.value))
    if surface is None:
        return rows
    room = with_unseen_hot_spots(spec, surface)
    if purpose != Purpose.RESULT:
        quantiles, lesser, vouched, _ = surface.lenient
        lenient = vouched | (purpose == Purpose.ENDING)
        surface = replace(surface, quantiles=np.where(lenient, quantiles, surface.quantiles))
        room = np.select([lenient, hot_spots.vouched(surface.hidden, 0)], [lesser, surface.least], room)
    (kriged, sd), scale = surface.at(spots), scale_of(spec)
    if not len(at := np.flatnonzero(spots.nearest <= surface.reach)):
        return rows
    scaled, sd = kriged.mean[at].astype(np.float64), sd[at].clip(RESOLUTION)
    slope, skew = scale.slope(scaled), np.zeros(len(at), np.int64)
    if unsampled.share(surface):
        margin = 0 if purpose == Purpose.ENDING else spec.margin
        down, up = unsampled.widened(surface, spots, at, scaled, sd, margin / slope)
        sd, skew = (
            np.maximum(down, up),
            (np.log(up / down) / np.log(STEP)).astype(np.int64).clip(-STEPS, STEPS),
        )
    # On the root scale, the curve leans upward by the deviation over the base of the root.
    lean = scale.relative(scaled, sd) if isinstance(scale, RootScale) else np.zeros(len(at))
    least, sd = room.max() / sd, rounded_up(sd * slope)
    passed, source = _passed_on(field.sensors, spots, kriged.weights)
    reached = spots.nearest[at] * field.network.spacing_m <= SOURCE_REACH * spec.source_width_m
    bound, likely, shape = _curves(
        field.sensors, surface, room, lean, skew, least, passed[at] / sd, source[at], reached
    )
    grid = np.ldexp(1.0, np.frexp(sd / MEAN_STEPS)[1] - 1)
    rows.mean[at] = (np.rint(scale.backward(scaled) / grid) * grid).clip(spec.low, spec.high)
    rows.reason[at], rows.sd[at], rows.shape[at] = Reason.KNOWN, sd, shape
    return replace(rows, curves=rounded_up(bound), likely_curves=rounded_up(likely))


def with_unseen_hot_spots(spec: KindSpec, surface: Surface) -> Floats:
    """The surface's room, with that above raised. It is on the model's scale too."""
    if not hot_spots.is_few(surface.hidden):
        return surface.least
    scale, (down, up) = scale_of(spec), surface.least
    usual = np.median(surface.values[surface.known], keepdims=True).astype(np.float64)
    level = scale.backward(usual)
    unseen = hot_spots.unseen(scale.backward(usual + up) - level, surface.hidden, spec.margin)
    return np.array([down, np.maximum(up, scale.forward(level + unseen) - usual)])


def passing_widths(sensors: SensorRows) -> Floats:
    """The width of each silent sensor's bound, and zero for the others."""
    silent = (sensors.count == 0) & (sensors.reason == Reason.KNOWN.value)
    return np.where(silent, widths_of(sensors.curves)[sensors.shape] * sensors.sd, 0)


def _passed_on(sensors: SensorRows, spots: Neighbourhoods, weights: Floats) -> tuple[Floats, Ints]:
    """For each spot: the width that its silent neighbours' bounds pass on, and the shape of the chief one."""
    passed, source = np.zeros(weights.shape[1]), np.zeros(weights.shape[1], np.int64)
    if (widths := passing_widths(sensors)).any():
        at = np.flatnonzero((widths > 0).take(spots.near).any(axis=0))
        near = spots.near[:, at]
        terms, spot = weights[:, at] * widths.take(near), np.arange(len(at))
        total, first = summed(terms), (sensors.reason == Reason.KNOWN.value).take(near).argmax(axis=0)
        terms[first, spot] = whole = widths[near[first, spot]]
        passed[at], source[at] = np.maximum(total, whole), sensors.shape[near[terms.argmax(axis=0), spot]]
    return passed, source


def _curves(
    sensors: SensorRows,
    surface: Surface,
    room: Floats,
    lean: Floats,
    skew: Ints,
    least: Floats,
    passed: Floats,
    source: Ints,
    reached: Bools,
) -> tuple[Floats, Floats, Ints]:
    """The curves of the bound and of the likely range, and each spot's shape.

    `skew` is the steps by which the lower side is shorter than the upper.
    `room` is the bound's for hot spots. Its greatest, `least`, and `passed` are in units of the spot's sd.
    A spot is `reached` if its nearest sensor is within `SOURCE_REACH`.
    """
    counted = passed > NEGLIGIBLE * widths_of(surface.quantiles)
    passing = counted * _steps(passed), counted & reached, counted * source
    traits = _steps(lean), skew + STEPS, _steps(least), *passing
    sizes = *[2 * STEPS + 1] * 4, 2, len(sensors.curves)
    keys, shape = np.unique(np.ravel_multi_index(traits, sizes), return_inverse=True)
    leans, skews, leasts, amounts, with_room, source = np.unravel_index(keys, sizes)
    lean, least, passed = (STEP ** (each[:, None, None] - float(STEPS)) for each in (leans, leasts, amounts))
    quantiles = surface.quantiles * STEP ** np.minimum(SIDES * (skews[:, None, None] - STEPS), 0)
    quantiles = np.maximum(quantiles, least * np.array([room, surface.least])[:, None] / (room.max() or 1))
    own, own_likely = np.abs((1 + SIDES * quantiles * lean).clip(0) ** (1 / ROOT) - 1) * ROOT / lean
    bound, likely = sensors.curves[source], sensors.likely().curves[source]
    passed *= ((amounts > 0) / widths_of(bound).clip(1e-9))[:, None, None]
    bound = np.where(with_room[:, None, None], bound, likely)
    return np.hypot(own, passed * bound), np.hypot(own_likely, passed * likely), shape


def _steps(values: Floats) -> Ints:
    """The powers of `STEP`, rounded up and counted from -`STEPS`."""
    powers = np.ceil(np.log(values.clip(1e-30)) / np.log(STEP))
    return np.asarray(powers.clip(-STEPS, STEPS).astype(np.int64) + STEPS)


def widths_of(curves: Floats) -> Floats:
    return np.asarray(offsets_at(curves, CONFIDENCE_DEFAULT).sum(axis=-1))
