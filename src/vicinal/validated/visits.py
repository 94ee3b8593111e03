"""Finds the sensors whose district or role changed within an hour."""

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.past_lists import PastLists
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.opendata.hours import SCHEMA

VISITS = pa.schema(
    [*map(SCHEMA.field, ("window_start", "id", "kind", "district_id")), pa.field("share", pa.float64())]
)
"""A row for each district that such a sensor was a member of, with its share of the hour."""


def visits_on(lists: PastLists, day_s: int, window_s: int) -> pa.Table:
    found = [VISITS.empty_table()]
    for start_s in range(day_s, day_s + DAY_S, HOUR_S):
        parts = [
            each.sensors.append_column("share", pa.repeat(share, len(each.sensors)))
            for each in lists.during(start_s, start_s + HOUR_S)
            if (share := (each.end_window - each.first_window) * window_s / HOUR_S) < 1
        ]
        if not parts:
            continue
        stays = (
            pa.concat_tables(parts).group_by(["id", "kind", "district", "role"]).aggregate([("share", "sum")])
        )
        counted = stays.group_by(["id", "kind"]).aggregate([([], "count_all")])
        stays = stays.join(counted.filter(pc.field("count_all") > 1), ["id", "kind"], join_type="left semi")
        stays = stays.filter(pc.field("role") == "member").select(["id", "kind", "district", "share_sum"])
        starts = pa.repeat(pa.scalar(1000 * start_s, VISITS.field("window_start").type), len(stays))
        found.append(pa.table([starts, *stays.columns], VISITS))
    return pa.concat_tables(found)
