"""Hands revised windows to the reviewers, and finds the old ones that no block announces."""

import time
from collections.abc import Mapping

from vicinal.alerts.history import History
from vicinal.alerts.judging.corrections import SETTLE_S, Finding, Reviewer
from vicinal.alerts.judging.recent import Recent
from vicinal.alerts.judging.verdicts import windows_in
from vicinal.alerts.state import Key, State, Track
from vicinal.core.rules import SPAN_S_MAX
from vicinal.core.timing import SPAN

LONG_WINDOWS = 90
"""Longer averages have a reviewer of their own, so that no other rule waits while their history is read."""


class Reviews:
    def __init__(self, recent: Recent, history: History, tracks: Mapping[Key, Track]) -> None:
        self._history, judge = history, recent.judge
        every, long_s = range(SPAN_S_MAX + 1), LONG_WINDOWS * judge.layout.timing.window_s + 1
        has_long = any(terms.average_s >= long_s and not terms.is_daily for terms, _ in judge.keys)
        shares = (every[:long_s], every[long_s:]) if has_long else (every,)
        self._reviewers = [Reviewer(recent, history, tracks, share) for share in shares]
        self._settle, self._polled = windows_in(judge.layout, SETTLE_S), -1
        self._kept = history.reviewed()
        self._digests = (history.digests() or None) if self._kept is None else self._kept
        """At the last look. `_kept` are those of when the disk was last told that old spans owed nothing."""

    @property
    def findings(self) -> list[Finding]:
        return [finding for each in self._reviewers for finding in each.findings]

    @property
    def unreviewed(self) -> tuple[tuple[int, int], ...]:
        return tuple(sorted({run for each in self._reviewers for run in each.unreviewed}))

    def note(self, state: State) -> None:
        for each in self._reviewers:
            each.note(state)

    def touch(self, first: int, last: int, now: int, urgent: bool = False) -> None:
        for each in self._reviewers:
            each.touch(first, last, now, urgent)

    def review_urgent(self, newest: int) -> None:
        for each in self._reviewers:
            each.review_urgent(newest)

    def work(self, newest: int, followed_from: int, for_s: float) -> None:
        """Does a bounded share. It finds the revisions before `followed_from`, which begins a span."""
        if newest - self._polled >= self._settle:
            self._polled = newest
            self._poll(newest, followed_from)
        for each in self._reviewers:
            each.split_settled(newest)
            each.work(newest, time.monotonic() + for_s / len(self._reviewers))

    def _poll(self, newest: int, followed_from: int) -> None:
        known, self._digests = self._digests, self._history.digests()
        revisable = range((newest - self._history.lateness_windows) // SPAN, followed_from // SPAN)
        old = {span: digest for span, digest in self._digests.items() if span in revisable}
        for span, digest in old.items():
            if known is not None and known.get(span) != digest:
                self.touch(span * SPAN, (span + 1) * SPAN - 1, newest)
        owing = {span for first, last in self.unreviewed for span in range(first // SPAN, last // SPAN + 1)}
        if (done := {span: digest for span, digest in old.items() if span not in owing}) != self._kept:
            self._history.keep_reviewed(done)
            self._kept = done
