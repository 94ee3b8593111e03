"""Turns the log's waiting entries into edits, each exactly once, however often the clerk is killed.

An offer is stored before its edit is proposed, and a place in the chain takes one edit. So once the clerk
has caught up, every earlier offer is in the chain, has lost its place, or competes with the next for the same
one. An entry whose offer is in the chain is never proposed again.
"""

import logging
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from vicinal.admin import mutes
from vicinal.admin.batches import Outcome, apply_batch
from vicinal.core.errors import Damaged, TooNew, VicinalError
from vicinal.core.timing import DAY_S
from vicinal.desk.drafting import Draft, has_landed
from vicinal.desk.views import sensors_named
from vicinal.logbook.book import WAITING, Logbook, change_name, name_of
from vicinal.logbook.entries import HOUR_S, Change, Decision, Delay, Entry, Muting, Offer, Rows
from vicinal.logbook.keys import is_authentic, trusted_signers
from vicinal.logbook.ledger import Ledger
from vicinal.replication.recovery.voting_floor import EARLY_S
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

log = logging.getLogger(__name__)
POLL_S, RETRY_S, SURVEY_S = 1.0, 10.0, 60.0
PROMPT_EDITS, GAP_S = 6, 10.0
"""So many edits of sensors in an hour go at once. Then the gap doubles with each."""
WHOLE_LISTS_GAP_S = 6 * HOUR_S
"""Below level 4 each edit stores whole lists, on every node and for ever."""


class Clerk:
    def __init__(self, site_path: Path, book: Logbook, now_s: Callable[[], float] = time.time) -> None:
        self._path, self._book, self._now_s = site_path, Ledger(book, site_path), now_s
        self._changes: dict[str, Change] = {}
        self._marked: dict[str, tuple[str | None, Entry]] = {}
        """The waiting entries that it has read, each with its signer. None if the signature is false."""
        self._deferred: set[str] = set()
        """The sensors that waiting rows are yet to add. All their mutes wait, so that none passes another."""
        self._edits_s = deque[float](maxlen=100)
        self._survey_s = 0.0
        self._pauses: dict[type, tuple[float, str]] = dict.fromkeys((Muting, Rows), (0.0, ""))
        """Until when each sort of entry is left, and why."""
        self._delay = Delay(0.0, {})

    def run(self) -> None:
        while True:
            try:
                self.step()
            except (VicinalError, OSError) as error:
                log.warning("%s", error)
                time.sleep(RETRY_S)
            time.sleep(POLL_S)

    def step(self) -> None:
        """Mutes go first, since they need only a majority of the nodes."""
        reasons: dict[str, str] = {}
        offers = self._book.offers()
        waiting = self._waiting({name for offer in offers for name in offer.answers}, reasons)
        rows = {name: entry for name, entry in waiting.items() if isinstance(entry.act, Rows)}
        edited = {sensor for entry in rows.values() for sensor in sensors_named(entry.act)}
        self._deferred &= edited
        mutings = {n: entry for n, entry in waiting.items() if n not in rows and not self._is_deferred(entry)}
        for sort, own in ((Muting, mutings), (Rows, rows)):
            if own or any(offer.of_mutes == (sort is Muting) for offer in offers):
                reasons |= self._serve(sort, own, edited)
        held = [name for name in waiting if name not in rows and self._is_deferred(waiting[name])]
        self._explain(reasons | dict.fromkeys(held, "it waits for the edit that adds its sensor"))
        if self._now_s() >= self._survey_s:
            self._survey_s = self._now_s() + SURVEY_S
            self._deferred.clear()  # The operator may have added them.
            self._book.reconcile()
            self._log_other_changes()

    def _is_deferred(self, mute: Entry) -> bool:
        return not self._deferred.isdisjoint(sensors_named(mute.act))

    def _waiting(self, offered: set[str], reasons: dict[str, str]) -> dict[str, Entry]:
        """The entries that are marked and that a desk of this site has signed, oldest first."""
        names = self._book.names(WAITING)
        self._marked = {name: each for name, each in self._marked.items() if name in names}
        for name in names.difference(self._marked):
            try:
                self._read(name)
            except (Damaged, TooNew) as error:
                reasons[name] = str(error)
        signers = {signer for signer, _ in self._marked.values() if signer}
        revoked = set(filter(self._book.is_revoked, signers))
        trusted, found = trusted_signers(self._path) - revoked, {}
        for name, (signer, entry) in sorted(self._marked.items(), key=lambda pair: pair[1][1].at_s):
            if signer in trusted:
                found[name] = entry
            elif signer and signer not in revoked:
                reasons[name] = "the clerk's folder lacks its desk's key; it may be an old copy"
            elif name not in offered:  # An offer's edit may yet be decided.
                refusal = "the desk that took it has been revoked" if signer else "no desk has signed it"
                self._book.decide(name, Decision.of_all(entry, Outcome.REFUSED, refusal))
        return found

    def _read(self, name: str) -> None:
        signed = None if self._book.decision(name) else self._book.signed(name)
        if signed and (entry := self._book.entry_of(signed, name)).needs_clerk:
            is_sound = is_authentic(signed) and name_of(entry.key) == name
            self._marked[name] = signed.signer if is_sound else None, entry
        else:
            self._book.unmark(name)

    def _serve(
        self, sort: type[Muting | Rows], entries: dict[str, Entry], edited: set[str]
    ) -> dict[str, str]:
        """Makes one edit of the entries. Returns why any still wait."""
        until_s, reason = self._pauses[sort]
        if self._now_s() < until_s:
            return dict.fromkeys(entries, reason)
        self._marked = {name: each for name, each in self._marked.items() if name not in entries}
        site, draft = (
            Site.open(self._path),
            Draft(self._book, entries, edited, self._changes_today, self._now_s),
        )
        try:
            answers = apply_batch(site, draft.of_mutes() if sort is Muting else draft.of_rows(), log.info)
            self._settle(site, sort is Muting)
            for name, own in draft.by_entry(answers).items():
                self._book.decide(name, Decision(own))
        except VicinalError as error:
            log.warning("%s", error)
            self._pauses[sort] = self._now_s() + RETRY_S, str(error)
            return dict.fromkeys(entries, str(error))
        self._deferred = self._deferred | draft.deferred if sort is Muting else set()
        if answers.edit and sort is Rows:
            self._pace(site)
        return {}

    def _settle(self, site: Site, of_mutes: bool) -> None:
        """Call it only once `apply` has confirmed the chain, and found no edit still being decided."""
        timing = site.settings.timing
        for offer in self._book.offers():
            if offer.of_mutes != of_mutes:
                continue
            if has_landed(offer, site):
                made = site.configurations[offer.number - 1]
                window = timing.window_at(self._now_s() + EARLY_S) + 1
                from_s = timing.start_s(window if of_mutes else max(window, made.first_window))
                self._log_change(made, offer)
                for name, answers in offer.answers.items():
                    self._book.decide(name, Decision(answers, made.number, from_s))
            self._book.remove_offer(offer)

    def _pace(self, site: Site) -> None:
        self._edits_s.append(now_s := self._now_s())
        beyond = sum(each > now_s - HOUR_S for each in self._edits_s) - PROMPT_EDITS
        gap_s = WHOLE_LISTS_GAP_S if site.level < 4 else GAP_S * 2**beyond if beyond >= 0 else 0.0
        self._pauses[Rows] = (
            now_s + gap_s,
            f"edits of sensors are batched, and the next is at {_clock(now_s + gap_s)}",
        )

    def _explain(self, reasons: dict[str, str]) -> None:
        if reasons != self._delay.reasons or (reasons and self._now_s() > self._delay.at_s + SURVEY_S):
            self._book.note_delay(delay := Delay(self._now_s(), reasons))
            self._delay = delay

    def _logged(self) -> dict[str, Change]:
        self._changes |= self._book.changes_but(self._changes.keys())
        return self._changes

    def _changes_today(self) -> list[Change]:
        return [each for each in self._logged().values() if each.at_s > self._now_s() - DAY_S]

    def _log_change(self, made: Configuration, offer: Offer | None = None) -> None:
        at_s = round(made.made_s or made.timing.start_s(made.first_window), 3)
        if offer:
            self._book.add_change(
                Change(*made.name, at_s, "clerk", not made.edit, offer.removed, offer.removed_ids)
            )
        else:
            self._book.add_change(
                Change(*made.name, at_s, "ca.key" if made.proof else "nodes", not made.edit)
            )

    def _log_other_changes(self) -> None:
        """It only looks at the nodes' chain. Catching up would release nodes that wait after a restore."""
        mutes.current(site := Site.open(self._path))
        offered = {change_name(offer.number, offer.digest) for offer in self._book.offers()}
        known = offered | self._logged().keys()
        for each in site.configurations[1:]:
            if change_name(*each.name) not in known:
                self._log_change(each)


def _clock(time_s: float) -> str:
    return time.strftime("%H:%M:%S UTC", time.gmtime(time_s))
