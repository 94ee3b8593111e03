"""Gathers a live window's reports, and decides when the gateways that are missing are silent.

A report that has not been seen may be from a silent gateway, or may wait in this node's sockets or on a
peer. So no first block goes without a gateway until a majority of the replicas have been found to lack its
report. If the gateway is expected, they must lack it after the grace, having read all that has reached them.
Groups need no grace once every hub has said that it has finished the window.
"""

import asyncio
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from typing import Any

from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.hedging import HEDGE_S_MIN
from vicinal.core.reports.report import HOLD_WINDOWS
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Intake, ReplicaConfig
from vicinal.replication.messages import AskMissing, Found, Share
from vicinal.replication.pack import Pack, split_ids
from vicinal.replication.peers import Peers
from vicinal.replication.permissions import VOTE, ReplicaPermissions
from vicinal.replication.scheduling.deadlines import (
    ESTIMATES_BY_S,
    GATHER_BY_S,
    HUBS_BY_S,
    PROPOSE_BY_S,
    SEARCH_S,
)
from vicinal.replication.scheduling.gateway_sets import GatewaySet
from vicinal.replication.scheduling.gathered import Gathered
from vicinal.replication.scheduling.redelivery import REDELIVERY_S_MAX, Redelivery
from vicinal.replication.scheduling.watermark import FAILOVER_S, LIVE_S, Arrivals, stands_out

BEHIND_S = 6.0
"""After a close. Past this, a replica that is behind builds from what it has."""
CATCH_UP_AGAIN_S = 8.5
"""But it waits on for many that are missing, while their pace would bring them all by `GATHER_BY_S`.

This applies instead if an earlier window was late too, so that the overload may last.
"""
WORK_S = 3.0
"""A replica has this long after a slow hub before it counts as behind, and as long again for estimates."""
RECONNECT_S = 3.5
"""A gateway that could not deliver, or has had no answer, tries again or elsewhere within this."""
MISSED_UNTIL_S, MISSED_S = 4.0, 1.0
"""After a break, a live window waits for missed windows' reports until the first after its close, or for the
second if its own came later. Gateways before 0.4.0.dev3 keep their backlog for up to 2.5 s after a close."""
PRESSED_UNTIL_S = 7.0
"""The same under overload, when breaks keep coming, and building, voting and reading take seconds."""
SLOW_PEER_S = 1.5
"""After a close. Until then, reports may be on their way through a slow replica, or one that is just back."""
BLOCKED_SHARE, HEDGE_ARRIVES_S = 0.001, 0.2
"""With more of the expected gateways missing, UDP may have been blocked, so their hedges are waited for."""
SETTLING_WINDOWS = 2.5
"""After a replica has recovered, its gateways move back to it, and some must try twice."""
CUT_OFF_S = 1.5
"""Added while a neighbouring cell is cut off, for the gateways on its border to come to this one."""
LACKING_SHARE, LACKING_MIN = 0.3, 50
"""With more expected gateways than both missing, estimating them would put the node further behind.

For a live window that was cut short, the second is enough.
"""
PRESSED_S = BEHIND_S + LIVE_S
"""After the close of a window that was cut short. Until then, live windows are short of time."""
POLL_S, RECHECK_S = 0.05, 0.2


class Missed(Unavailable):
    """The window is no longer live, and will be filled in."""


class Gatherer:
    def __init__(
        self,
        config: ReplicaConfig,
        intake: Intake,
        clock: AgreedClock,
        state: DurableState,
        peers: Peers,
        permissions: ReplicaPermissions,
        drained: Callable[[], Coroutine[Any, Any, None]],
        level: Callable[[], int],
    ) -> None:
        self._config = config
        self._intake = intake
        self._clock = clock
        self._state = state
        self._peers = peers
        self._permissions = permissions
        self._drained = drained
        self._level = level
        self._cut_short = -1
        """The newest window whose reports could not be waited for."""
        self._caught_up = -1
        """The newest for which it waited out a burst of work, such as all gateways reconnecting."""
        self._late = -1
        """The newest that took as long, whoever published it, with no break to blame."""
        self._hubs_s: dict[int, float] = {}
        """By recent window: the age until which it has waited for hubs."""
        self._reports: dict[int, Gathered] = {}
        self._via: dict[int, dict[str, GatewaySet]] = {}
        """By window and replica: the gateways whose reports it took."""
        self._homes: dict[str, GatewaySet] = {}
        """The same for the last calm window. Gateways return to those, and a slow one passes theirs on."""
        self._broke: tuple[object, bool] = None, False
        """What `_path_broke` last went by, and its answer."""
        self.resumed_s = monotonic_s()
        """When this process last started, or went on after a pause or a leap of the clocks."""
        self._troubled_s: dict[str, float] = {}
        """When each replica of the cell, this one included, was last out of action."""
        self._hedges_s: dict[str, float] = {}
        """The last `Heartbeat.hedge_s` of each peer."""
        self.backlog_taken = 0
        """How many reports of older windows the cell has taken since the last close."""
        self.backlog_s = float("-inf")
        """When it last took any."""
        self.arrivals = Arrivals(config.timing)
        self._redelivery = Redelivery()

    def hear(self, packs: list[Pack], via: str = "", fetched: bool = False) -> bool:
        """Takes note of reports that the replica `via` has taken. Returns whether any is recent."""
        if (now_s := self._clock.now_s(monotonic_s())) is None:
            return False
        first = self._config.timing.window_at(now_s - LIVE_S)
        any_recent = any(pack.window >= first for pack in packs)
        for pack in packs:
            if self.taking_s() <= REDELIVERY_S_MAX:
                self._redelivery.note(pack.window, pack.gateways, live=pack.window >= first)
            if pack.window < first:
                self.backlog_taken += len(pack)
                self.backlog_s = monotonic_s()
                if not any_recent:
                    self.arrivals.note_return(pack.gateways)
                continue
            gateways = self.arrivals.numbering.set_of(pack.gateways)
            self._gathered(pack.window).add(pack, gateways)
            self.backlog_taken += len(pack) - len(gateways)
            if via:
                paths = self._via.setdefault(pack.window, {})
                paths[via] = gateways | paths.get(via, gateways)
            self.arrivals.note(pack.window, gateways, now_s, fetched)
        return any_recent

    def _gathered(self, window: int) -> Gathered:
        if window not in self._reports:
            self._reports[window] = Gathered(window, self.arrivals.numbering.nobody)
        return self._reports[window]

    async def find(self, asked: AskMissing) -> Found:
        """Answers a peer's request for reports.

        A replica that may not vote refuses, as it may have lost some.
        """
        window, state = asked.window, self._state
        if asked.drain:
            while self.awaits_hubs(window):  # The asker may be out of the hubs' reach.
                await asyncio.sleep(POLL_S)
            await self._drained()
        self._permissions.require(VOTE, window)
        gathered, waiting, stored = self._gathered(window), state.waiting.get(window), []
        if waiting and (unnamed := set(split_ids(bytes(waiting.ids - gathered.named_ids())))):
            stored = [each for each in await state.read(state.store.reports(window)) if each.id in unnamed]
        return Found(Share.of(gathered.of(asked.gateways), self._level()), stored)

    def note_trouble(self, able: bool) -> None:
        """Call it every few seconds, with whether this replica is able to publish."""
        fit = {self._config.node: able} | {name: peer.able for name, peer in self._peers.heard().items()}
        self._troubled_s |= {name: monotonic_s() for name in self._config.replicas if not fit.get(name)}
        self._hedges_s |= {name: peer.hedge_s for name, peer in self._peers.heard().items()}

    def begin(self, window: int, live: Collection[int]) -> None:
        """Called at the window's close, with the earlier windows that are still being published."""
        if self.taking_s() < self.age_s(window - 1):  # It was away when that window's reports came.
            self.arrivals.concluded.discard(window - 1)
        elif window == self._config.first_window:
            # A new cell is passed that window's reports, but with no promise that it gets them all.
            self.arrivals.learn(window - 1)
        elif self._saw_all_of(window - 1):
            self.arrivals.concluded.add(window - 1)
        if window - 1 in self.arrivals.concluded and not self._troubled(window):
            self._homes = self._via.get(window - 1, {})
        self.arrivals.begin(window, self._intake.gateways(window)[1], self._returns_slowly(window))
        for old in [each for each in self._reports if each < window and each not in live]:
            del self._reports[old]
        for old in [each for each in self._via if each + 1 < window and each + 1 not in live]:
            del self._via[old]
        self._hubs_s = {w: age_s for w, age_s in self._hubs_s.items() if 0 <= self.age_s(w) < 2 * LIVE_S}
        self.backlog_taken = 0

    def _returns_slowly(self, window: int) -> bool:
        """See `Arrivals.begin`. A replica that was away alone has only missed the gateways."""
        since_s = self.age_s(window - 3)
        was_away_alone = window - 2 not in self.arrivals.concluded and any(
            peer.taking_s > since_s for peer in self._peers.heard().values()
        )
        return self._is_large() and not was_away_alone

    def end(self, window: int) -> None:
        """Called when the window is no longer live."""
        if self.behind_s(window) < self.age_s(window) < self.taking_s():
            self._late = window

    def reports(self, window: int) -> list[Pack]:
        return self._gathered(window).all()

    def progress(self, window: int) -> tuple[int, int]:
        """A value that changes with each gateway that is heard, of the cell or of its halo."""
        return len(self._gathered(window)), len(self.arrivals.missing(window))

    def awaits_hubs(self, window: int) -> bool:
        """Whether a hub may yet bring reports of groups that have not been heard. It notes the wait."""
        if not (self.arrivals.lacks_groups(window) and self._intake.hubs.is_pending(window)):
            return False
        self._hubs_s[window] = min(age_s := self.age_s(window), HUBS_BY_S)
        return 0 <= age_s < HUBS_BY_S

    def has_all(self, window: int) -> bool:
        """Whether every report that is worth waiting for has come."""
        return not (self.awaits_hubs(window) or self.arrivals.missing(window))

    async def gather(self, window: int, draft: bool) -> None:
        """Returns when a block is worth building. For a `draft`, that is as soon as reports stop coming."""
        await self._gather(window, self._lull_s if draft else self._due_s)
        await self._await_missed(window)

    def awaits_missed(self) -> bool:
        """Whether a break has just ended, so that live windows need the reports of those that it missed."""
        return self.taking_s() < RECONNECT_S + MISSED_UNTIL_S and not self.pressed()

    async def _await_missed(self, window: int) -> None:
        """Waits briefly for the reports of missed windows, without which an alert's hold would begin anew."""
        age_s = self.age_s(window)
        until_s = min(max(MISSED_UNTIL_S, age_s + MISSED_S), ESTIMATES_BY_S + MISSED_S)
        if age_s < (estimates_by_s := self.estimates_by_s(window)):
            until_s = min(until_s, max(estimates_by_s - MISSED_S, age_s + MISSED_S / 2))
        while self.awaits_missed() and self.age_s(window) < until_s and await self._lacks_missed(window):
            await asyncio.sleep(POLL_S)

    async def _lacks_missed(self, window: int) -> bool:
        """Whether a window that a hold can reach has no block, and fewer reports than this window has."""
        state = self._state
        first = min(max(window - HOLD_WINDOWS, self._config.first_window, state.oldest_window), window)
        published = await state.read(state.store.serials(first, window + 1))
        heard = len(self._gathered(window).gateways & self._intake.gateways(window)[0])
        return window not in published and any(
            (len(state.waiting[each].ids) if each in state.waiting else 0) < heard
            for each in range(first, window)
            if each not in published
        )

    async def conclude(self, window: int) -> None:
        """Returns once a majority lack the reports that this replica lacks, or time has run out."""
        await self._gather(window, self._due_s)
        if not self.is_over(window):
            await self._search(window, drain=False)
            self.arrivals.concluded.add(window)

    def is_over(self, window: int) -> bool:
        """Whether no more reports are waited for."""
        return window in self.arrivals.concluded or window == self._cut_short

    def lacks(self, window: int, reports: int, live: bool) -> bool:
        """Whether a first block from so many reports would estimate many gateways that are alive."""
        if window in self.arrivals.concluded or (live and window != self._cut_short):
            return False
        expected = len(self.arrivals.expected & self._intake.gateways(window)[0])
        return expected - reports > max(0.0 if live else LACKING_SHARE * expected, LACKING_MIN)

    def redelivered(self, missed: Collection[int], present: int) -> Collection[int]:
        """Those of these missed windows that need wait no longer for the gateways' backlog."""
        if (taking_s := self.taking_s()) > REDELIVERY_S_MAX or not missed or self._peer_has_waited():
            return missed
        awaited = self._intake.gateways(present)[0]
        if self.arrivals.expected:  # With long windows, none may have closed since this replica's start.
            awaited = set((self.arrivals.alive() | self._redelivery.back) & awaited)
        waiting, is_over = self._state.waiting, self._redelivery.is_over
        return {
            w for w in missed if is_over(w, len(waiting[w].ids) if w in waiting else 0, awaited, taking_s)
        }

    def _peer_has_waited(self) -> bool:
        """Whether the wait for the backlog is over on a peer, whose reports it has copied since its break."""
        copied = 0 <= monotonic_s() - self._permissions.voting.caught_up_s <= self.taking_s()
        return copied and any(peer.taking_s > REDELIVERY_S_MAX for peer in self._peers.heard().values())

    def pressed(self) -> bool:
        """Whether live windows are short of time, so that late work should keep to its share."""
        return self._intake.crowded() or self._was_late()

    def behind_s(self, window: int) -> float:
        """The age from which this replica is behind with the window.

        A wait for hubs does not count, even that of an earlier window which this one had to follow.
        """
        window_s, waits_s = self._config.timing.window_s, self._hubs_s.items()
        held_s = (age_s - (window - each) * window_s for each, age_s in waits_s if each <= window)
        return max(BEHIND_S, max(held_s, default=0.0) + WORK_S)

    def estimates_by_s(self, window: int) -> float:
        """A live window whose estimates would be later than this age goes without."""
        if window == self._caught_up:
            return ESTIMATES_BY_S
        return min(self.behind_s(window) + WORK_S, ESTIMATES_BY_S)

    def _was_late(self) -> bool:
        return 0 <= self.age_s(max(self._cut_short, self._late)) < PRESSED_S

    def taking_s(self) -> float:
        """For how long gateways have been able to deliver here without a break."""
        return monotonic_s() - max(self.resumed_s, self._peers.reachable_since_s())

    def age_s(self, window: int) -> float:
        """How long ago the window closed."""
        return (self._clock.now_s(monotonic_s()) or 0.0) - self._config.timing.close_s(window)

    def _saw_all_of(self, window: int) -> bool:
        """Whether it has heard as many reports as a peer's block took."""
        state = self._state
        if window != state.newest_window or window == self._cut_short or self._intake.crowded():
            return False
        return 0 < state.newest_reports <= len(self._reports.get(window, ()))

    async def _gather(self, window: int, until_s: Callable[[int], float]) -> None:
        """Waits for the expected reports, until a search after that age finds none, or time runs out."""
        arrivals = self.arrivals
        while not (self.is_over(window) or self.has_all(window)):
            missing = len(arrivals.missing(window))
            if await self._state.serial(window):
                raise Unavailable("a peer has published it meanwhile")
            if self.awaits_hubs(window):
                await arrivals.changed.wait(POLL_S)
                continue
            age_s, due_s = self.age_s(window), self._due_s(window)
            if self._awaits_backlog(window, due_s):
                raise Missed("its time ran out in a break, so it waits for the gateways' backlog")
            limit_s = min(max(BEHIND_S, due_s + SEARCH_S), self._limit_s(window))
            if window in self._hubs_s:
                limit_s = max(limit_s, min(self.behind_s(window), GATHER_BY_S + SEARCH_S))
            if missing > LACKING_MIN or window == self._caught_up:
                limit_s = self._with_catching_up_s(window, limit_s)
            if (left_s := limit_s - age_s) <= 0:
                self._cut_short = window
            elif (wait_s := until_s(window) - age_s) > 0:
                await arrivals.changed.wait(min(wait_s + 0.001, RECHECK_S))
            else:
                with suppress(TimeoutError):
                    async with asyncio.timeout(left_s + 0.001):
                        await self._search(window, drain=True)
                    if len(arrivals.missing(window)) == missing and until_s(window) <= age_s:
                        if self._due_s(window) <= age_s:
                            arrivals.concluded.add(window)
                        return
                await asyncio.sleep(0.001)

    def _awaits_backlog(self, window: int, due_s: float) -> bool:
        """Whether a break has made it a missed window.

        A gateway that returns after `ESTIMATES_BY_S` sends newer reports first, and then older ones.
        """
        age_s, taking_s = self.age_s(window), self.taking_s()
        if self.pressed() or age_s - taking_s + RECONNECT_S <= ESTIMATES_BY_S:
            return age_s - min(taking_s, RECONNECT_S + 1) > LIVE_S
        if age_s < min(due_s, LIVE_S):
            return False
        return age_s > LIVE_S or bool(self.arrivals.overtaken(window) & self._intake.gateways(window)[0])

    def _with_catching_up_s(self, window: int, limit_s: float) -> float:
        missing, again = len(self.arrivals.missing(window)), self._was_late()
        heard_share = 1 - missing / max(len(self.arrivals.expected), missing)
        paced_s = heard_share * (CATCH_UP_AGAIN_S if again else GATHER_BY_S)
        if limit_s <= self.age_s(window) < paced_s and not again:
            self._caught_up = window
        return limit_s if self.age_s(window) < limit_s else max(limit_s, paced_s)

    def _limit_s(self, window: int) -> float:
        """The age at which time runs out. If a break took nearly all of it, gateways may still reconnect."""
        if (reconnected_s := self.age_s(window) - self.taking_s() + RECONNECT_S) > ESTIMATES_BY_S:
            return min(reconnected_s + (0.0 if self.pressed() else SEARCH_S), LIVE_S + RECONNECT_S + SEARCH_S)
        return PRESSED_UNTIL_S if self.pressed() else ESTIMATES_BY_S

    def _lull_s(self, window: int) -> float:
        """The age from which a draft is likely to stand. One that lacks a dead node's gateways is slow."""
        if self._intake.crowded() or (self._is_large() and self._stranded(window)):
            return self._due_s(window)
        return min(max(self.arrivals.lull_s(window), self._moving_until_s(window)), self._due_s(window))

    def _due_s(self, window: int) -> float:
        """The age from which the missing gateways may be called silent."""
        missing, heard = self.arrivals.missing(window), self._peers.heard().values()
        hubs, groups = self._intake.hubs, self.arrivals.groups
        is_finished = hubs.is_finished(window)
        # The first hub to finish may be cut off from its twin's readings.
        awaits_twin = is_finished and hubs.is_any_reporting(window) and not missing.isdisjoint(groups)
        if is_finished and missing <= groups and not awaits_twin:
            return 0.0
        stranded = self._stranded(window)
        # No replica can see that a gateway is cut off from two of them, and has yet to try the third.
        failing_over = bool(stranded) or (len(self._healthy()) > 2 and self.arrivals.lacks_few(window))
        due_s = max(self.arrivals.due_s(window, failing_over, awaits_twin), self._moving_until_s(window))
        if len(missing) > BLOCKED_SHARE * len(self.arrivals.expected) and (
            hedge_s := max([self._intake.hedge_s(), *(peer.hedge_s for peer in heard)])
        ):
            due_s = max(due_s, hedge_s + HEDGE_ARRIVES_S)
        # Those that are on HTTPS hedge later than the rest, and then no longer stand out.
        if stranded:
            told_s = max(self._hedges_s.get(name, 0.0) for name in stranded)
            due_s = max(due_s, min(self._intake.patience_s() + FAILOVER_S, RECONNECT_S), told_s + FAILOVER_S)
        if any(peer.slow for peer in heard) or self._settling(window):
            due_s = max(due_s, SLOW_PEER_S)
        return due_s + (CUT_OFF_S if self._intake.neighbour_cut_off() else 0.0)

    def _stranded(self, window: int) -> dict[str, int]:
        """How many of the missing gateways last came through each replica that is in trouble, if any.

        A large site's gateways hedge so late that a replica which missed the close may be back before that.
        """
        missing, paths = self.arrivals.missing(window), self._via.get(window - 1, {})
        away = paths.keys() - self._healthy()
        if self._is_large():
            age_s = self.age_s(window)
            away |= {name for name, peer in self._peers.heard().items() if peer.taking_s < age_s}
        return {name: count for name in away & paths.keys() if (count := len(missing & paths[name]))}

    def _is_large(self) -> bool:
        return self._intake.patience_s() > HEDGE_S_MIN

    def _troubled(self, window: int) -> set[str]:
        """The replicas that were out of action shortly before the window closed, or since."""
        since_s = monotonic_s() - self.age_s(window) - SETTLING_WINDOWS * self._config.timing.window_s
        return {replica for replica, at_s in self._troubled_s.items() if at_s > since_s}

    def _settling(self, window: int) -> set[str]:
        """The same, if all replicas are there now."""
        return self._troubled(window) if len(self._peers.heard()) == len(self._config.peers) > 0 else set()

    def _moving_until_s(self, window: int) -> float:
        """The age until which gateways may still be coming by another path, after theirs broke.

        A gateway's replica has nothing to do with its place, so an outage strikes all paths alike.
        Gateways on a slow link have learned to wait long, and no replica can see what is still on it.
        """
        resumed_s = self.age_s(window) - self.taking_s()
        until_s = resumed_s + RECONNECT_S
        if resumed_s < PROPOSE_BY_S:  # If nearly all are back, the break delays the window no further.
            until_s = min(until_s, max(PROPOSE_BY_S, self.arrivals.all_back_s(window, resumed_s)))
        if until_s < RECONNECT_S and (self._peers.has_slow_link() or self._path_broke(window)):
            return RECONNECT_S
        return until_s

    def _path_broke(self, window: int) -> bool:
        """It takes a pass over the gateways, and is asked far more often than its answer can change."""
        missing, paths = self.arrivals.missing(window), self._via.get(window - 1, {})
        suspects, settling = paths.keys() - self._healthy(), self._settling(window)
        sizes = [len(each) for each in (missing, *paths.values(), *self._homes.values())]
        if self._broke[0] != (asked := (window, sizes, suspects, settling)):
            broke = stands_out(missing, paths, suspects) or (
                bool(settling) and stands_out(missing, self._homes, settling)
            )
            self._broke = asked, broke
        return self._broke[1]

    def _healthy(self) -> set[str]:
        return {self._config.node, *(peer for peer, said in self._peers.prompt().items() if not said.slow)}

    async def _search(self, window: int, drain: bool) -> None:
        """Fetches the reports that it lacks. One peer's answer shows every one that was acknowledged.

        To `drain`, each replica first reads all that has reached it, and every healthy one is awaited.
        """
        gathered, own = (
            self._gathered(window),
            self.arrivals.numbering.set_of(self._intake.gateways(window)[0]),
        )
        lacking = own - gathered.gateways | self.arrivals.missing(window)
        if not lacking:
            return
        asked = AskMissing(window, list(lacking), drain)

        async def ask(peer: str) -> None:
            found = await self._peers.ask(peer, asked, Found, ESTIMATES_BY_S)
            self.hear(found.share.packs(), fetched=True)
            gathered.add_unnamed(found.stored)

        async with Background() as background:
            asks = {peer: background.attempt(ask(peer)) for peer in self._peers.heard()}
            work = [*asks.values(), *([background.attempt(self._drained())] if drain else [])]
            for task in work:
                task.add_done_callback(lambda _: self.arrivals.changed.fire())
            while not drain or self.arrivals.missing(window):
                open_ = {peer for peer, task in asks.items() if not task.done()}
                if self._config.peers and all(peer in open_ or asks[peer].exception() for peer in asks):
                    if not open_:
                        raise Unavailable("no peer has said which reports it holds")
                elif not drain or (work[-1].done() and open_.isdisjoint(self._healthy())):
                    return
                await self.arrivals.changed.wait(POLL_S)
