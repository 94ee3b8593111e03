"""One cell's three replicas in one process: their memory, their CPU time, and a digest of the blocks.

    python experiments/memory/measure.py DIR [--reserve] [--evict]

DIR comes from `benchmarks/worker.py prepare`. The cell has an outage, a new 2.5% of its gateways report late
in each window, and its models have eight days of habits. With `--reserve`, the third replica holds no model
until it takes over at the end. `--evict` drops mapped files from memory before each window's build.
"""

import asyncio
import ctypes
import gc
import hashlib
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np

from vicinal.estimator.intervals.habits import HOURS
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import Cells
from vicinal.replication.store import Value
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore

MADV_PAGEOUT, FLAPPING = 21, 40
folder, reserve, evict = Path(sys.argv[1]), "--reserve" in sys.argv, "--evict" in sys.argv
cpu_s, wall_s = Counter(), Counter()


def megabytes() -> np.ndarray:
    gc.collect()
    ctypes.CDLL(None).malloc_trim(0)
    fields = dict(line.split(":") for line in Path("/proc/self/status").read_text().splitlines())
    return np.array([int(fields[name].split()[0]) / 1000 for name in ("RssAnon", "RssFile")])


def age(worker: Cells, cell: str, hour: int) -> None:
    random = np.random.default_rng(0)
    for habits in worker._open[cell]._publisher.estimator.habits():
        for each in range(hour - HOURS + 2, hour):
            means = habits.of_hour(each)
            means[:] = 0.1 * random.standard_normal(len(means))


async def main(data_dir: Path) -> None:  # noqa: C901
    cell, tape = msgspec.msgpack.decode(
        (folder / "outage.tape").read_bytes(), type=tuple[str, list[msgspec.Raw]]
    )
    empty, digest = megabytes(), hashlib.sha256()
    store, site = await SqliteStore.open(data_dir, cell), Site.open(folder / "site")
    leader, standby, third = workers = [Cells(Site.open(folder / "site"), data_dir) for _ in range(3)]
    own, modelled = set(site.cell(cell).gateways), workers[: 3 - reserve]

    async def do(label: str, worker: Cells, job: jobs.Job):
        began = time.process_time(), time.monotonic()
        answer = await worker.handle(jobs.ForCell(cell, job))
        cpu_s[label] += time.process_time() - began[0]
        wall_s[label] += time.monotonic() - began[1]
        return answer

    async def commit(window: int, serial: int, built: jobs.Built, halo: list[bytes]) -> Value:
        digest.update(built.summary + built.detail)
        await store.commit([value := Value(window, serial, b"", built.summary, built.detail)])
        for worker in workers:
            if worker in modelled:
                await do("third" if worker is third else "absorb", worker, jobs.Absorb(window, halo))
            else:
                await do("third", worker, jobs.Note(window))
        return value

    for worker in workers:
        await do("open", worker, jobs.Open())
    for number, each in enumerate(tape[:62]):
        window, reports = msgspec.msgpack.decode(each, type=tuple[int, dict[str, bytes]])
        for worker in modelled if number == 0 else ():
            age(worker, cell, window // 360)
        flapping = set(sorted(own)[number % FLAPPING :: FLAPPING]) if number > 30 else set()
        mine = [body for name, body in reports.items() if name in own and name not in flapping]
        halo = [body for name, body in reports.items() if name not in own]
        build = jobs.Build(window, None, mine, halo)
        if number == 61:
            break
        if evict and number > 50:
            from vicinal.estimator.mapped import MAPS

            for mapped in MAPS:
                mapped.flush()
                mapped.madvise(MADV_PAGEOUT)
        built = await do("last ten builds" if number > 50 else "build", leader, build)
        value = await commit(window, 1, built, halo)
        while (await do("learn", leader, jobs.Learn())).more:
            pass
        if late := [reports[name] for name in sorted(flapping) if name in reports]:
            revision = jobs.Build(window, (value.summary, value.detail), late, [])
            await commit(window, 2, await do("revise", leader, revision), halo)
    print("MB, anonymous and of files:", (megabytes() - empty).round(), "digest", digest.hexdigest()[:16])
    await do("standby: adopt", standby, await do("fit", leader, jobs.AskFit()))
    await do("standby: first build", standby, build)
    if reserve:
        snapshot = (await do("standby: snapshot", standby, jobs.Snapshot())).snapshot
        print(f"The snapshot has {len(snapshot) / 1e6:.0f} MB.")
        await do("third: restore", third, jobs.Restore(snapshot))
        for recent in range(window - 3, window):
            await do("third: absorb again", third, jobs.Absorb(recent, []))
        await do("third: first build", third, build)
    print("CPU s:", ", ".join(f"{label} {each:.2f}" for label, each in cpu_s.items()))
    print(f"Wall s of the last ten builds: {wall_s['last ten builds']:.2f}")
    await store.close()


with tempfile.TemporaryDirectory() as scratch:
    asyncio.run(main(Path(scratch)))
