"""Alerts as readers and receivers see them. Every time is the close of a window."""

from collections.abc import Callable
from datetime import UTC, datetime
from functools import lru_cache
from typing import Any, Literal
from urllib.parse import urlencode

import msgspec
import numpy as np

from vicinal.alerts import wording
from vicinal.alerts.state import (
    ENDED,
    JUDGED,
    Alert,
    Correction,
    Event,
    Key,
    Known,
    Level,
    Link,
    Mark,
    Phase,
    SeriesIndex,
    State,
    StoppageAlert,
    Terms,
    Track,
    Verdict,
    public_rule,
    version_at,
)
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.rules import AT
from vicinal.core.timing import FOREVER, Timing
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.site import Site

_STATES = {Event.CLEARED: "cleared", Event.WITHDRAWN: "withdrawn", Event.REPLACED: "replaced"}
_MERELY_OFF = Mark.OFF | Mark.CLEAR
"""Release 0.4 gave just these to every rule outside its hours. One that is clear is also `UNLIKELY`."""


class RuleView(msgspec.Struct):
    kind: str
    stat: Literal["avg", "leq"]
    unit: str
    threshold: float
    average_s: int
    duration_s: int
    confidence: float
    below: bool
    clear_s: int | None
    chance: float | None
    severity: str
    time_zone: str | msgspec.UnsetType = msgspec.UNSET
    hours: str | msgspec.UnsetType = msgspec.UNSET
    daily: str | msgspec.UnsetType = msgspec.UNSET
    days: int | msgspec.UnsetType = msgspec.UNSET
    """With `daily`. The rule's values are then those of the mildest of so many days in a row."""


class KnownView(msgspec.Struct):
    """A district's screened rolling average, its bound, and its chance of being over."""

    time: datetime
    mean: float | None
    lo: float | None
    hi: float | None
    probability: float | None
    observed: float
    as_read: float | None
    """The average with the suspect sensors' own readings, if it has any."""
    suspects: tuple[str, ...]
    """Up to 20."""


class StepView(KnownView):
    event: Event


class VerdictView(KnownView):
    rule: str
    district: str
    verdict: str
    """`over`, `under`, `undecided`, or `off` outside the rule's hours.

    For a rule that fires below its threshold, `over` is the cold side.
    """
    level: Level = Level.NONE
    pending: bool = False
    """Surely over, but not yet for the rule's duration."""
    lacking_data: bool = False
    simulated: bool = False
    clear: bool = False
    """Whether it counts toward an all-clear: under at 99%, on sound readings that are as real as the site."""
    corrected: "VerdictView | None" = None
    """What late data has since shown. The rest is what was known at the time."""


class AlertView(msgspec.Struct, tag="alert"):
    id: str
    version: int
    """It rises, by any amount, whenever `type`, `state`, `opened`, `closed` or `replaced_by` changes."""
    rule: str
    district: str
    severity: str
    state: str
    """`open`, `cleared`, `withdrawn` or `replaced`. A warning or a notice is `ended`, not cleared."""
    opened: datetime
    warned: datetime | None
    closed: datetime | None
    clearing: bool
    lacking_data: bool
    simulated: bool
    summary: str
    detail: str
    """The value, its bound and the share heard, in words."""
    link: str
    terms: RuleView | None
    steps: list[StepView]
    latest: VerdictView | None = None
    provisional: bool = False
    """It opened within 30 s of a gap. If a block that is still being decided did too, `opened` may move."""
    replaced_by: str | None = None
    """The id of the twin that it is merged into. Until it is closed, the merge may yet go the other way."""
    advice: str | msgspec.UnsetType = msgspec.UNSET
    """The rule's, as plain text, while its warning or alert is open."""
    unconfirmed: bool | msgspec.UnsetType = msgspec.UNSET
    """True if its district is `unavailable`. This is the last that the node saw, and may be out of date."""
    issued: datetime | msgspec.UnsetType = msgspec.UNSET
    """When its ending was recorded, if that was after `closed`, as for a twin. Pages go by this."""

    @property
    def text(self) -> str:
        return f"{self.summary} {self.detail}"


class WarningView(AlertView, tag="warning"):
    """A district that may be over. Once that is sure it becomes an alert, with the same id."""


class NoticeView(AlertView, tag="notice"):
    """Tells the operator that a district is over only by its suspect sensors."""


class CorrectionView(msgspec.Struct, tag="correction"):
    id: str
    rule: str
    district: str
    issued: datetime
    was: str
    now: str
    told: Level | None
    start: datetime
    end: datetime
    simulated: bool
    summary: str
    detail: str
    link: str
    terms: RuleView
    furthest: KnownView

    @property
    def text(self) -> str:
        return f"{self.summary} {self.detail}"


@lru_cache(256)
def _index(rules: tuple[Terms, ...], index: SeriesIndex) -> tuple[list[tuple[Terms, str]], dict[Key, int]]:
    """Each series' key, and each key's series. It is cached, as a cell's index seldom changes."""
    keys = index.keys(rules)
    return keys, {(terms.name, district): series for series, (terms, district) in enumerate(keys)}


class Verdicts:
    """One state's verdicts, by rule and district."""

    def __init__(
        self,
        state: State,
        index: SeriesIndex | None,
        suspects: Callable[[Terms, str], tuple[str, ...]] | None,
    ):
        self.state, self._suspects = state, suspects
        self.keys, self._series = _index(state.rules, index) if index else ([], {})
        self._judged, self._as_read = state.judged, np.frombuffer(state.as_read, "<f4")

    def series(self, key: Key) -> int | None:
        return self._series.get(key)

    def about(self, alert: Alert, simulated: bool) -> int | None:
        """The series that can speak for an alert: by its terms or stricter ones, and as real as it is."""
        if alert.terms is None or (series := self.series((alert.terms.name, alert.district))) is None:
            return None
        fits = self.keys[series][0].answers_for(alert.terms)
        return series if fits and (simulated or not self.has(series, Mark.SIMULATED)) else None

    def known(self, series: int) -> Known:
        as_read = self._as_read[series] if len(self._as_read) else np.nan
        suspects = self._suspects(*self.keys[series]) if self._suspects else ()
        return Known.of(self.state.window, self._judged[series], as_read, suspects)

    def verdict(self, series: int) -> Verdict:
        return Verdict(self.state.verdicts[series * JUDGED.itemsize])

    def is_clear(self, series: int, trial: bool) -> bool:
        """Whether its hazard is gone. Every all-clear asks this. Made-up readings count in a `trial`."""
        if not self.has(series, Mark.CLEAR) or self.state.marks[series] == _MERELY_OFF:
            return False
        return trial or not self.has(series, Mark.SIMULATED)

    def has(self, series: int, mark: Mark) -> bool:
        return bool(self.state.marks and self.state.marks[series] & mark)


class Views:
    def __init__(self, timing: Timing, url: str, site: Site | None = None, now: int = FOREVER) -> None:
        self.timing, self._map_url, self._site = timing, url.rstrip("/"), site
        self.simulated = self._was_simulated(now)
        """Whether the whole site is in the window `now`. A scheduled change does not count yet."""
        entries = (
            (each.time for each in site.configurations[: site.opened_with])
            if site and site.level >= 3
            else ()
        )
        self._retracted = [each.retracted for each in entries if each and each.retracted]

    def lift(self, alert: Alert) -> int:
        """What is added to its version, so that this does not fall when the newest blocks are retracted.

        That is as much as any retracted block gave, since no checkpoint may be left to count from.
        """
        last = FOREVER if alert.is_open else alert.steps[-1].window
        return sum(version_at(end + 1) for first, end in self._retracted if first <= last)

    def is_simulated(self, alert: Alert) -> bool:
        return alert.simulated or self._was_simulated(alert.steps[0].window)

    def _was_simulated(self, window: int) -> bool:
        """Whether the site was `simulated` then. Earlier releases did not mark such a site's records."""
        return self._site is not None and self._site.shared_settings(self._site.due(window)).simulated

    def place(self, record: Alert | Correction) -> wording.Place:
        """Its district as that was named when it began, so that a later edit rewords no message."""
        window = record.steps[0].known.window if isinstance(record, Alert) else record.first
        place = record.terms.place if record.terms else ""
        return wording.Place(
            self.name(record.district, window) + (f" at {place}" if place else ""), self.timing.window_s
        )

    def name(self, district: str, window: int) -> str:
        named = self._site.due(window).districts.get(district) if self._site else None
        return named.name if named and named.name else district

    def time(self, window: int) -> datetime:
        return datetime.fromtimestamp(self.timing.close_s(window), UTC)

    def link(self, district: str | None = None, terms: Terms | None = None) -> str:
        choice = {"district": district, "kind": terms.kind if terms else None}
        return f"{self._map_url}/#{urlencode({k: v for k, v in choice.items() if v})}".removesuffix("#")

    def record(self, link: Link) -> AlertView | CorrectionView:
        record = link.record
        return self.alert(record) if isinstance(record, Alert) else self.correction(record, link.window)

    def alert(self, alert: Alert) -> AlertView:
        """An alert as it stood at its last step."""
        last, opening = alert.steps[-1], alert.opening
        view = NoticeView if alert.is_notice else AlertView if opening else WarningView
        steps = [StepView(*self._numbers(step.known), step.event) for step in alert.steps]
        version = version_at(last.window)
        if isinstance(alert, StoppageAlert):
            version = version_at(max(last.window, alert.seen)) + bool(alert.replaced_by)
        return view(
            id=alert.id,
            version=self.lift(alert) + version + (0 if alert.is_open else ENDED),
            rule=public_rule(alert.rule),
            district=alert.district,
            severity="minor" if alert.is_notice else alert.terms.severity if alert.terms else "moderate",
            state="open" if alert.is_open else _STATES.get(last.event, "ended"),
            opened=self.time((opening or alert.steps[0]).known.window),
            warned=steps[0].time if steps[0].event == Event.WARNED else None,
            closed=None if alert.is_open else steps[-1].time,
            clearing=False,
            lacking_data=alert.lacking_data,
            simulated=self.is_simulated(alert),
            summary=wording.summary(alert, alert.terms, last.known, alert.lacking_data, self.place(alert)),
            detail=wording.stoppage(alert, steps[-1].time)
            if isinstance(alert, StoppageAlert)
            else wording.detail(alert.terms, last.known, steps[-1].time),
            link=self.link(alert.district, alert.terms),
            terms=rule_view(alert.terms) if alert.terms else None,
            steps=steps,
            replaced_by=alert.replaced_by,
            issued=self.time(last.window) if last.window > last.known.window else msgspec.UNSET,
            advice=self._advice(alert, last.window),
        )

    def _advice(self, alert: Alert, window: int) -> str | msgspec.UnsetType:
        """The advice in force in that window. No block holds it, since every one would repeat it."""
        if self._site is None or not alert.is_open:
            return msgspec.UNSET
        rules, name = self._site.shared_settings(self._site.due(window)).rules, alert.rule.partition(AT)[0]
        return next((rule.advice.strip() for rule in rules if rule.name == name), "") or msgspec.UNSET

    def present(self, alert: Alert, track: Track, verdicts: Verdicts | None, stale: bool) -> AlertView:
        """An alert with its newest value. An open alert's words are about that, and not about its opening."""
        view = self.alert(alert)
        if track.alert and (track.alert.id, track.alert.steps[-1]) == (alert.id, alert.steps[-1]):
            view.version = self.lift(alert) + track.version if track.version else view.version
        view.lacking_data = alert.is_open and (view.lacking_data or stale)
        view.clearing = alert.is_open and track.phase == Phase.CLEARING
        terms, known = alert.terms, alert.steps[-1].known
        if verdicts and (series := verdicts.about(alert, view.simulated)) is not None:
            view.latest = self.verdict(verdicts, series, track)
            terms, known = verdicts.keys[series][0], verdicts.known(series)
            if not known.suspects and known.as_read is not None:
                known = msgspec.structs.replace(known, suspects=alert.steps[-1].known.suspects)
            view.detail = wording.detail(terms, known, view.latest.time)
            view.advice = self._advice(alert, known.window)
        if alert.is_open:
            view.summary = wording.summary(alert, terms, known, view.lacking_data, self.place(alert))
        return view

    def correction(self, correction: Correction, issued: int) -> CorrectionView:
        start, end = self.time(correction.first - 1), self.time(correction.last)
        return CorrectionView(
            id=correction.id,
            rule=correction.rule,
            district=correction.district,
            issued=self.time(issued),
            was=correction.was.label,
            now=correction.now.label,
            told=correction.told,
            start=start,
            end=end,
            simulated=correction.simulated or self._was_simulated(correction.last),
            summary=wording.correction(correction, start, end, self.place(correction)),
            detail=wording.detail(correction.terms, correction.known, self.time(correction.known.window)),
            link=self.link(correction.district, correction.terms),
            terms=rule_view(correction.terms),
            furthest=KnownView(*self._numbers(correction.known)),
        )

    def verdict(self, verdicts: Verdicts, series: int, track: Track | None) -> VerdictView:
        terms, district = verdicts.keys[series]
        known, clear = verdicts.known(series), verdicts.is_clear(series, self.simulated)
        view = self.bare_verdict((terms.name, district), verdicts.verdict(series), known, clear)
        view.verdict = verdicts.state.label(series)
        view.lacking_data = verdicts.has(series, Mark.LACKING)
        view.simulated = verdicts.has(series, Mark.SIMULATED)
        if track:
            view.level, view.pending = track.level, track.phase == Phase.PENDING
        return view

    def bare_verdict(self, key: Key, verdict: Verdict, known: Known, clear: bool) -> VerdictView:
        return VerdictView(*self._numbers(known), *key, verdict.label, clear=clear)

    def _numbers(self, known: Known) -> tuple[datetime, Any, Any, Any, Any, float, Any, tuple[str, ...]]:
        bound = (known.mean, known.lo, known.hi, known.probability)
        return self.time(known.window), *bound, known.observed, known.as_read, known.suspects


def map_url(site: Site, settings: AlertSettings, node: str | None = None) -> str:
    """Where messages link to: the setting, or else that node's address, or the first node's."""
    names = [each.name for each in site.settings.nodes]
    return settings.map_url or site.reader_urls()[names.index(node or names[0])]


def rule_view(terms: Terms) -> RuleView:
    view = RuleView(
        terms.kind,
        "leq" if is_leq(terms.channel) else "avg",
        terms.unit,
        terms.threshold,
        terms.average_s,
        terms.duration_s,
        terms.confidence,
        terms.below,
        terms.clear_s,
        terms.chance,
        terms.severity,
    )
    if calendar := terms.calendar:
        view.time_zone, view.hours = calendar.time_zone, calendar.hours or msgspec.UNSET
        if calendar.daily:
            view.daily, view.days = calendar.daily, calendar.days
    return view
