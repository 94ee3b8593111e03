"""A worker process. It runs the publishers of many cells, so that arithmetic never holds up the protocol."""

import gc
import logging
import os
import socket
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core import levels
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.process import start_logging
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.node.alerting.disk import LocalHistory
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.publishers import Publishers
from vicinal.node.workers.remap import Remapper, in_range
from vicinal.publisher.late_estimates import is_unestimated
from vicinal.publisher.publisher import Publisher
from vicinal.replication.messages import Done
from vicinal.results import codec
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import RpcConnection
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site
from vicinal.storage import checkpoint
from vicinal.storage.reader import BlockReader

log = logging.getLogger(__name__)
NICENESS = 7
"""When the machine is short of CPU, taking reports in comes first: each one saves estimating it."""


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
        self._reader = BlockReader(data_dir, cell)
        self._history = LocalHistory(site, cell, data_dir)
        self._reading = 0
        self._remapper = Remapper(site, rosters, cell)
        extent = self._reader.extent()
        self._publishers = Publishers(site, cell, extent[1] + 1 if extent else 0, self._new_publisher)

    @property
    def _publisher(self) -> Publisher:
        return self._publishers.current

    def _new_publisher(self, configuration: CellConfiguration) -> Publisher:
        publisher = Publisher(configuration.layout, configuration.rules, self._history)
        publisher.configuration = configuration
        return publisher

    def close(self) -> None:
        self._reader.close()
        self._history.close()

    def handle(self, job: jobs.Job) -> jobs.Answer:
        try:
            return self._do(job)
        except Damaged:
            return jobs.Unreadable(self._reading)

    def _do(self, job: jobs.Job) -> jobs.Answer:
        publisher = self._publisher
        match job:
            case jobs.Open():
                publisher.review()
                return jobs.Opened(publisher.alerts.reach)
            case jobs.Build(window, previous, reports, halo, overloaded, heartbeats, missed, age_s, review_s):
                if previous is not None:
                    publisher = self._publishers.for_revision(codec.decode_configuration(previous[0]))
                else:
                    publisher = self._publishers.for_first_block(window)
                    publisher.outages.heartbeats, publisher.alerts.age_s = heartbeats, age_s
                    publisher.alerts.review_until_s = time.monotonic() + review_s
                    if missed:
                        publisher.outages.published = max(publisher.outages.published, window)
                    if overloaded:
                        self._keep_suspects(publisher)
                if self._site.level < levels.NEWEST:  # It may have risen after a recut that ended this cell.
                    self._site.extend(self._site.unread())
                publisher.site_level = self._site.level
                reports, relayed = self._remapper.reports(reports, publisher.configuration)
                halo, _ = in_range(halo, publisher.layout)
                with publisher.estimator.time_limit(job.estimate_s):
                    built = publisher.build(
                        window, previous, reports, halo, overloaded=overloaded, relayed=relayed
                    )
                self._remapper.note_unjoined(publisher.unjoined, window)
                publisher.unjoined.clear()
                return jobs.Built(*built, publisher.estimator.gave_up)
            case jobs.Estimate(previous):
                own = self._publishers.for_revision(codec.decode_configuration(previous[0]))
                return jobs.Built(*self._publishers.with_model(own).estimated(previous))
            case jobs.Absorb(window, halo, review_s):
                unestimated = self._absorb(window, halo, review_s)
                return jobs.Health(
                    self._publisher.health() | {"readings_without_row": self._remapper.without_row},
                    [*self._publisher.warnings(), *self._remapper.warnings(window)],
                    self._remapper.problem(),
                    unestimated,
                )
            case jobs.Inherit():
                self._inherit(job)
            case jobs.Keep(spans, elsewhere, present, done):
                self._history.keep(spans, elsewhere)
                alerts = publisher.alerts
                due = tuple(alerts.still_to_review(present, done))
                return jobs.Owed(list(alerts.unreviewed), due, self._publishers.successions, alerts.awaited)
            case _:
                return self._tend_model(job)
        return Done()

    def _tend_model(self, job: jobs.Job) -> jobs.Answer:
        publisher = self._publisher
        match job:
            case jobs.Restore(snapshot):
                if self._has_unread_past():
                    publisher.estimator.assume_past()
                if snapshot := snapshot or checkpoint.load(self._data_dir, self._cell):
                    publisher.restore(snapshot)
                return jobs.Restored(publisher.absorbed)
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

    def _has_unread_past(self) -> bool:
        """Whether windows were published before those that a starting worker absorbs."""
        first, last = self._reader.extent() or (0, 0)
        return (
            last - first >= jobs.WARM_WINDOWS
            or self._site.span(self._cell)[0] > self._site.plans[0].first_window
        )

    def _inherit(self, job: jobs.Inherit) -> None:
        for data in job.summaries:
            summary = self._history.hand_over(job.cell, data)
            if not job.context:
                self._publisher.inherit(summary, self._site.layout(job.cell, summary.configuration))
        if job.snapshot:
            (self._publisher.add if job.adding else self._publisher.restore)(job.snapshot)

    def _absorb(self, window: int, halo: list[bytes], review_s: float) -> bool:
        """Returns `Health.unestimated`."""
        self._reading, unestimated = window, False
        if value := self._reader.value(window):
            if publisher := self._publishers.for_absorbing(codec.decode_configuration(value.summary)):
                halo, _ = in_range(halo, publisher.layout)
                unestimated = publisher.absorb(window, value.summary, value.detail, halo, value.serial)
            else:
                unestimated = is_unestimated(codec.decode(value.summary, value.detail))
            self._publishers.prepare(window + 1)
            self._publisher.review(review_s)
        return unestimated

    def _keep_suspects(self, publisher: Publisher) -> None:
        """Gives a cold worker the newest block's suspects. Damage here must not hold back a window."""
        with suppress(Damaged):
            if (extent := self._reader.extent()) and (value := self._reader.value(extent[1])):
                block = codec.decode(value.summary, value.detail)
                if self._site.layout(self._cell, block.summary.configuration) is publisher.layout:
                    publisher.keep_suspects(block)

    def _save(self) -> None:
        try:
            checkpoint.save(self._data_dir, self._cell, self._publisher.snapshot())
        except Unavailable as error:
            log.warning("carrying on without a checkpoint of the model: %s", error)


async def main(link: socket.socket, site_path: str, node: str, data_dir: str) -> None:
    start_logging(f"{node} worker")
    cells = Cells(Site.open(site_path, Path(data_dir)), Path(data_dir))
    gc.freeze()
    os.nice(NICENESS)
    await join_parent(link, RpcConnection(node, msgspec.msgpack.Decoder(jobs.ForCell), cells.handle))


if __name__ == "__main__":
    run_child(main)
