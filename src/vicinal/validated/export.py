"""`vicinal export --validated`"""

import itertools
import math
from pathlib import Path
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.export import write_csv, write_parquet
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S
from vicinal.schema.text import one_of
from vicinal.validated.files import STEPS, Choice, ValidatedFiles


def export(
    folder: Path,
    out: Path,
    period_s: tuple[float | None, float | None],
    zone: ZoneInfo,
    step: str | None,
    choice: Choice,
) -> tuple[int, int]:
    """Returns the rows written, and when the last ends."""
    step = one_of("--step", step or STEPS[0], STEPS)
    start_s, end_s = period_s[0] or 0, math.inf if period_s[1] is None else period_s[1]
    tables = ValidatedFiles.open(folder, choice, end_s + DAY_S if step == "day" else end_s).periods(
        start_s, end_s, step, zone
    )
    if (first := next(tables, None)) is None:
        raise InputError("there are no such validated results in that period, so nothing was written")
    ends_s = []

    def noted(table: pa.Table) -> pa.Table:
        ends_s.append(pc.max(table["window_end"]).value // 1000)
        return table

    every = map(noted, itertools.chain([first], tables))
    rows = write_csv(every, out) if out.suffix.lower() == ".csv" else write_parquet(every, first.schema, out)
    return rows, ends_s[-1]
