"""Times a worker's jobs on one cell of a large city, with its halo, radio loss and an outage.

    python benchmarks/worker.py prepare DIR [--gateways 20000] [--sensors-per-gateway 50]
    python benchmarks/worker.py run DIR CELL [--profile JOB]

`prepare` makes the bench's site, and records two cells' reports: `outage` has the most dead gateways, and
`usual` has none. Both have a few that deliver late. `run` plays them to a worker, and prints each job's CPU
time, the estimator's part of it, and a digest of the blocks. Use one BLAS thread.
"""

import argparse
import asyncio
import cProfile
import hashlib
import pstats
import resource
import tempfile
import time
from collections import defaultdict
from functools import wraps
from pathlib import Path

import msgspec
import numpy as np

from vicinal.estimator.engine import Estimator
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live.harness import prepare as prepare_site
from vicinal.live.scenario import Scene, Story
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import Cells
from vicinal.replication.store import Value
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore

HISTORY, MINUTES, LOSS = 40, 5, 0.02
Tape = list[tuple[int, dict[str, bytes]]]


def prepare(folder: Path, gateways: int, sensors_per_gateway: int) -> None:
    options = {"history": HISTORY, "loss": LOSS, "sensors_per_gateway": sensors_per_gateway, "light": True}
    story = prepare_site(folder / "site", gateways, MINUTES, **options).starting(1.8e9)
    story.save(folder / "site")
    site = Site.open(folder / "site")
    cells = sorted(site.plans[0].cells, key=lambda cell: len(set(story.dark) & {*cell.gateways, *cell.halo}))
    for name, cell in {"outage": cells[-1], "usual": cells[len(cells) // 2]}.items():
        layout = site.layout(cell.id, None)
        city, scene, tape = layout.city, Scene(story, layout.city, 0, 0), []
        closers = [
            Aggregator(city.roster(at), layout.timing, layout.kinds) for at in range(len(city.members))
        ]
        for number in range(-HISTORY, story.windows):
            frame = scene.frame(story.measured.start + number)
            heard = np.where(frame.dropped, np.float32(np.nan), frame.truth)
            dark = story.dark if number in range(*story.dark_span) else ()
            live = zip(city.gateway_ids, closers, city.members, strict=True)
            reports = {id_: each.close(frame.window, heard[at]) for id_, each, at in live if id_ not in dark}
            tape.append((frame.window, reports))
        (folder / f"{name}.tape").write_bytes(msgspec.msgpack.encode((cell.id, tape)))


class Meter:
    """Runs jobs as they would come over the socket, and keeps their costs by label."""

    def __init__(self, cells: Cells, cell: str, profiled: str | None) -> None:
        self.cells, self._cell, self._profiled = cells, cell, profiled
        self.profile, self.measuring = cProfile.Profile(), False
        self.costs: defaultdict[str, list[tuple[float, float, int]]] = defaultdict(list)
        self._estimator_s = 0.0
        for name in ("estimate", "observe", "learn_step", "snapshot", "restore"):
            setattr(Estimator, name, self._timed(getattr(Estimator, name)))

    def _timed(self, method):
        @wraps(method)
        def timed(*arguments):
            began_s = time.process_time()
            try:
                return method(*arguments)
            finally:
                self._estimator_s += time.process_time() - began_s

        return timed

    async def do(self, label: str, job: jobs.Job, always: bool = False):
        sent, self._estimator_s = msgspec.msgpack.encode(jobs.ForCell(self._cell, job)), 0.0
        faults, began_s = resource.getrusage(resource.RUSAGE_SELF).ru_minflt, time.process_time()
        if label == self._profiled and (self.measuring or always):
            self.profile.enable()
        answer = await self.cells.handle(msgspec.msgpack.decode(sent, type=jobs.ForCell))
        msgspec.msgpack.encode(answer)
        self.profile.disable()
        faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt - faults
        if self.measuring or always:
            self.costs[label].append((time.process_time() - began_s, self._estimator_s, faults))
        return answer

    def show(self) -> None:
        print("job              count  median ms    mean  estimator  the rest  faults")
        for label, costs in self.costs.items():
            total_s, estimator_s, faults = np.array(costs).T
            print(
                f"{label:16}{len(costs):6}{1e3 * np.median(total_s):11.1f}{1e3 * total_s.mean():8.1f}"
                f"{1e3 * np.median(estimator_s):11.1f}{1e3 * np.median(total_s - estimator_s):10.1f}"
                f"{faults.mean():8.0f}"
            )
        if self._profiled:
            pstats.Stats(self.profile).sort_stats("cumulative").print_stats(90)


async def run(folder: Path, name: str, data_dir: Path, profiled: str | None) -> None:
    site, story = Site.open(folder / "site"), Story.load(folder / "site")
    cell, tape = msgspec.msgpack.decode((folder / f"{name}.tape").read_bytes(), type=tuple[str, Tape])
    own, store = set(site.cell(cell).gateways), await SqliteStore.open(data_dir, cell)
    meter, digest, held = Meter(Cells(site, data_dir), cell, profiled), hashlib.sha256(), []
    await meter.do("open", jobs.Open(), always=True)

    async def publish(label: str, window: int, previous: Value | None, *reports: list[bytes]) -> Value:
        parts = (previous.summary, previous.detail) if previous else None
        built = await meter.do(label, jobs.Build(window, parts, reports[0], [] if previous else reports[1]))
        value = Value(window, 2 if previous else 1, b"", built.summary, built.detail)
        digest.update(built.summary + built.detail)
        await store.commit([value])
        await meter.do("absorb revision" if previous else "absorb", jobs.Absorb(window, reports[1]))
        return value

    async def take_over(build: jobs.Build) -> None:
        """A standby, which has just loaded the cell, builds the window too."""
        snapped, leader = await meter.do("snapshot", jobs.Snapshot()), meter.cells
        meter.cells = Cells(site, data_dir)
        await meter.do("open again", jobs.Open())
        await meter.do("restore", jobs.Restore(snapped.snapshot))
        for window in range(build.window - 3, build.window):
            await meter.do("absorb", jobs.Absorb(window, []))
        await meter.do("build, standby", build)
        await meter.do("build, again", build)
        meter.cells = leader

    for window, reports in tape:
        number = window - story.measured.start
        meter.measuring = number >= 0
        late = set(story.late) if number in range(*story.late_span) else set()
        on_time, halo, delayed = [], [], []
        for id_, body in reports.items():
            ((delayed if id_ in own else []) if id_ in late else on_time if id_ in own else halo).append(body)
        label = "build, some late" if late else "build"
        if number == story.windows // 2:
            await take_over(jobs.Build(window, None, on_time, halo))
        value = await publish(label, window, None, on_time, halo)
        while (await meter.do("learn", jobs.Learn())).more:
            pass
        held += [(value, delayed)] if delayed else []
        while held and not late:
            value, delayed = held.pop(0)
            await publish("revise", value.window, value, delayed, [])
    await meter.do("save", jobs.Save())
    await store.close()
    meter.show()
    print(f"{len(on_time)} reports and {len(halo)} of the halo: {sum(map(len, on_time + halo)):,} bytes")
    print(f"block: {len(value.summary):,} + {len(value.detail):,} bytes; digest {digest.hexdigest()[:16]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["prepare", "run"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("cell", nargs="?", default="usual", choices=["usual", "outage"])
    parser.add_argument("--gateways", type=int, default=20_000)
    parser.add_argument("--sensors-per-gateway", type=int, default=50)
    parser.add_argument("--profile", metavar="JOB")
    asked = parser.parse_args()
    if asked.action == "prepare":
        prepare(asked.folder, asked.gateways, asked.sensors_per_gateway)
    else:
        with tempfile.TemporaryDirectory() as data_dir:
            asyncio.run(run(asked.folder, asked.cell, Path(data_dir), asked.profile))


if __name__ == "__main__":
    main()
