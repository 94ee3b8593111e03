"""Adds the sensors' labels to tables of results."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.schema.limits import IDS_MAX


class Labeller:
    """The labels are today's. Other scopes, and sensors that have been retired, get nulls."""

    def __init__(self, client: Client, ids: Sequence[str]) -> None:
        site, self._columns = client.get("/v1/cells"), list[tuple[str, pa.Array]]()
        if site.get("labels"):
            listed = client.sensors(ids=ids if len(ids) <= IDS_MAX else ())
            self._keys = _keys(listed).combine_chunks()
            self._columns += (
                (name, listed["labels"].combine_chunks().field(name)) for name in site["labels"]
            )

    def __call__(self, results: pa.Table) -> pa.Table:
        """A label that is called as one of the table's columns gets `label_` before its name."""
        if not self._columns:
            return results
        place = pc.index_in(_keys(results), self._keys)
        place = pc.if_else(pc.equal(results["scope"], "sensor"), place, None)
        for name, column in self._columns:
            heading = f"label_{name}" if name in results.schema.names else name
            results = results.append_column(heading, column.take(place))
        return results


def _keys(table: pa.Table) -> pa.ChunkedArray:
    """A sensor is an id and a kind, and no kind's name has a space."""
    return pc.binary_join_element_wise(table["kind"].cast(pa.string()), table["id"].cast(pa.string()), " ")
