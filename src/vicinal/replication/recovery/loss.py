"""Finds out that a majority of a cell's replicas have lost their disks, so that the operator can be told.

Nothing can bring back what only those held. A replica knows if it started on an empty or restored disk. A
plain copy of an old disk shows only to others: to a peer that saw the replica hold more, and to a gateway
whose acknowledged report is newer than anything on any replica.
"""

import math

from vicinal.aio import monotonic_s
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import DiskMarks, KeepsAll, ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.store import FOREVER


class LossFinder:
    """A replica is *blank* if it started on an empty or restored disk, and has not caught up since."""

    def __init__(
        self,
        config: ReplicaConfig,
        clock: AgreedClock,
        voting: VotingFloor,
        marks: DiskMarks,
        retention: KeepsAll,
    ) -> None:
        self.marks, self._retention = marks, retention
        self._config, self._clock, self._voting = config, clock, voting
        self.started_blank = self._is_whole = False
        self._oldest = FOREVER
        """The oldest window that any replica had when it was first heard."""
        self._heard: set[str] = set()
        self._blanks: dict[str, tuple[float, float]] = {}
        """Of those that were blank together with this one: each one's monotonic start, and its `blank_s`."""
        self.shown = {peer: each for peer, each in marks.shown.items() if peer in config.peers}
        """Each peer's boot, and the newest window that it had published, when it was last heard."""
        self._gone_back: set[str] = set()
        """Peers that started with less than that, and have not caught up since."""
        self._started_s = monotonic_s()
        self._offset_s = math.inf
        """Of the site's time from the monotonic clock: the least that it has been."""
        self._held: dict[str, int] = {}
        """For each replica, the newest window that it had anything of, once it and this one both ran."""
        self._acknowledged = -1
        """The newest window of which a report was acknowledged before this replica started."""
        self._found: list[str] = []
        self._told = False
        self._backed: set[str] = set()
        """Heirs that have lost nothing, since a source has what their seat had."""
        self._given_up: set[str] = set()
        """Peers whose disks were given up before this replica had caught up."""
        self._follow_move()

    @property
    def blank_s(self) -> float | None:
        """None unless it is blank. Then the time of an earlier start that was so too, or else infinity."""
        if not self.started_blank or self._is_whole or self._voting.caught_up:
            return None
        return math.inf if self.marks.blank_s is None else self.marks.blank_s

    def load(self, oldest_window: int, newest_window: int, held_window: int) -> None:
        self._held[self._config.node] = held_window
        config, self._oldest = self._config, oldest_window
        restored = (
            config.timing.close_s(newest_window) < self.marks.restored_s
            and newest_window + 1 < config.end_window
            and not self.marks.is_mended
        )
        is_blank = newest_window < 0 or restored or self.marks.blank_s is not None
        self.started_blank = is_blank and not self._has_expired(config.end_window - 1)
        if self.started_blank:
            self._blanks[config.node] = monotonic_s(), self.marks.blank_s or math.inf

    async def become_whole(self) -> None:
        """Call it just before the replica counts as caught up, so that no later boot takes it for blank."""
        self._is_whole = True
        if self.started_blank and self.marks.save:
            await self.marks.save()

    def hear(self, peer: str, heartbeat: Heartbeat) -> None:
        self._compare(peer, heartbeat)
        if self.blank_s is not None and peer not in self._heard:
            self._heard.add(peer)
            self._oldest = min(self._oldest, heartbeat.oldest_window)
            if heartbeat.blank_s is not None:
                self._blanks[peer] = monotonic_s() - heartbeat.running_s, heartbeat.blank_s

    def forget_former(self) -> None:
        """Call it when the cell's replicas have changed."""
        replicas, node = self._config.replicas, self._config.node
        if node in self._held:  # What a former replica held is not lost because its heir lacks it.
            former = (held for peer, held in self._held.items() if peer not in replicas)
            self._held[node] = max([self._held[node], *former])
        for known in self.shown, self._held, self._blanks:
            for peer in known.keys() - replicas:
                del known[peer]
        self._gone_back.intersection_update(replicas)
        self._follow_move()

    def _follow_move(self) -> None:
        """If the sources are given up before a survivor has caught up, that one reports the loss."""
        config = self._config
        if not self._voting.caught_up:
            self._given_up.update(set(config.lost).intersection(config.peers))
        if config.sources:
            self._backed.update(config.heirs)
        elif config.heirs and config.node not in config.heirs and not self._voting.caught_up:
            self._backed.clear()

    def _compare(self, peer: str, heartbeat: Heartbeat) -> None:
        started_later = monotonic_s() - heartbeat.running_s > self._started_s
        self._held.setdefault(peer, heartbeat.loaded_window if started_later else heartbeat.held_window)
        boot, window = self.shown.get(peer, (heartbeat.boot, -1))
        # If it had caught up before this boot, then this disk is an old copy, and so is what it remembers.
        unseen = boot != heartbeat.boot and heartbeat.caught_up_for_s <= monotonic_s() - self._started_s
        is_gone = self._is_retracted(window) or self._has_expired(window)
        if unseen and heartbeat.loaded_window < window and not is_gone:
            self._gone_back.add(peer)
        self.shown[peer] = heartbeat.boot, heartbeat.published_window
        if 2 * len(self._gone_back) > len(self._config.replicas):
            self._found = sorted(self._gone_back)
            self._gone_back.clear()
        elif heartbeat.trusted_from == 0 and len(self._held) == len(self._config.replicas):
            self._gone_back.discard(peer)

    def may_lack(self, window: int, acknowledged_s: float) -> bool:
        """Whether an acknowledgement is older than this boot, and of a later window than its disk had."""
        self._note_time()
        started_s = self._started_s + self._offset_s
        return (
            window > max(self._acknowledged, self._held[self._config.node])
            and max(acknowledged_s, self._config.timing.close_s(window)) < started_s < math.inf
            and not (self._is_retracted(window) or self._has_expired(window))
        )

    def _note_time(self) -> None:
        """It must see the time before any step forward, which would move this boot after its own windows."""
        if (now_s := self._clock.witnessed_s(monotonic_s())) is not None:
            self._offset_s = min(self._offset_s, now_s - monotonic_s())

    def hear_acknowledged(self, window: int) -> None:
        """Call it if `may_lack`, and the report was this cell's."""
        self._acknowledged = window

    def _is_retracted(self, window: int) -> bool:
        return bool(self._clock.timeline.void_serials(window, self._config.cell))

    def _has_expired(self, window: int) -> bool:
        """Whether retention deletes it, so that a disk without it has lost nothing."""
        return window < self._retention.first_kept()

    def lacks_history(self) -> bool:
        """Whether it is blank, and its peers had published before it started, or have yet to say."""
        if (since_s := self.blank_s) is None:
            return False
        return not self._heard or (
            self._oldest != FOREVER and self._config.timing.close_s(self._oldest) < since_s
        )

    def follows_history(self) -> bool | None:
        """Whether some replica has a window from before this one was blank. None until it can tell."""
        since_s, close_s = self.next_blank_s(), self._config.timing.close_s
        if since_s is not None and since_s <= close_s(self._config.first_window):
            return False  # The cell had yet to begin, so no silent peer can have one.
        if not self._heard.issuperset(self._config.donors[1]):
            return None
        if self._oldest == FOREVER:
            return False
        return None if since_s is None else close_s(self._oldest) < since_s

    def take(self) -> list[str]:
        """Once for each loss, the replicas of which a majority have lost what they held."""
        self._note_time()
        replicas = self._config.replicas
        published_s = self._config.timing.close_s(self._oldest)
        blank = sorted(
            node
            for node, since_s in self._since_s().items()
            if published_s < since_s and node not in self._backed
        )
        if self._config.node in blank:
            blank = sorted(self._given_up.union(blank))
        if 2 * len(blank) > len(replicas):
            self._blanks.clear()
            self._found = blank
        if (
            not self._told
            and len(self._held) == len(replicas)
            and self._acknowledged > max(self._held.values())
        ):
            self._found = self._found or sorted(replicas)
        found, self._found = self._found, []
        self._told |= bool(found)
        return found

    def next_blank_s(self) -> float | None:
        """The `DiskMarks.blank_s` of its next boot, when its disk will have windows."""
        return None if self.blank_s is None else self._since_s().get(self._config.node, self.marks.blank_s)

    def _since_s(self) -> dict[str, float]:
        if (now_s := self._clock.witnessed_s(monotonic_s())) is None:
            return {}
        offset_s = now_s - monotonic_s()
        return {node: min(at_s + offset_s, earlier_s) for node, (at_s, earlier_s) in self._blanks.items()}
