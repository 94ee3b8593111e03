"""A process that writes as a replica does, and prints each window once its report is acknowledged."""

import asyncio
import itertools
import sys
from pathlib import Path

from tests.storage.contract import BASE, report_of, value_of
from vicinal.replication.pack import packed
from vicinal.storage.store import SqliteStore

CELL = "p1-c1"
STRIDE = 50
"""Windows are this far apart, so that new files are often made."""


async def main(folder):
    store = await SqliteStore.open(folder, CELL)
    extent = await store.extent()
    for window in itertools.count(extent[1] + STRIDE if extent else BASE, STRIDE):
        report = report_of(window, 0)
        await store.add_reports(packed([report]))
        print(window, flush=True)
        late = [value_of(window - 40 * STRIDE, 2, 9000)] if window - 40 * STRIDE >= BASE else []
        await asyncio.gather(
            store.commit([value_of(window, 1, 9000), *late]), store.drop_reports(window, report.id)
        )


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
