"""Takes devices' posts, and answers each once its readings are on two disks. Decisions only."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus

import numpy as np

from vicinal.hub.claims import Claims
from vicinal.hub.filing import Filing, Now
from vicinal.hub.held import Unread
from vicinal.hub.holding import Holding, undated_among
from vicinal.hub.large_messages import LARGE_BYTES
from vicinal.hub.log import Cursor
from vicinal.hub.parsing import Input, Outcome
from vicinal.hub.readings import Heard
from vicinal.hub.twins import SILENCE_S, Twin

NO_CLOCK = "it has no time, and the hub's clock is not confirmed yet; send it again"
MAY_BE_RUNNING = "its mean's period may not have ended, and the hub's clock is not confirmed; send it again"
PAUSED = "it has no time, and waited while the hub was paused; send it again"
UNWITNESSED = "it has no time, and neither the other hubs nor the nodes confirm its key; send it again"
OLD_LIST = "it names a device or kind that the hub's list lacks, and no node confirms that; send it again"
SHUT_OUT = (
    "the nodes refuse this hub, and no hub that they admit answers it; post to another, and renew its bundle"
)

Reply = Callable[[int, int, Sequence[str]], None]
"""Takes the status, the number of readings and the problems."""


@dataclass(slots=True)
class Post:
    source: str
    payload: bytes
    came_s: float
    reply: Reply
    tag: int = 0
    """See `claims.tag_of`."""
    may_have_waited: bool = False
    queued_s: float = math.inf
    """By `Now.awake_s`."""
    proposed_ms: int = 0
    witnessed_ms: int = 0
    """The time that most nodes have for its key, if they were asked."""

    @property
    def is_large(self) -> bool:
        """Whether it may have to wait for the thread of `LargeMessages`."""
        return len(self.payload) > LARGE_BYTES


@dataclass
class _Round:
    """The posts of one commit."""

    answers: list[tuple[Reply, int, Sequence[str]]] = field(default_factory=list)
    proposed: list[Post] = field(default_factory=list)
    unrepeatable: set[Reply] = field(default_factory=set)
    """Of the answers, those to posts that would count again if they were sent again."""
    commit: Cursor = field(default_factory=Cursor)
    until_s: float = 0.0

    def replies(self) -> list[Reply]:
        return [*(each[0] for each in self.answers), *(each.reply for each in self.proposed)]


class Posting:
    def __init__(self, inputs: dict[str, Input], filing: Filing, claims: Claims, holding: Holding) -> None:
        self._inputs, self._filing, self._claims, self._holding = inputs, filing, claims, holding
        self.waiting: list[Post] = []
        """Those that are yet to be read."""
        self.is_shut_out = False
        """Whether the nodes refuse this hub, so that what is on its disk alone would never count."""
        self.is_list_confirmed = True
        """Whether a node has just called its lists the newest, so that a device they lack is not listed."""
        self._open, self._sealed = _Round(), _Round()
        self._unconfirmed: deque[_Round] = deque()
        self.unwitnessed: list[Post] = []
        """Those whose proposals some twin lacks, until `hear_witnesses`."""

    def take(self, now: Now, most: int) -> None:
        """Those for which the parser has no time stay first in the queue. Small ones pass large ones."""
        posts, self.waiting, left = self.waiting[:most], self.waiting[most:], list[Post]()
        queues = defaultdict[tuple[bool, str], list[Post]](list)
        for post in posts:
            queues[post.is_large, post.source].append(post)
        for (_, name), own in sorted(queues.items()):
            source = self._inputs[name]
            outcome = source.read([""] * len(own), [post.payload for post in own], now.wall_s)
            left += own[outcome.count :]
            if outcome.count:
                self._take(source, own[: outcome.count], outcome, now)
        self.waiting[:0] = sorted(left, key=lambda each: each.came_s)

    def _take(self, source: Input, posts: list[Post], outcome: Outcome, now: Now) -> None:
        heard, problems = outcome.heard, outcome.problems
        # One that is refused whole may be sent again, so its surplus must not count as well.
        barren = (outcome.surplus & problems.keys()).difference(heard.message.tolist() if problems else ())
        outcome.surplus -= barren
        if others := set() if self.is_list_confirmed else outcome.strangers | barren:
            _refuse([posts[at].reply for at in sorted(others)], OLD_LIST)
            heard = heard.at(~np.isin(heard.message, list(others)))
        if (
            not now.is_proved
            and (is_early := self._filing.are_unfinished(heard, now.wall_s) & heard.dated).any()
        ):
            early = set(heard.message[is_early].tolist())
            _refuse([posts[at].reply for at in sorted(early)], MAY_BE_RUNNING)
            heard, others = heard.at(~np.isin(heard.message, list(early))), others | early
        times_ms = np.zeros(len(posts), np.int64)
        timeless = np.unique(heard.message[~heard.dated]).tolist()
        if source.settings.undated == "withhold":
            heard = heard.at(heard.dated)
            for at in timeless:
                problems.setdefault(at, []).append("readings have no time, and inputs.toml asks for one")
        else:
            timeless = sorted(undated_among(outcome.surplus - others, heard).union(timeless))
            times_ms[timeless] = [self._time_ms(posts[at], now) for at in timeless]
            if undated := {at for at in timeless if not times_ms[at]}:
                heard, others = heard.at(~np.isin(heard.message, list(undated))), others | undated
        heard = heard.timed(times_ms)
        counts = self._file(heard, problems, len(posts), now)
        if surplus := outcome.surplus - others:
            self._hold(source, posts, sorted(surplus), outcome, times_ms.tolist(), now)
        for at, post in enumerate(posts):
            if at in others:
                continue
            if counts[at] or at in surplus:
                self._open.answers.append((post.reply, counts[at], problems.get(at, ())))
                if times_ms[at] and not post.tag:
                    self._open.unrepeatable.add(post.reply)
            else:
                _answer(post.reply, 0, problems.get(at, ()))

    def _hold(
        self, source: Input, posts: list[Post], places: list[int], outcome: Outcome, ms: list[int], now: Now
    ) -> None:
        """An edit that the hub has yet to hear of may have listed the kinds of their surplus."""
        payloads, named = [each.payload for each in posts], outcome.named
        taken = [named.get(at, []) for at in range(len(posts))]
        item = Unread(source.name, "", 0, now.wall_s, None, False, [""] * len(posts), payloads, taken)
        item.is_surplus, item.posted_ms = True, ms
        self._holding.hold_posts(source, item.at(places, outcome.given))

    def _file(self, heard: Heard, problems: dict[int, list[str]], posts: int, now: Now) -> list[int]:
        """Adds to the posts' `problems`, and returns how many readings each has."""
        for at, texts in self._filing.problems(heard, self._holding.file(heard, now)).items():
            problems.setdefault(at, []).extend(texts)
        counts: list[int] = np.bincount(heard.message, minlength=posts).tolist()
        return counts

    def _time_ms(self, post: Post, now: Now) -> int:
        """For one that has no time. Zero if it has been refused, or must first be proposed."""
        ms = round(1000 * post.came_s)
        if post.tag and self._claims.is_decided(post.tag, ms):
            return self._claims.decide(post.tag, ms)
        if post.may_have_waited or not now.is_proved:
            post.reply(HTTPStatus.SERVICE_UNAVAILABLE, 0, [PAUSED if now.is_proved else NO_CLOCK])
            return 0
        if post.tag and not post.proposed_ms:
            post.proposed_ms = self._claims.propose(post.tag, ms)
            self._open.proposed.append(post)
            return 0
        if post.witnessed_ms:
            if not (ms := self._claims.decide_as_witnessed(post.tag, ms, post.witnessed_ms)):
                _refuse([post.reply], UNWITNESSED)
            return ms
        return self._claims.decide(post.tag, ms) if post.tag else ms

    def seal(self) -> None:
        self._sealed, self._open = self._open, _Round()

    def committed(self, commit: Cursor, now: Now) -> None:
        sealed, self._sealed = self._sealed, _Round()
        if sealed.answers or sealed.proposed:
            sealed.commit, sealed.until_s = commit, now.awake_s + SILENCE_S
            self._unconfirmed.append(sealed)

    def confirm(self, twins: Sequence[Twin], now: Now) -> None:
        """One disk must do if no twin answers in time."""
        while self._unconfirmed:
            first = self._unconfirmed[0]
            lacking = [twin for twin in twins if not twin.has(first.commit)]
            is_on_one_disk = len(lacking) == len(twins)
            if is_on_one_disk or first.proposed:
                awaited = [twin for twin in lacking if twin.is_present(now.awake_s) and not twin.is_slow]
                if awaited and now.awake_s < first.until_s:
                    return
                for twin in awaited:
                    twin.is_slow = True
            if is_on_one_disk:
                if self.is_shut_out:
                    self._unconfirmed.popleft()
                    _refuse(first.replies(), SHUT_OUT)
                    continue
                self._filing.tally.counts["posts_on_one_disk"] += len(first.answers)
            self._unconfirmed.popleft()
            if lacking:
                self.unwitnessed += first.proposed
            else:
                self.waiting[:0] = first.proposed
            for answer in first.answers:
                _answer(*answer)

    def hear_witnesses(self, asked: int, times_ms: Mapping[int, int]) -> None:
        """For the first so many of the `unwitnessed`. `times_ms` has the tags on which most nodes agree."""
        posts, self.unwitnessed = self.unwitnessed[:asked], self.unwitnessed[asked:]
        for post in posts:
            post.witnessed_ms = times_ms.get(post.tag, 0)
        self.waiting[:0] = [post for post in posts if post.witnessed_ms]
        _refuse([post.reply for post in posts if not post.witnessed_ms], UNWITNESSED)

    def note_pause(self) -> None:
        """A sender may meanwhile have given up, and sent the same to a twin."""
        for post in self._unread():
            post.may_have_waited = True

    def _unread(self) -> list[Post]:
        rounds = self._open, self._sealed, *self._unconfirmed
        return [*self.waiting, *self.unwitnessed, *(post for each in rounds for post in each.proposed)]

    @property
    def is_idle(self) -> bool:
        return not (self.queued or self._unconfirmed or self._open.answers or self._sealed.answers)

    @property
    def queued(self) -> int:
        return len(self.waiting) + len(self.unwitnessed)

    def answer_saved(self, is_sealed_saved: bool) -> None:
        """Call it before `refuse_all`. What the log has will count, so one disk must do for these posts."""
        saved = [*self._unconfirmed, self._sealed] if is_sealed_saved else self._unconfirmed
        for each in () if self.is_shut_out else saved:
            for answer in [own for own in each.answers if own[0] in each.unrepeatable]:
                self._filing.tally.counts["posts_on_one_disk"] += 1
                _answer(*answer)
            each.answers = [own for own in each.answers if own[0] not in each.unrepeatable]

    def refuse_all(self, problem: str) -> None:
        queued, self.unwitnessed = _Round(proposed=self.waiting + self.unwitnessed), []
        for each in self._open, self._sealed, *self._unconfirmed, queued:
            _refuse(each.replies(), problem)
        self.waiting, self._open, self._sealed, self._unconfirmed = [], _Round(), _Round(), deque()


def _refuse(replies: list[Reply], problem: str) -> None:
    for reply in replies:
        reply(HTTPStatus.SERVICE_UNAVAILABLE, 0, [problem])


def _answer(reply: Reply, readings: int, problems: Sequence[str]) -> None:
    reply(HTTPStatus.UNPROCESSABLE_ENTITY if problems else HTTPStatus.ACCEPTED, readings, problems)
