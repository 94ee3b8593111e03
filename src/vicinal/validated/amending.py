"""The one function that makes validated hours from the hours as read. It does no I/O.

A void stands until it is undone, whatever else covers its hours. Of the other amendments of an hour, the
latest alone counts, and starts from the hour as read.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import DERIVED_FROM, Kinds
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.logbook.entries import Amendment
from vicinal.opendata.rows import AIR, figures, hours_of
from vicinal.quality.days import HOURS, Day
from vicinal.validated.averages import averaged, keys_of, with_columns

ACTIONS = None, "void", "rescale", "replace"
NONE, VOID, RESCALE, REPLACE = range(len(ACTIONS))
MEMBERS_KNOWN_MIN = 0.9


class _Effects(NamedTuple):
    action: Ints
    gain: Floats
    offset: Floats

    def on(self, values: Floats) -> Floats:
        with np.errstate(over="ignore"):
            return np.where(self.action == REPLACE, self.offset, self.gain * values + self.offset)

    def possible(self, values: Floats, low: Floats, high: Floats) -> Floats:
        """As `on`, but an amended value outside its kind's range counts as missing, as a reading would."""
        new = self.on(values)
        return np.where((self.action == NONE) | ((low <= new) & (new <= high)), new, np.nan)


def on_day(amendment: Amendment, day_s: int) -> bool:
    return amendment.start_s < day_s + DAY_S and day_s < amendment.end_s


def validate(
    rows: pa.Table, day_s: int, amendments: Sequence[Amendment], kinds: Kinds, visits: pa.Table
) -> pa.Table:
    """One day's rows, in the same order. `amendments` are those in force, oldest first.

    `visits` are the day's, as `visits_on` gives them.
    """
    own = [each for each in amendments if on_day(each, day_s)]
    named = pc.is_in(rows["id"], pa.array({each.sensor for each in own}, pa.string()))
    at = np.flatnonzero(pc.and_(named, pc.equal(rows["scope"], "sensor")))
    if not len(at):
        return rows
    sensors = rows.take(at)
    hours = hours_of(sensors, day_s)
    names = list(zip(sensors["id"].to_pylist(), sensors["kind"].to_pylist(), strict=True))
    numbers = {name: number for number, name in enumerate(dict.fromkeys(names))}
    column = np.array([numbers[name] for name in names])
    effects = _Effects(*(each[hours, column] for each in _effects(own, day_s, list(numbers))))
    low, high = limits_of(kinds)[[kinds.named(kind).code for _, kind in numbers]][column].T
    rows = _replacing(rows, at, _amended(sensors, effects, low, high))
    return _with_districts_again(rows, kinds, visits)


def amended_readings(day: Day, amendments: Sequence[Amendment]) -> Day:
    """What the correction by reference stations is to go by."""
    own, network = [each for each in amendments if on_day(each, day.start_s)], day.network
    at = np.flatnonzero(pc.is_in(network.ids, pa.array({each.sensor for each in own}, pa.string())))
    names = zip(network.ids.take(at).to_pylist(), network.kind_names(at).to_pylist(), strict=True)
    mean, (low, high) = day.mean.copy(), limits_of(network.kinds)[network.kind[at]].T
    mean[:, at] = _effects(own, day.start_s, list(names)).possible(mean[:, at], low, high)
    return day._replace(mean=mean)


def _effects(amendments: Sequence[Amendment], day_s: int, sensors: Sequence[tuple[str, str]]) -> _Effects:
    """(HOURS, sensors). A sensor is an id and a kind."""
    shape, columns = (HOURS, len(sensors)), dict[tuple[str, str | None], list[int]]()
    for column, (name, kind) in enumerate(sensors):
        for key in (name, kind), (name, None):
            columns.setdefault(key, []).append(column)
    found, starts_s = (
        _Effects(np.zeros(shape, int), np.ones(shape), np.zeros(shape)),
        day_s + HOUR_S * np.arange(HOURS),
    )
    for each in sorted(amendments, key=lambda each: each.action == "void"):
        offset = np.full(HOURS, each.offset)
        covered = (each.start_s <= starts_s) & (starts_s < each.end_s)
        if each.action == "replace":
            values = dict(each.values)
            offset = np.array([values.get(start_s, np.nan) for start_s in starts_s.tolist()])
            covered = ~np.isnan(offset)
        for column in columns.get((each.sensor, each.kind), ()):
            found.action[covered, column] = ACTIONS.index(each.action)
            found.gain[covered, column] = np.nan if each.action == "void" else each.gain
            found.offset[covered, column] = offset[covered]
    return found


def _amended(sensors: pa.Table, effects: _Effects, low: Floats, high: Floats) -> pa.Table:
    action, is_own = effects.action, np.isin(effects.action, (NONE, RESCALE))
    values = {name: effects.possible(sensors[name].to_numpy(), low, high) for name in ("mean", "measured")}
    is_unknown = np.isnan(values["mean"])
    for name in "lo", "hi":
        end = effects.on(sensors[name].to_numpy())
        values[name] = np.select([action == NONE, is_unknown], [end, np.nan], end.clip(low, high))
    columns = {name: figures(each) for name, each in values.items()}
    columns["status"] = pc.if_else(is_unknown, "unknown", pc.if_else(is_own, sensors["status"], "exact"))
    columns["suspect"] = pc.and_(sensors["suspect"], pa.array(is_own))
    return with_columns(sensors, columns | {"amended": pa.array(ACTIONS).take(action)})


def _memberships(rows: pa.Table, visits: pa.Table) -> pa.Table:
    """The rows of members, each with its `share` of the hour.

    A sensor that changed its district or role in an hour has a row for each district that it was a member of.
    Those rows have no values, since its hour does not tell what it read in each part.
    """
    whole, visiting = rows.filter(pc.field("role") == "member"), rows.slice(0, 0)
    if visits:
        sensors = rows.filter(pc.and_(pc.equal(rows["scope"], "sensor"), pc.is_in(rows["id"], visits["id"])))
        own, theirs = (keys_of(each, "window_start", "kind", "id") for each in (sensors, visits))
        found = pc.index_in(theirs, own)
        visits = visits.filter(found.is_valid())
        unknown = dict.fromkeys(("mean", "lo", "hi", "measured"), pa.nulls(len(visits), pa.float32()))
        where = {"district_id": visits["district_id"], "status": pa.repeat("unknown", len(visits))}
        visiting = with_columns(sensors.take(found.drop_null()), unknown | where)
        whole = whole.filter(pc.invert(pc.is_in(keys_of(whole, "window_start", "kind", "id"), theirs)))
    shares = np.append(np.ones(len(whole)), visits["share"].to_numpy())
    return pa.concat_tables([whole, visiting]).append_column("share", pa.array(shares))


def _with_districts_again(rows: pa.Table, kinds: Kinds, visits: pa.Table) -> pa.Table:
    """Each district's hour with an amended member is the mean of its members, without those that are void."""
    members = _memberships(rows, visits)
    amended = members.filter(members["amended"].is_valid())
    near = pc.field("district_id").isin(amended["district_id"].unique())
    is_near = pc.is_in(rows["district_id"], amended["district_id"].unique())
    at = np.flatnonzero(pc.and_(is_near, pc.equal(rows["scope"], "district")))
    districts, members = rows.take(at), members.filter(near)
    members = members.filter(pc.not_equal(members["amended"], "void").fill_null(True))

    def keys(table: pa.Table) -> pa.ChunkedArray:
        return keys_of(table, "window_start", "kind", "district_id")

    # A derived kind comes from its sources' windows, so it cannot be made again from their hours.
    sources = amended.filter(pc.field("kind").isin([kinds[code].name for code in DERIVED_FROM]))
    is_derived = pc.is_in(
        districts["kind"], pa.array([each.name for each in kinds if each.derived], pa.string())
    )
    lost = pc.and_(
        is_derived, pc.is_in(*(keys_of(each, "window_start", "district_id") for each in (districts, sources)))
    )
    affected = pc.or_(pc.is_in(keys(districts), keys(amended)), lost).to_numpy()
    at, districts = at[affected], districts.filter(affected)
    group = pc.index_in(keys(members), keys(districts))
    members, group = members.filter(group.is_valid()), group.drop_null().to_numpy()
    due = np.bincount(group, members["share"].to_numpy(), len(at)).astype(float)
    columns = averaged(members, group, due, MEMBERS_KNOWN_MIN)
    columns = {name: column for name, column in columns.items() if name not in AIR}
    return _replacing(rows, at, with_columns(districts, columns | {"amended": pa.repeat("members", len(at))}))


def _replacing(rows: pa.Table, at: Ints, new: pa.Table) -> pa.Table:
    order = np.arange(len(rows))
    order[at] = len(rows) + np.arange(len(at))
    return pa.concat_tables([rows, new]).take(order)
