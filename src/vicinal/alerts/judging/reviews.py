"""Hands revised windows to the reviewers, and finds the old ones that no block announces."""

import time
from collections.abc import Mapping

from vicinal.alerts.history import History
from vicinal.alerts.judging.corrections import SETTLE_S, Finding, Reviewer
from vicinal.alerts.judging.recent import Recent
from vicinal.alerts.judging.reviewed import Reviewed
from vicinal.alerts.judging.verdicts import windows_in
from vicinal.alerts.state import Correction, Key, Part, State, Track
from vicinal.core.settings.rules import SPAN_S_MAX
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary

LONG_WINDOWS = 90
"""Longer averages have a reviewer of their own, so that no other rule waits while their history is read."""
UNKNOWN_MAX = 8
"""Spans of which nothing is known wait while so many are under review. A block may yet tell of them."""
REPEAT_WINDOWS_MAX = 180


class Reviews:
    def __init__(self, recent: Recent, history: History, tracks: Mapping[Key, Track]) -> None:
        self._history, self._following, judge = history, (recent, tracks), recent.judge
        every, long_s = range(SPAN_S_MAX + 1), LONG_WINDOWS * judge.layout.timing.window_s + 1
        has_long = any(terms.average_s >= long_s and not terms.is_daily for terms, _ in judge.keys)
        shares = (every[:long_s], every[long_s:]) if has_long else (every,)
        self._reviewers = [Reviewer(recent, history, tracks, share) for share in shares]
        self._short_s = every[:long_s]
        self._settle, self._polled = windows_in(judge.layout, SETTLE_S), -1
        self.reviewed = Reviewed(
            history, judge.sampler.districts, min(recent.length // 2, REPEAT_WINDOWS_MAX)
        )
        self._seen: dict[Part, int] = {}
        """The editions whose every revision has been given to the reviewers."""

    def take_over(self, earlier: "Reviews") -> None:
        """Goes on with the work of one that has been given every revision that this one has."""
        if len(earlier._reviewers) == len(self._reviewers):
            self._reviewers, self._seen = earlier._reviewers, earlier._seen
            for each in self._reviewers:
                each.follow(*self._following)

    @property
    def unreviewed(self) -> tuple[tuple[int, int], ...]:
        return tuple(sorted({run for each in self._reviewers for run in each.unreviewed}))

    def note(self, state: State) -> None:
        self.reviewed.note(state)
        for each in self._reviewers:
            each.note(state)

    def touch(self, first: int, last: int, now: int, urgent: bool = False) -> None:
        for each in self._reviewers:
            each.touch(first, last, now, urgent)

    def review_urgent(self, newest: int, read_from: int, until_s: float) -> list[Finding]:
        """The findings that a block may announce. Those of a reviewer that ran out of time may yet grow."""
        done = [each for each in self._reviewers if each.review_urgent(newest, read_from, until_s)]
        return [finding for each in done for finding in each.findings]

    def preview(
        self, summary: Summary, tracks: Mapping[Key, Track], gap: range, newest: int, until_s: float
    ) -> list[Correction]:
        """As `Reviewer.preview`, for short averages. It reads the disk, so a lost vote leaves no trace."""
        blank = Recent(self._following[0].judge, 1, self._history)
        reviewer = Reviewer(blank, self._history, tracks, self._short_s)
        return reviewer.preview(summary, gap[0], gap[-1], newest, until_s)

    def work(self, newest: int, followed_from: int, for_s: float, hours_are_read: bool) -> None:
        """Does a bounded share. It finds the revisions before `followed_from`, which begins a span.

        No span is done with until the daily rules' `hours_are_read` too.
        """
        if newest - self._polled >= self._settle:
            self._polled = newest
            self._poll(newest, followed_from // SPAN, hours_are_read)
        for each in self._reviewers:
            each.split_settled(newest)
            each.work(newest, time.monotonic() + for_s / len(self._reviewers))

    def _poll(self, newest: int, followed: int, hours_are_read: bool) -> None:
        oldest, reviewed = (newest - self._history.lateness_windows) // SPAN, self.reviewed
        present = {part: digest for part, digest in self._history.editions().items() if part[1] >= oldest}
        owing = {span for first, last in self.unreviewed for span in range(first // SPAN, last // SPAN + 1)}
        room, before = UNKNOWN_MAX - sum(span < followed for span in owing), self._seen
        self._seen = {}
        for part, digest in sorted(present.items(), key=lambda each: -each[0][1]):
            if (span := part[1]) >= followed:
                pass
            elif reviewed.has(part, digest) or (
                before.get(part) == digest and span not in owing and hours_are_read
            ):
                reviewed.add(part, digest)
            elif before.get(part) != digest:
                if room <= 0 and not (part in before or reviewed.has_any(part)):
                    continue
                self.touch(span * SPAN, (span + 1) * SPAN - 1, newest)
                room -= 1
            self._seen[part] = digest
        reviewed.keep_from(oldest)
