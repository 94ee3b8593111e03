"""A worker process. It runs the publishers of many cells, so that arithmetic never holds up the protocol."""

import gc
import logging
import socket
from pathlib import Path

import msgspec

from vicinal.alerts.lines import inherited_since
from vicinal.alerts.rules import Rule
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.logs import start_logging
from vicinal.node.messages import worker as jobs
from vicinal.publisher.publisher import Publisher
from vicinal.replication.messages import Done
from vicinal.replication.store import SPAN
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import Channel
from vicinal.site.site import Site
from vicinal.storage import checkpoint
from vicinal.storage.archive import Archive

log = logging.getLogger(__name__)
CHAIN_SPANS_MAX = 4


class Cells:
    """The cells that this process has open."""

    def __init__(self, site: Site, data_dir: Path) -> None:
        self._site = site
        self._data_dir = data_dir
        self._open: dict[str, CellState] = {}

    async def handle(self, routed: jobs.ForCell) -> jobs.Answer:
        cell, job = routed.cell, routed.job
        if isinstance(job, jobs.Open | jobs.Close) and cell in self._open:
            self._open.pop(cell).close()
        if isinstance(job, jobs.Close):
            return Done()
        if isinstance(job, jobs.Open):
            self._site.extend(self._site.unread())
            self._open[cell] = CellState(self._site, cell, self._data_dir, job.rules)
        if cell not in self._open:
            raise Unavailable(f"the publishing worker has not loaded cell {cell}")
        return self._open[cell].handle(job)


class CellState:
    """One cell's publisher, and the history on disk that feeds it."""

    def __init__(self, site: Site, cell: str, data_dir: Path, rules: list[Rule]) -> None:
        self._site = site
        self._cell = cell
        self._data_dir = data_dir
        self._archive = Archive(data_dir, cell)
        self._reading = 0
        self._publisher = Publisher(site.layout(cell), rules, shared=True, since=inherited_since(site, cell))

    def close(self) -> None:
        self._archive.close()

    def handle(self, job: jobs.Job) -> jobs.Answer:
        try:
            return self._do(job)
        except Damaged:
            return jobs.Unreadable(self._reading)

    def _do(self, job: jobs.Job) -> jobs.Answer:
        publisher = self._publisher
        match job:
            case jobs.Open():
                if extent := self._archive.extent():
                    self._recall(list(range(extent[1] + 1 - publisher.watch.history_windows, extent[1] + 1)))
                return jobs.Opened(publisher.watch.history_windows)
            case jobs.Build(window, previous, reports, halo, overloaded):
                if previous is not None:
                    self._recall(sorted(publisher.watch.wanted(window)))
                else:
                    self._recall_chain(window)
                return jobs.Built(*publisher.build(window, previous, reports, halo, overloaded=overloaded))
            case jobs.Absorb(window, halo):
                self._absorb(window, halo)
                return jobs.Health(publisher.health())
            case jobs.Recall(windows):
                self._recall(windows)
            case jobs.Inherit(cell, summaries, snapshot):
                self._inherit(cell, summaries, snapshot)
            case jobs.AskOwed():
                return jobs.Owed(publisher.watch.owed(self._site.span(self._cell)[0]))
            case _:
                return self._tend_model(job)
        return Done()

    def _tend_model(self, job: jobs.Job) -> jobs.Answer:
        publisher = self._publisher
        match job:
            case jobs.Restore(snapshot):
                if snapshot := snapshot or checkpoint.load(self._data_dir, self._cell):
                    publisher.restore(snapshot)
            case jobs.Learn():
                return jobs.Learned(publisher.learn_step())
            case jobs.AskFit():
                return jobs.Fit(publisher.estimator.parameters())
            case jobs.Fit(parameters):
                publisher.adopt(parameters)
            case jobs.Snapshot():
                return jobs.Snapped(publisher.snapshot())
            case jobs.Save():
                self._save()
        return Done()

    def _inherit(self, cell: str, summaries: list[bytes], snapshot: bytes | None) -> None:
        for summary in summaries:
            self._publisher.recall(summary, self._site.layout(cell))
        if snapshot:
            self._publisher.restore(snapshot)

    def _absorb(self, window: int, halo: list[bytes]) -> None:
        self._reading = window
        if value := self._archive.value(window):
            self._publisher.absorb(window, value.summary, value.detail, halo)

    def _recall(self, windows: list[int]) -> None:
        """The windows are in rising order."""
        wanted = set(windows)
        for first in range(windows[0], windows[-1] + 1, SPAN) if windows else ():
            self._reading = first
            for window, _, summary in self._archive.summaries(first, min(first + SPAN, windows[-1] + 1)):
                if window in wanted:
                    self._publisher.recall(summary)

    def _recall_chain(self, window: int) -> None:
        """Blocks that are on this disk but not yet absorbed, back to the last that moved the alerts on."""
        watch = self._publisher.watch
        if watch.lacks_since(window) is None:
            return
        for span in sorted(self._archive.spans(), reverse=True)[:CHAIN_SPANS_MAX]:
            first = watch.lacks_since(window)
            if first is None or first >= (span + 1) * SPAN:
                return
            self._reading = span * SPAN
            for _, _, summary in self._archive.summaries(max(first, span * SPAN), (span + 1) * SPAN):
                self._publisher.recall(summary)

    def _save(self) -> None:
        try:
            checkpoint.save(self._data_dir, self._cell, self._publisher.snapshot())
        except Unavailable as error:
            log.warning("carrying on without a checkpoint of the model: %s", error)


async def main(link: socket.socket, site_path: str, node: str, data_dir: str) -> None:
    start_logging(f"{node} worker")
    cells = Cells(Site.open(site_path, Path(data_dir)), Path(data_dir))
    gc.freeze()
    await join_parent(link, Channel(node, msgspec.msgpack.Decoder(jobs.ForCell), cells.handle))


if __name__ == "__main__":
    run_child(main)
