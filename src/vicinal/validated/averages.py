"""Means of rows of hours, with their bounds: of a district's members, or of a day's hours."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Floats, Ints
from vicinal.opendata.rows import AIR, STATUSES, figures
from vicinal.results.capture import CAPTURE_MIN
from vicinal.results.exact import NEPERS_PER_DB


def averaged(rows: pa.Table, group: Ints, due: Floats, known_min: float) -> dict[str, pa.Array]:
    """The result of each group, which should have `due` rows, and needs a value in the share `known_min`.

    Errors may all lean one way, so the ends of the bounds are averaged too. A row that is unknown or absent
    counts as anywhere from the group's lowest end to its highest. An Leq is averaged as energy.
    """
    count, is_leq = len(due), pc.equal(rows["stat"], "leq").to_numpy()
    by_energy = np.bincount(group, is_leq, count) > 0

    def summable(name: str) -> Floats:
        values = rows[name].to_numpy().astype(float)
        return np.asarray(np.exp(values * NEPERS_PER_DB, out=values, where=is_leq))

    def mean_of(values: Floats, least: float, stand_in: np.ufunc | None = None) -> Floats:
        known, total = (
            np.bincount(group, each, count) for each in (~np.isnan(values), np.nan_to_num(values))
        )
        mean = total / np.where((known > 0) & (known >= least * due - 1e-9), known, np.nan)
        if stand_in:
            stand_in.at(extreme := np.full(count, np.nan), group, values)
            mean += (extreme - mean) * (1 - known / np.maximum(due, 1)).clip(0)
        return np.where(by_energy, np.log(np.where(by_energy, mean, 1)) / NEPERS_PER_DB, mean)

    found = {"measured": mean_of(summable("measured"), CAPTURE_MIN)}
    for names, least in (("mean", "lo", "hi"), known_min), (AIR, CAPTURE_MIN):
        for name, stand_in in zip(names, (None, np.fmin, np.fmax), strict=True):
            found[name] = mean_of(summable(name), least, stand_in)
    exact = np.bincount(group, pc.equal(rows["status"], "exact").to_numpy(), count) >= due
    return {name: figures(values) for name, values in found.items()} | {
        "status": STATUSES.take(np.select([np.isnan(found["mean"]), ~exact], [2, 1], 0)),
        "suspect": pa.array(np.bincount(group, rows["suspect"].to_numpy(), count) > 0),
    }


def keys_of(rows: pa.Table, *names: str) -> pa.ChunkedArray:
    """Text that is the same where these columns are. Only the last may hold a space."""
    return pc.binary_join_element_wise(*(rows[name].cast(pa.string()) for name in names), " ")


def with_columns(rows: pa.Table, columns: dict[str, pa.Array]) -> pa.Table:
    return pa.table([columns.get(name, rows[name]) for name in rows.schema.names], rows.schema)


def day_of(hours: pa.Table, start_s: int, length_hours: int) -> pa.Table:
    """A row for each id and kind among one day's hours. Its district and position are its first hour's."""
    keys = keys_of(hours, "scope", "kind", "id").combine_chunks().dictionary_encode()
    group, count = keys.indices.to_numpy(), len(keys.dictionary)
    columns = averaged(hours, group, np.full(count, length_hours), CAPTURE_MIN)
    is_amended = np.bincount(group, hours["amended"].is_valid().to_numpy(), count) > 0
    return with_columns(
        hours.take(np.unique(group, return_index=True)[1]),
        columns
        | {
            "window_start": pa.repeat(pa.scalar(1000 * start_s, hours["window_start"].type), count),
            "amended": pa.array([None, "hours"]).take(is_amended.astype(int)),
            "air_reason": pa.nulls(count, pa.string()),
        },
    )
