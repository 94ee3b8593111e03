"""A hub's rounds, and all that lives only as long as its log is open."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from vicinal.aio import Background, Signal
from vicinal.core.timing import FOREVER
from vicinal.gateway.inputs.receiver import elapsed_s
from vicinal.gateway.inputs.settings import Inputs, MqttSettings
from vicinal.hub.broker import Session
from vicinal.hub.clock import PAUSE_S, HubClock
from vicinal.hub.core import HubCore, heading
from vicinal.hub.filing import Now
from vicinal.hub.log import Log
from vicinal.hub.mirror import Mirror
from vicinal.hub.nodes import Nodes
from vicinal.hub.parsing import READING_S_MAX
from vicinal.hub.twins import SILENCE_S, Frame
from vicinal.hub.upkeep import Upkeep
from vicinal.hub.uplink import Uplink
from vicinal.hub.witnesses import Witnesses
from vicinal.site.hub_file import HubFile

IDLE_ROUND_S = 0.05
ROUND_S, BUSY_ROUND_S = 0.004, 0.025
"""The least time from one round to the next. Each has a fixed cost, so a broker's flood gets longer ones."""
BUSY_MESSAGES = 50
"""A broker that sends so many at once does not wait for each few to be acknowledged."""
STOP_S = 3.0


class Running:
    def __init__(
        self,
        file: HubFile,
        inputs: Inputs,
        core: HubCore,
        log: Log,
        clock: HubClock,
        nodes: Nodes,
        uplink: Uplink,
        data_dir: Path,
    ) -> None:
        self.core, self.log, self._clock, self._pauses = core, log, clock, clock.pauses
        self._wanted, self._rounds = asyncio.Event(), Signal()
        self.sessions = [
            Session(core, heading("mqtt", source), settings, self.now, self.wake)
            for source, settings in inputs.all_of(MqttSettings).items()
        ]
        self.mirror = Mirror(file, core, log, nodes.twin_of, self.now, self._hear_twin)
        self.upkeep = Upkeep(core, log, uplink, data_dir, self.now, self._rounds)
        self._witnesses = Witnesses(nodes, core.posting, self._rounds, self.wake)
        self._uplink, self._has_started, self.is_alone = uplink, False, True

    def now(self) -> Now:
        now = self._clock.now()
        if self._pauses != self._clock.pauses:
            self._pauses = self._clock.pauses
            self.core.note_pause(now)
        return now

    def wake(self) -> None:
        self._wanted.set()

    def _hear_twin(self, frame: Frame) -> None:
        self._clock.hear_twin(frame.state.proved_s)
        if frame.blocks or self.core.posting.waiting:
            self.wake()

    async def run(self, host: str) -> None:
        """Returns once the core `is_stopping`, and has answered what it took."""
        try:
            await self._run(host)
        finally:
            self._uplink.pass_window(FOREVER)

    async def _run(self, host: str) -> None:
        async with Background() as tasks:
            sessions = (each.run() for each in self.sessions)
            for work in (self.mirror.run(host), self.upkeep.run(), self._witnesses.run(), *sessions):
                tasks.spawn(work)
            while not self.core.is_stopping:
                await self._round()
            until_s = time.monotonic() + STOP_S
            await self._round()
            while not self.core.posting.is_idle and time.monotonic() < until_s:
                await self._round()
            await asyncio.gather(*(each.leave() for each in self.sessions))

    async def lacks_cover(self) -> str:
        """A twin may have died a moment ago, so it must show a sign of life from after the question."""
        rounds, until_s = self.core.state.rounds + 1, time.monotonic() + SILENCE_S
        while (why := self.core.lacks_cover(self.now(), rounds=rounds)) and time.monotonic() < until_s:
            if own := self.core.lacks_cover(self.now()):
                return own
            await self._rounds.wait(IDLE_ROUND_S)
        return why

    async def _round(self) -> None:
        core, began_s = self.core, time.monotonic()
        self._wanted.clear()
        core.deadline.set(READING_S_MAX)
        messages = await self._read_brokers(began_s + READING_S_MAX)
        self._watch_standing()
        core.deadline.set(READING_S_MAX)
        entry = core.seal(self.now())
        for session in self.sessions:
            session.seal()
        if entry:
            await asyncio.to_thread(self.log.commit, entry)
        now = self.now()
        self.mirror.committed(entry, core.committed(entry, self.log.head, now, self._clock.proved_s()))
        for session in self.sessions:
            session.committed()
        self._rounds.fire()
        if not core.is_stopping:
            self.upkeep.start_tasks(now)
        self._uplink.pass_window(core.agenda.passed() if now.is_proved else FOREVER)
        is_busy = messages >= BUSY_MESSAGES and core.posting.is_idle
        await asyncio.sleep(max(began_s + (BUSY_ROUND_S if is_busy else ROUND_S) - time.monotonic(), 0))
        if not (core.posting.waiting or any(each.has_unread for each in self.sessions)):
            with suppress(TimeoutError):
                async with asyncio.timeout(IDLE_ROUND_S):
                    await self._wanted.wait()

    def _watch_standing(self) -> None:
        """Twins hang up on a hub that is revoked. It must learn that before it confirms on one disk."""
        awake_s, was_alone = self.now().awake_s, self.is_alone
        states = [each.current(awake_s) for each in self.core.twins.values()]
        self.is_alone = not any(each and not each.is_shut_out for each in states)
        if all(states):
            self._witnesses.met_s = elapsed_s() - PAUSE_S - SILENCE_S
        self._witnesses.unmet = [name for name, each in self.core.twins.items() if not each.cursor.run]
        if self.is_alone and not was_alone:
            self._uplink.ask_all()
        self.core.posting.is_shut_out = self._uplink.is_shut_out
        number = self.core.filing.lists.given.number
        self.core.posting.is_list_confirmed = self._uplink.confirms(number, self.now().wall_s)

    async def _read_brokers(self, until_s: float) -> int:
        """After a start, a twin's memory of LoRaWAN frames must come first."""
        self._has_started |= self.core.is_ready(self.now())
        messages = 0
        while self._has_started and not self.core.is_stopping:
            messages += (taken := sum(each.pump(self.now()) for each in self.sessions if each.has_unread))
            if not taken or time.monotonic() > until_s or not any(each.has_backlog for each in self.sessions):
                break
            await asyncio.sleep(0)
        return messages
