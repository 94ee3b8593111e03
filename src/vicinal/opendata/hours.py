"""What the open data is made from. `Hours` is all that the rest of the package knows of its origin."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

import pyarrow as pa


class Column(NamedTuple):
    type: pa.DataType
    meaning: str


_TEXT, _FIGURE = pa.string(), pa.float32()
COLUMNS = {
    "window_start": Column(pa.timestamp("ms", "UTC"), "The start of the hour, in UTC"),
    "scope": Column(_TEXT, "sensor or district"),
    "id": Column(_TEXT, "Of the sensor or the district"),
    "kind": Column(_TEXT, "What is measured"),
    "unit": Column(_TEXT, "Of every value in the row"),
    "stat": Column(_TEXT, "avg, or for noise leq, the energy average"),
    "status": Column(_TEXT, "exact: every reading is in. partial: some are estimated. unknown: no value"),
    "mean": Column(_FIGURE, "The hour's value as read, with estimates in its gaps"),
    "lo": Column(_FIGURE, "The low end of that value's 95% bound"),
    "hi": Column(_FIGURE, "The high end of that bound"),
    "measured": Column(_FIGURE, "The mean of the readings alone, if 75% of them came"),
    "suspect": Column(pa.bool_(), "Whether it includes readings that look faulty"),
    "amended": Column(_TEXT, "What staff have changed: void, rescale or replace; or a district's members"),
    "air_mean": Column(_FIGURE, "The value as corrected by reference stations"),
    "air_lo": Column(_FIGURE, "The low end of the corrected value's 95% bound"),
    "air_hi": Column(_FIGURE, "The high end of that bound"),
    "air_reason": Column(_TEXT, "Why a sensor of a kind that is corrected has no corrected value"),
    "district_id": Column(_TEXT, "The district in that hour"),
    "role": Column(_TEXT, "member, or evidence, which is in no district's mean"),
    "lat": Column(pa.float64(), "Where the sensor stood in that hour, in WGS 84"),
    "lon": Column(pa.float64(), "Where the sensor stood in that hour, in WGS 84"),
}
SCHEMA = pa.schema({name: column.type for name, column in COLUMNS.items()})


class Hours(Protocol):
    """A day is one of UTC, and is named by its start in Unix seconds."""

    @property
    def stamps(self) -> Mapping[int, str]:
        """Every day that may have rows, with some text that changes when they do. It is never empty."""

    def outdated(self, published: Mapping[int, str]) -> list[int]:
        """The days to be written, in order, given the stamps under which days were written before."""

    def read(self, days: Sequence[int]) -> Iterator[pa.Table]:
        """Each one's rows, in `SCHEMA`. They are at least as new as its stamp.

        A stamp that can come back, as after an undo, is that of the very rows once they are read.
        """
