"""A central node: its cells, its link port, and its read process."""

import asyncio
import gc
import json
import logging
import math
import os
import signal
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

import uvloop

from vicinal import __version__
from vicinal.aio import Background, monotonic_s, together
from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.process import raise_file_limit, start_logging
from vicinal.core.reports.report import DATAGRAMS_LEVEL
from vicinal.node.alerting.notifier import Notifier
from vicinal.node.archiving.service import Archiving
from vicinal.node.cell import HeldCell, replica_config
from vicinal.node.cluster.config_repair import ConfigRepair
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.member import Listeners, Member
from vicinal.node.diagnosis.causes import diagnose
from vicinal.node.diagnosis.monitor import Monitor
from vicinal.node.holdings import Holdings
from vicinal.node.ingest.datagrams import DatagramServer, Ranking
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.frontends import Frontends
from vicinal.node.ingest.hubs import HubIngest
from vicinal.node.ingest.intake import CellIntake
from vicinal.node.ingest.keyring import NodeKeyring
from vicinal.node.ingest.receipts import Receipts
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.leftovers import erase_leftovers
from vicinal.node.loading import load
from vicinal.node.losses import LossRecords
from vicinal.node.messages import reader
from vicinal.node.messages.alerts import AlertRequest
from vicinal.node.messages.cluster import SiteRequest
from vicinal.node.messages.loading import Load, Loaded
from vicinal.node.messages.restarts import RestartRequest
from vicinal.node.reads import READER, ReadProcess
from vicinal.node.restarts.safety import StopSafety
from vicinal.node.restarts.stop import CleanStop
from vicinal.node.rpc.listener import Link
from vicinal.node.rpc.peers import SITE, CellRequest, Halo, Mesh, ToCell
from vicinal.node.rpc.traffic import LinkTraffic
from vicinal.node.timekeeper import Restart, Timekeeper
from vicinal.node.workers.pool import WORKER, Pool
from vicinal.replication.clock import AGREEMENT_S
from vicinal.replication.interfaces import NodeServices
from vicinal.replication.messages import Check, Done
from vicinal.replication.store import Value
from vicinal.results.versions import raised
from vicinal.rpc.prefork import preforked
from vicinal.schema.upstream import NodeStatus
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.floors import may_raise
from vicinal.site.plan import Configuration
from vicinal.site.settings import ip_address
from vicinal.site.site import Site
from vicinal.storage import datadir
from vicinal.storage.maintenance.labelling import label_files
from vicinal.storage.space import tend_ballast

log = logging.getLogger(__name__)
GC_THRESHOLDS = 50_000, 20, 100
"""A close makes tens of thousands of objects that live for a second, and hardly any cycles."""
RETURN_S = 1.5
"""After its port has opened, a reader that found this node down may take this long to try another."""
SWITCH_INTERVAL_S = 0.0005
"""The store's thread waits this long for the interpreter while the event loop is busy."""
_INTACT = f"VICINAL_INTACT_{os.getpid()}"
"""Carries `NodeContext.intact` over an `exec`, in which the disk never leaves the process's sight."""


class Node:
    def __init__(self, site: Site, name: str, data_dir: Path, bind: str | None = None) -> None:
        self._site = site
        self._host = bind or site.node(name).listen_host
        self._name = name
        self._data_dir = data_dir
        self._background = background = Background()
        self._timekeeper = Timekeeper(
            site, name, data_dir, lambda: [state for cell in self._cells.values() for state in cell.states]
        )
        self._clock = self._timekeeper.clock
        access = Access(site.path, data_dir, site.is_alone(name), self._now_s)
        self._mesh = mesh = Mesh(site, name, access, background, self._edit_in_use, self._first_live)
        intact = json.loads(os.environ.pop(_INTACT, "{}"))
        self._context = NodeContext(site, name, data_dir, mesh, self._clock, background, intact=intact)
        self._cells: dict[str, HeldCell] = {}
        self._pool = Pool(
            [str(site.path), name, str(data_dir)],
            background,
            cells=lambda: sum(name in cell.replicas for cell in site.plans[-1].cells),
            calm_s=lambda: min((cell.calm_s() for cell in self._cells.values()), default=math.inf),
        )
        self._routes = Routes(site, background, self._now_s)
        self._mender = ConfigRepair(site, name, data_dir, mesh, background)
        self._losses = LossRecords(site, data_dir, self._cells)
        self._monitor = Monitor(self._context)
        listeners = Listeners(
            on_configuration=self._take_up,
            awaits_change=lambda: self._archiving.awaits_change(),
            awaits_store=lambda: self._archiving.awaits_store(),
            on_vote=lambda: self._reads.withdraw(),
            on_credentials=lambda: self._reads.credentials_changed.fire(),
            until_credentials_obeyed=lambda: self._reads.until_credentials_obeyed(),
            on_answer=self._monitor.note_answer,
            lag_s=self._monitor.own_lag_s,
            disk=self._monitor.disk.vitals,
        )
        self._member = member = Member(self._context, access, self._cells, listeners)
        self._archiving = Archiving(self._context, member.retention)
        self._holdings = Holdings(self._context, member.chain, self._cells, self._open_cell)
        self._forwarder = Forwarder(site, name, self._cells, mesh, background)
        self._ingest = HubIngest(
            site,
            access,
            self._clock,
            self._forwarder,
            self._routes,
            member,
            Receipts(
                self._context,
                access,
                self._routes,
                member.resends,
                lambda: self._server.crowded() or self._datagrams.crowded(),
                member.witnesses.proof,
                self._secret_for,
                lambda patience_s: self._datagrams.tell_hedge_s(patience_s),
            ),
            background,
        )
        self._keyring = NodeKeyring(paths.node_key(site.path, name), access)
        self._datagrams = DatagramServer(
            self._keyring,
            self._ingest.take_round,
            site.settings.timing.window_s,
            Ranking(self._forwarder.rank, self._ingest.hurry),
        )
        self._frontends = Frontends([str(site.path), name], access, self._ingest, background)
        self._link = Link(
            access,
            self._ingest,
            member,
            self._from_peer,
            self._from_peer_at_once,
            self._timekeeper,
            self._load,
        )
        self._stop_safety = StopSafety(
            site, name, mesh, self._cells, self._lack, member.detector.hear_of_stop
        )
        mesh.inbound = self._link.made_by
        self._reads: ReadProcess = ReadProcess(
            [str(site.path), name, str(data_dir), self._host],
            self._cells,
            background,
            access,
            self._status,
            self._ingest.submit,
            member.check_read,
            member.is_steady,
            self._stop_safety.obstacles,
            lambda: self._notifier.stoppages.known(),
            self._has_credible_time,
            self._mender.suspect,
            mesh.narrow_peers,
        )
        self._notifier: Notifier = Notifier(
            site,
            name,
            data_dir,
            now_s=self._now_s,
            newest=lambda: {
                key: each.newest_window for key, cell in self._cells.items() for each in cell.states
            },
            call=mesh.call,
            read_outages=self._reads.outages,
            background=background,
            trusted_from=lambda: {key: cell.trusted_from() for key, cell in self._cells.items()},
        )
        self.clean_stop = CleanStop(self._context, self._cells, self._reads, self._ingest, self._notifier)

    async def run(self) -> None:
        """Serves until it is cancelled."""
        self._server = self._link.listen(self._site, self._name, self._host, self._frontends.pass_on)
        try:
            self._datagrams.listen(self._host, self._site.node(self._name).link_port)
            self._holdings.take_up()
            log.info("holding cells %s in %s", ", ".join(self._cells) or "(none)", self._data_dir)
            await together(
                self._reads.run(),
                self._notifier.run(),
                self._member.run(),
                self._monitor.run(),
                self._mender.run(),
                self._keep_time(),
                self._member.resends.run(),
                self._losses.run(),
                self._holdings.run(),
                self._archiving.run(),
                self._background.crash(),
                erase_leftovers(self._context, self._holdings.is_open, self._member.under_replicated),
            )
        finally:
            self._server.close()
            self._datagrams.close()
            self._mesh.close()
            await self._background.stop()

    def _secret_for(self, gateway: str, token: str) -> bytes:
        offered = self._datagrams.listening and self._site.level >= DATAGRAMS_LEVEL
        return self._keyring.secret_for(gateway, token) if offered else b""

    def _now_s(self) -> float:
        return self._clock.now_s(monotonic_s()) or time.time()

    def _has_credible_time(self) -> bool:
        """Whether the nodes agree on a time which they neither refuse nor have already run through."""
        clock, now_s = self._clock, self._clock.now_s(monotonic_s())
        if now_s is None or (clock.refused_s and not clock.witnessed):
            return False
        return now_s >= (clock.timeline.end_s or 0) - AGREEMENT_S

    def _first_live(self) -> int:
        return self._ingest.admission.first_live(self._now_s())

    def _edit_in_use(self) -> int:
        return self._member.epochs.edit_in_use

    async def _keep_time(self) -> None:
        try:
            await self._timekeeper.run()
        except Restart as restart:
            epochs = self._site.epochs.numbers
            restart.intact = {name: epochs[name] for name, cell in self._cells.items() if cell.is_intact()}
            raise

    def _take_up(self, configuration: Configuration) -> None:
        self._timekeeper.take_up()
        self._routes.prepare(configuration)
        self._holdings.take_up()
        self._reads.configured()

    def _open_cell(self, name: str) -> HeldCell:
        site, config = self._site, replica_config(self._site, name, self._name)
        services = NodeServices(
            admit=self._member.admit,
            due=lambda window: site.due(window).number,
            level=lambda: site.level,
            intake=CellIntake(
                site,
                config,
                self._server,
                self._frontends,
                self._datagrams,
                self._ingest,
                self._forwarder,
                self._mesh,
            ),
            retention=self._member.retention,
            marks=self._losses.marks(name),
            raise_versions=raised,
            serial_floor=partial(site.serial_floor, name),
            rebuilt_before=partial(site.rebuilt_before, name),
            raises_floors=partial(may_raise, site, name),
            restored_s=self._member.restored_s,
            traffic=LinkTraffic(self._mesh),
            on_damage=self._mender.suspect,
        )
        return HeldCell(
            self._context, config, services, self._pool, self._committed, self._ask, self._archiving
        )

    async def _ask(self, node: str, cell: str, request: CellRequest, timeout_s: float) -> object:
        if node == self._name:
            return await self._holdings.handle(cell, request)
        return await self._mesh.call(node, cell, request, timeout_s)

    def _from_peer_at_once(self, routed: ToCell) -> object:
        """Reads ask many times a second, and nearly always pass the epoch check as they are."""
        if type(routed.request) is reader.Holds and self._member.epochs.passes(routed.holds, routed.uses):
            self._member.witnesses.hear_peer(routed.plan)
            return self._reads.holds(routed.request.claims, routed.plan)
        return None

    async def _from_peer(self, routed: ToCell) -> object:
        member = self._member
        member.witnesses.hear_peer(routed.plan)
        if isinstance(routed.request, Halo):
            self._forwarder.hear_halo(routed.request.share.packs())
            self._forwarder.note_heartbeats(routed.request.heartbeats)
            return Done()
        if isinstance(routed.request, AlertRequest):
            return self._notifier.answer(routed.request)
        if isinstance(routed.request, RestartRequest):
            return await self._stop_safety.answer(routed.request)
        if routed.cell == SITE and not isinstance(routed.request, reader.PeerRequest):
            return await member.handle(cast(SiteRequest, routed.request))
        return await member.epochs.guard(routed.holds, routed.uses, partial(self._about_a_cell, routed))

    async def _about_a_cell(self, routed: ToCell) -> object:
        request = routed.request
        if isinstance(request, reader.PeerRequest):
            return await self._reads.answer_peer(request, routed.plan)
        if isinstance(request, Check):
            self._member.check_read(routed.plan)
        return await self._holdings.handle(routed.cell, cast(CellRequest, request))

    async def _load(self, request: Load) -> Loaded:
        if request.cell not in self._cells:
            raise Unavailable(f"{self._name} does not hold cell {request.cell}")
        return await load(self._context, self._cells[request.cell].awake(), request, self._archiving.expires)

    def _committed(self, cell: str, value: Value) -> None:
        self._member.epochs.note_window(value.window)
        self._reads.committed(cell, value)
        self._notifier.committed(cell, value)

    def _lack(self) -> str:
        """See `Fitness.lack`."""
        if self.clean_stop.begun:
            return "is stopping"
        if not self._monitor.disk.vitals().can_write():
            return "cannot write"
        if not self._member.chain.has_settled():
            return "is not sure of the newest change"
        if self._clock.vouched_s(monotonic_s()) is None:
            return "is not sure of the time"
        since_s = self._reads.listening_since_s
        return "does not serve reads yet" if since_s is None or monotonic_s() < since_s + RETURN_S else ""

    def _status(self, whole: bool = True) -> NodeStatus:
        wall_s, agreed_s = time.time(), self._clock.now_s(monotonic_s())
        now_s = agreed_s or wall_s
        diagnoses = diagnose(vitals := self._monitor.vitals(self._cells.values()))
        problems = [each.text for each in diagnoses if each.is_problem]
        problems += [problem for cell in self._cells.values() for problem in cell.problems()]
        problems += [*self._member.problems(), *self._mender.problems.values(), *self._archiving.problems()]
        awake = [
            cell for name, cell in self._cells.items() if range(*self._site.span(name)) and not cell.resting
        ]
        problems += [
            *self._timekeeper.problems(),
            *(self._server.problems() or self._frontends.problems()),
            *self._notifier.problems(),
        ]
        peers = {peer: False for cell in awake for peer in cell.config.peers}
        for cell in awake:
            with suppress(Unavailable):
                peers |= dict.fromkeys(cell.replica.peers.heard(), True)
        link = {name: count + self._frontends.counters[name] for name, count in self._server.counters.items()}
        return NodeStatus(
            node=self._name,
            now_s=now_s,
            clock_offset_s=wall_s - now_s,
            peers=peers,
            cells=[cell.status() for cell in awake],
            gateways=self._ingest.gateway_statuses() if whole else [],
            hubs=self._ingest.hub_statuses() if whole else [],
            problems=problems,
            loaded_cells=self._pool.loaded_cells(),
            warnings=[
                *self._member.warnings(),
                *self._timekeeper.warnings(),
                *self._archiving.warnings(),
                *self._datagrams.warnings,
                *levels.warnings(self._site.level),
                *(each for cell in awake for each in cell.warnings()),
            ],
            counters={**self._ingest.counters, **link, **self._datagrams.counters},
            fallen_back=self._ingest.fallen_back() if whole else 0,
            deleted_before=self._member.retention.deleted_before,
            clock_agreed=agreed_s is not None,
            receivers=self._notifier.receivers(),
            archived_before=self._archiving.complete_before(),
            began_s=self._member.began_s(),
            release=__version__,
            levels=levels.SPOKEN,
            level=self._site.level,
            caught_up=self._member.caught_up(),
            under_replicated=self._member.under_replicated(),
            vitals=vitals,
            diagnoses=diagnoses,
        )


def run(site_path: Path, name: str, data_dir: Path | None = None, bind: str | None = None) -> None:
    """Runs until SIGINT or SIGTERM, and then stops cleanly. A second signal stops it at once."""
    if bind is not None and not ip_address(bind):
        raise InputError(f"--bind takes an IP address with no port, such as 0.0.0.0 or ::, not {bind!r}")
    raise_file_limit()
    try:
        with preforked(READER, WORKER):
            _run_once(site_path, name, data_dir, bind)
    except Restart as reason:
        log.warning("starting again, %s", reason)
        command = ["-Pm", "vicinal", "central", str(site_path), "--node", name]
        command += ["--data", str(data_dir)] if data_dir else []
        os.environ[_INTACT] = json.dumps(reason.intact)
        os.execv(sys.executable, [sys.executable, *command, *(["--bind", bind] if bind else [])])


def _run_once(site_path: Path, name: str, data_dir: Path | None, bind: str | None) -> None:
    if data_dir is None:
        data_dir = Site.open(site_path).data_dir(name)
        if not (data_dir.exists() or os.access(site_path, os.W_OK)):
            raise InputError(f"{site_path} is read-only; name a folder for the node's data with --data")
    site = Site.start(site_path, data_dir)
    site.node(name)
    site.settings.check_exposure(name, site.configurations[0].nodes, bind)
    start_logging(name)
    sys.setswitchinterval(SWITCH_INTERVAL_S)

    async def serve() -> None:
        signals = asyncio.Semaphore(0)
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, signals.release)
        node = Node(site, name, data_dir, bind)
        try:
            site.keep_settings(data_dir)
        except OSError as error:
            log.warning("cannot keep a copy of the settings: %s", error)
        gc.freeze()
        gc.set_threshold(*GC_THRESHOLDS)

        async def stop() -> None:
            await signals.acquire()
            await together(node.clean_stop.run(), signals.acquire())

        await together(node.run(), stop())

    with datadir.claim(data_dir, site.id, name):
        tend_ballast(data_dir / datadir.BALLAST)
        label_files(data_dir)
        uvloop.run(serve())
