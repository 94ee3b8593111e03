"""The hub's process. If its disk fails, it drops all that rests on the log, and starts again from that."""

import asyncio
import itertools
import logging
import math
import re
import signal
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path

import uvloop

from vicinal.aio import Background, monotonic_s, together
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.core.process import raise_file_limit, start_logging
from vicinal.core.reports.report import Batch
from vicinal.core.sensors.hub_list import BEAT_S
from vicinal.gateway.folder import locked
from vicinal.gateway.inputs.settings import Inputs, MqttSettings, read_inputs
from vicinal.gateway.losses import Saved, sendable
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub import folder
from vicinal.hub import log as logs
from vicinal.hub.clock import HubClock
from vicinal.hub.core import HubCore, Identity, heading
from vicinal.hub.lists import Lists, device_key
from vicinal.hub.metrics import metrics_text
from vicinal.hub.nodes import Nodes
from vicinal.hub.posting import SHUT_OUT, Post
from vicinal.hub.running import Running
from vicinal.hub.server import serve
from vicinal.hub.uplink import Uplink
from vicinal.site import paths
from vicinal.site.hub_file import HubFile
from vicinal.site.input_secrets import make_secrets

REOPEN_S, ASKING_S = 2.0, 1.5
HUNG_S = 5.0
"""A hub whose commit has taken this long takes no posts until that ends."""
LISTS_RETRY_S, BUNDLE_S, ADDRESSES_S = 5.0, 1.0, 10.0
FORMER_IDS_MAX = 100_000
SETTLING_S = 10.0
"""After a start, it has this long to find its twins and its brokers before that makes the site unhealthy."""
LOST_LOG = "times the log was damaged, and was begun anew from any twin's"
LOST_ROWS = "times the log had damaged blocks, which are copied again from any twin"
SALVAGED_BYTES_MAX = 1 << 30
"""With a twin to copy from, a hub saves no more of a damaged log's blocks, so that it is soon back."""

log = logging.getLogger("vicinal.hub")


class Hub:
    """Cancelling `run` stops it at once, as a crash would."""

    def __init__(self, file: HubFile, inputs: Inputs, data_dir: Path, host: str | None = None) -> None:
        self._file, self._inputs, self._data_dir = file, inputs.of(paths.HUBS), data_dir
        self._host = host or file.own.listen_host
        self.tally, self.notices = Tally(), Notices(file.name, "hub")
        self.running: Running | None = None
        self._closed = "it is starting"
        """Why it is not running."""
        self._stopping, self._began_s = asyncio.Event(), time.monotonic()
        self._worker = ThreadPoolExecutor(1, "large messages")
        self._fit_s, self._lists_trouble = 0.0, ""
        self._status = Batch(file.name, 0.0, [])

    def stop(self) -> None:
        """Makes `run` answer what it has taken, and return."""
        self._stopping.set()
        if self.running:
            self.running.core.is_stopping = True
            self.running.wake()

    async def run(self) -> None:
        with locked(self._data_dir, "hub"):
            if aside := folder.claim(self._data_dir, self._file.site):
                self.notices.tell("foreign", f"its data was another site's, and is set aside in {aside}")
            self._clock = HubClock(self._data_dir, self.notices)
            self._nodes = await asyncio.to_thread(Nodes, self._file, self._data_dir)
            self._uplink = Uplink(self._nodes, self._clock, self.tally, self.notices, lambda: self._status)
            self._losses: Memo[Saved] = Memo(self._data_dir / "losses", Saved, self.notices)
            self.tally.losses.restore(self._losses.read() or [])
            self._former: Memo[list[str]] = Memo(self._data_dir / "former-devices", list[str], self.notices)
            self._former_ids = {device_key(each): each for each in self._former.read() or ()}
            try:
                serving = serve(self, self._inputs, self._host, self._file.own.port)
                await together(self._work(), serving, self._follow_bundle())
            finally:
                self._worker.shutdown(wait=False, cancel_futures=True)
                await self._nodes.close()

    async def _work(self) -> None:
        await together(self._nodes.await_lists(), self._stopping.wait())
        if self._stopping.is_set():
            return
        async with Background() as tasks:
            tasks.spawn(self._uplink.run())
            terms = self._nodes.lists.terms
            await self._await_newest_lists()
            groups = (
                group for term in terms if terms is not self._nodes.lists.terms for group in term.groups
            )
            before = (device for group in groups for device in group.roster.sensors)
            self._lists = await asyncio.to_thread(self._index_lists, before)
            tasks.spawn(self._follow_lists())
            tasks.spawn(self._keep_status())
            tasks.spawn(self._ask_for_addresses())
            await self._keep_running()

    async def _follow_bundle(self) -> None:
        """The twins' link follows the hub's key by itself."""
        while True:
            await asyncio.sleep(BUNDLE_S)
            try:
                file = await asyncio.to_thread(self._file.renewed)
            except (InputError, OSError) as error:
                self.notices.tell("bundle", f"carrying on with its old files: {error}")
                continue
            self.notices.withdraw("bundle")
            if file != self._file:
                self._file = file
                if self.running:
                    self.running.mirror.follow(file)
                await self._nodes.follow(file)

    async def _ask_for_addresses(self) -> None:
        """A node that does not answer may have a new host, which the others know."""
        for turn in itertools.count():
            await asyncio.sleep(ADDRESSES_S)
            names = self._nodes.names
            reached = [each for each in names if each not in self._nodes.unreached]
            if 0 < len(reached) < len(names):
                with suppress(Unavailable):
                    await self._nodes.ask_for_addresses(reached[turn % len(reached)])

    async def _await_newest_lists(self) -> None:
        """A bundle's may be old, and would refuse the devices that have been added since."""
        until_s = time.monotonic() + ASKING_S
        while not self._uplink.confirmed[0] and time.monotonic() < until_s:
            if not self._uplink.ahead.empty():
                with suppress(Unavailable):
                    await self._uplink.refresh()
                    return
            await asyncio.sleep(0.02)

    def _index_lists(self, before: Iterable[str]) -> Lists:
        """It saves those of the ids from `before` that these lists lack, to name their readings by."""
        lists = Lists(self._nodes.lists, self._file.timing)
        for window in (self._file.timing.window_at(time.time()), lists.given.terms[-1].first_window):
            lists.index_at(window)
        if gone := {device_key(each): each for each in before if each not in lists.keys}:
            self._former_ids |= gone
            self._former.write(list(self._former_ids.values())[-FORMER_IDS_MAX:])
        return lists

    async def _follow_lists(self) -> None:
        while True:
            try:
                if not (self._lists_trouble and self._uplink.ahead.empty()):
                    await self._uplink.refresh()
                await self._take_up_lists()
                self._lists_trouble = ""
                self.notices.withdraw("lists")
            except Unavailable as error:
                self.notices.tell("lists", f"carrying on with an old sensor list: {error}")
                await asyncio.sleep(1)
            except Exception as error:  # Twins get the same lists, so they must stop neither.
                if not (self._lists_trouble or isinstance(error, InputError)):
                    log.exception("cannot take up the new sensor list")
                self._lists_trouble = f"it cannot take up the new sensor list: {error}"
                await asyncio.sleep(LISTS_RETRY_S)

    async def _take_up_lists(self) -> None:
        if (given := self._nodes.lists).terms is self._lists.given.terms:
            self._lists.given = given
            return
        lists = await asyncio.to_thread(self._index_lists, self._lists.keys)
        if self.running:
            self.running.core.follow(lists)
        self._lists = lists

    async def _keep_running(self) -> None:
        path = self._data_dir / logs.NAME
        while not self._stopping.is_set():
            try:
                await self._run_or_mend(path)
            except OSError as error:
                self._closed = f"its disk fails ({error})"
                log.warning("cannot write the log: %s", error)
                await asyncio.sleep(REOPEN_S)

    async def _run_or_mend(self, path: Path) -> None:
        """After any damage, the next run copies the twins' whole logs, and covers for none until it has."""
        try:
            await self._run_on(path)
        except logs.RowsLost as error:
            self._closed = str(error)
            self.tally.losses.add(LOST_ROWS, f"check the disk of {path}")
        except Damaged as error:
            self._closed, most = str(error), SALVAGED_BYTES_MAX if self._file.twins else math.inf
            # The loss is named first, since a full disk can stop the salvage halfway.
            self.tally.losses.add(LOST_LOG, f"the old one is {logs.aside_of(path)}")
            await asyncio.to_thread(logs.begin_anew, path, self._file.site, most)

    async def _run_on(self, path: Path) -> None:
        file, own_log = self._file, await asyncio.to_thread(logs.Log, path, self._file.site)
        own = Identity(file.site, file.name, tuple(each.name for each in file.twins), file.secret)
        try:
            parts = own, self._inputs, self._lists, own_log, self.tally, self.notices, self._clock.now()
            core = await asyncio.to_thread(HubCore, *parts, self._worker)
            core.is_stopping = self._stopping.is_set()
            if core.filing.lists is not self._lists:
                core.follow(self._lists)
            self.running = Running(
                file, self._inputs, core, own_log, self._clock, self._nodes, self._uplink, self._data_dir
            )
            self.running.upkeep.former_ids = self._former_ids
            if self._file is not file:
                self.running.mirror.follow(self._file)
            await self.running.run(self._host)
        finally:
            running, self.running = self.running, None
            try:
                await asyncio.shield(asyncio.to_thread(own_log.close))  # It waits for a commit under way.
            finally:
                if running:
                    running.core.posting.answer_saved(own_log.head != running.core.state.head)
                    running.core.posting.refuse_all("the hub cannot save it now; send it again")

    def take(self, post: Post, waited_s: float, unseen_s: float) -> None:
        if (why := self._closure()) or not self.running:
            post.reply(HTTPStatus.SERVICE_UNAVAILABLE, 0, [f"the hub takes nothing, as {why}; send it again"])
        elif self._uplink.is_shut_out and self.running.is_alone:
            post.reply(HTTPStatus.SERVICE_UNAVAILABLE, 0, [SHUT_OUT])
        else:
            post.came_s = self._clock.wall_s() - waited_s
            post.may_have_waited = self._clock.may_have_waited(waited_s, unseen_s)
            self.running.core.admission.offer(post, self._clock.awake_s)
            self.running.wake()

    def _closure(self) -> str:
        """Why it takes no post at all."""
        if self._stopping.is_set():
            return "it is stopping"
        if not self.running:
            return self._closed
        core = self.running.core
        if core.unsynced is not None and (hung_s := self._clock.awake_s - core.sealed_s) > HUNG_S:
            return f"its disk has not finished a write in {hung_s:,.0f} s"
        if self._is_cut_off() and (twin := core.twin_with_a_move(self.running.now())):
            return (
                f"it cannot reach the nodes, and {twin} has a newer list by which devices have left the hubs"
            )
        return ""

    def _is_cut_off(self) -> bool:
        return self._uplink.heard_s < monotonic_s() - 2 * BEAT_S

    def unready(self) -> str:
        """Why devices should post to another hub."""
        if (why := self._closure()) or not self.running:
            return why
        if self._uplink.is_shut_out:
            return "the nodes refuse its token; renew its bundle"
        if not self.running.core.is_ready(now := self.running.now()):
            return "it is copying its twins' recent readings"
        return "" if now.is_proved else "its clock is not confirmed"

    async def page(self, path: bytes) -> tuple[int, str]:
        """For one of `server.PAGES`."""
        if path == b"/metrics":
            return HTTPStatus.OK, metrics_text(self.tally, self.running, self._status)
        trouble = self.unready() if path == b"/readyz" else ""
        if path == b"/safe-to-stop":
            removed = await asyncio.to_thread(self._removed_inputs)
            if self.running:
                self.running.core.removed_inputs = removed
            trouble = await self.running.lacks_cover() if self.running else self._closed
        return (HTTPStatus.SERVICE_UNAVAILABLE, f"{trouble}\n") if trouble else (HTTPStatus.OK, "ok\n")

    def _removed_inputs(self) -> set[str]:
        """The MQTT inputs that it runs with, and that inputs.toml no longer has."""
        try:
            kept = read_inputs(Path(self._file.folder)).of(paths.HUBS).all_of(MqttSettings)
        except (InputError, OSError):
            return set()
        return {heading("mqtt", each) for each in self._inputs.all_of(MqttSettings) if each not in kept}

    def _troubles(self) -> list[str]:
        """What makes the site unhealthy for as long as it lasts."""
        if not (running := self.running):
            return [self._closed] if time.monotonic() > self._began_s + SETTLING_S else []
        core, now = running.core, running.now()
        troubles = [each.trouble for each in running.sessions if each.trouble]
        core.unfit = next(iter(troubles), "it cannot reach the nodes" if self._is_cut_off() else "")
        if time.monotonic() < self._began_s + SETTLING_S:
            return core.holding.unread.needs()
        if core.unfit or not core.state.unfit:
            self._fit_s = now.awake_s
        elif now.awake_s > self._fit_s + SETTLING_S / 2:
            troubles.append(core.state.unfit)
        if core.twins and (why := core.lacks_cover(now, only_copies=True)):
            errors = "".join(f" ({each})" for each in running.mirror.errors.values())
            troubles.append(f"what it confirms rests on one disk, as {why}{errors}")
        if core.agenda.stuck:
            troubles.append(f"the nodes keep failing to store its reports: {self._uplink.last_error}")
        if differing := core.differing_inputs(now):
            troubles.append(f"{', '.join(differing)} has another inputs.toml; restart each hub with the same")
        troubles += filter(
            None,
            [self._lists_trouble, running.upkeep.trouble, self._closure() if not core.is_stopping else ""],
        )
        return troubles + core.input_troubles() + self._nodes.misaddressed() + core.holding.unread.needs()

    async def _keep_status(self) -> None:
        saved, told, clear_s = self.tally.losses.saved(), set[str](), time.monotonic()
        while True:
            self.tally.tell(self.notices)
            troubles, backlog = self._troubles(), self.running.core.agenda.backlog() if self.running else 0
            gists = {re.sub(r"[\d,]+", "", each): each for each in troubles}
            for gist in gists.keys() - told:
                log.warning("%s", gists[gist])
            told = set(gists)
            clear_s = time.monotonic() if backlog <= 1 else clear_s
            if time.monotonic() > clear_s + SETTLING_S:
                self.notices.tell("uplink", f"{backlog:,} windows wait in the log: {self._uplink.last_error}")
            else:
                self.notices.withdraw("uplink")
            self._status = Batch(
                self._file.name,
                0.0,
                [],
                backlog,
                list(self.notices.current().values()),
                dropped=[*map(sendable, troubles), *self.tally.losses.current()],
                guesses=list(self.notices.guesses),
            )
            if self.running:
                self.running.mirror.hang_up_on_revoked()
                self.running.core.admission.shed(self.running.now().awake_s)
            if saved != (losses := self.tally.losses.saved()):
                await asyncio.to_thread(self._losses.write, saved := losses)
            await asyncio.sleep(0.5)


def run(site_path: Path, name: str, data_dir: Path | None = None, host: str | None = None) -> None:
    """Runs one hub until SIGTERM or SIGINT."""
    file, inputs = HubFile.load(site_path, name), read_inputs(site_path)
    make_secrets(site_path, paths.HUBS)
    start_logging(name)
    raise_file_limit()

    async def main() -> None:
        hub = Hub(file, inputs, data_dir or paths.hub_data(site_path, name), host)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, hub.stop)
        await hub.run()

    uvloop.run(main())
