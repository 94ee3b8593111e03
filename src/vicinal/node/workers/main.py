"""A worker process. It runs the publishers of many cells, so that arithmetic never holds up the protocol."""

import gc
import logging
import socket
from pathlib import Path

import msgspec

from vicinal.alerts.lines import inherited_since
from vicinal.core.configuration import CellConfiguration
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.logs import start_logging
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.publishers import Publishers
from vicinal.node.workers.remap import Remapper
from vicinal.publisher.publisher import Publisher
from vicinal.replication.messages import Done
from vicinal.replication.store import SPAN
from vicinal.results import codec
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import Channel
from vicinal.site.rosters import Rosters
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
        self._rosters = Rosters(site)
        self._open: dict[str, CellState] = {}

    async def handle(self, routed: jobs.ForCell) -> jobs.Answer:
        cell, job = routed.cell, routed.job
        if isinstance(job, jobs.Open | jobs.Close) and cell in self._open:
            self._open.pop(cell).close()
        if isinstance(job, jobs.Close):
            return Done()
        if isinstance(job, jobs.Open):
            self._site.extend(self._site.unread())
            self._open[cell] = CellState(self._site, cell, self._data_dir, self._rosters)
        if cell not in self._open:
            raise Unavailable(f"the publishing worker has not loaded cell {cell}")
        return self._open[cell].handle(job)


class CellState:
    """One cell's publisher, and the history on disk that feeds it."""

    def __init__(self, site: Site, cell: str, data_dir: Path, rosters: Rosters) -> None:
        self._site = site
        self._cell = cell
        self._data_dir = data_dir
        self._archive = Archive(data_dir, cell)
        self._reading = 0
        self._remapper = Remapper(site, rosters, cell)
        extent = self._archive.extent()
        self._publishers = Publishers(site, cell, extent[1] + 1 if extent else 0, self._new_publisher)

    @property
    def _publisher(self) -> Publisher:
        return self._publishers.current

    def _new_publisher(self, configuration: CellConfiguration) -> Publisher:
        since = inherited_since(self._site, self._cell)
        publisher = Publisher(configuration.layout, configuration.settings.rules, shared=True, since=since)
        publisher.configuration = configuration
        if extent := self._archive.extent():
            end = extent[1] + 1
            self._recall(list(range(end - publisher.watch.history_windows, end)), publisher)
        return publisher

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
                return jobs.Opened(publisher.watch.history_windows)
            case jobs.Build(window, previous, reports, halo, overloaded):
                if previous is not None:
                    publisher = self._publishers.for_revision(codec.decode_summary(previous[0]).configuration)
                    self._recall(sorted(publisher.watch.wanted(window)), publisher)
                else:
                    publisher = self._publishers.for_first_block(window)
                    self._recall_chain(window)
                reports = self._remapper.reports(reports, publisher.configuration)
                return jobs.Built(*publisher.build(window, previous, reports, halo, overloaded=overloaded))
            case jobs.Absorb(window, halo):
                self._absorb(window, halo)
                return jobs.Health(
                    self._publisher.health() | {"readings_without_row": self._remapper.without_row}
                )
            case jobs.Recall(windows):
                self._recall(windows, publisher)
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
            self._recall_one(self._publisher, cell, summary)
        if snapshot:
            self._publisher.restore(snapshot)

    def _absorb(self, window: int, halo: list[bytes]) -> None:
        self._reading = window
        if value := self._archive.value(window):
            block = codec.decode(value.summary, value.detail)
            if publisher := self._publishers.for_absorbing(block.summary.configuration):
                publisher.absorb_block(block, halo)
            self._publishers.prepare(window + 1)

    def _recall(self, windows: list[int], publisher: Publisher) -> None:
        """The windows are in rising order."""
        wanted = set(windows)
        for first in range(windows[0], windows[-1] + 1, SPAN) if windows else ():
            self._reading = first
            for window, _, summary in self._archive.summaries(first, min(first + SPAN, windows[-1] + 1)):
                if window in wanted:
                    self._recall_one(publisher, self._cell, summary)

    def _recall_one(self, publisher: Publisher, cell: str, summary: bytes) -> None:
        layout = self._site.layout(cell, codec.decode_summary(summary).configuration)
        publisher.recall(summary, None if layout is publisher.layout else layout)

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
                self._recall_one(self._publisher, self._cell, summary)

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
