"""Alerts as readers and receivers see them. Every time is the close of a window."""

from datetime import UTC, datetime
from typing import Any, Literal

import msgspec

from vicinal.alerts.state import Alert, Correction, Event, Known, Link, State, Terms, Verdict
from vicinal.alerts.verdicts import lines_of
from vicinal.core.kinds import LEQ, Kind
from vicinal.core.layout import Layout
from vicinal.core.timing import Timing

SUBJECTS = ("air temperature", "PM2.5", "noise", "noise (Leq)")
"""By channel."""


class RuleView(msgspec.Struct):
    kind: str
    stat: Literal["avg", "leq"]
    unit: str
    threshold: float
    average_s: int
    duration_s: int
    confidence: float


class KnownView(msgspec.Struct):
    """A district's rolling average, its bound at the rule's confidence, and its chance of being over."""

    time: datetime
    mean: float | None
    lo: float | None
    hi: float | None
    probability: float | None
    observed: float


class StepView(KnownView):
    event: Event


class VerdictView(KnownView):
    rule: str
    district: str
    verdict: str
    corrected: "VerdictView | None" = None
    """What late data has since shown. The rest is what was known at the time."""


class AlertView(msgspec.Struct, tag="alert"):
    id: str
    rule: str
    district: str
    severity: str
    state: str
    """`open`, `cleared` or `withdrawn`."""
    opened: datetime
    closed: datetime | None
    lacking_data: bool
    summary: str
    terms: RuleView | None
    steps: list[StepView]
    latest: VerdictView | None = None


class CorrectionView(msgspec.Struct, tag="correction"):
    id: str
    rule: str
    district: str
    issued: datetime
    was: str
    now: str
    start: datetime
    end: datetime
    summary: str
    terms: RuleView
    furthest: KnownView


class Views:
    def __init__(self, timing: Timing) -> None:
        self.timing = timing

    def time(self, window: int) -> datetime:
        return datetime.fromtimestamp(self.timing.close_s(window), UTC)

    def record(self, link: Link) -> AlertView | CorrectionView:
        record = link.record
        return self.alert(record) if isinstance(record, Alert) else self.correction(record, link.window)

    def alert(self, alert: Alert, latest: VerdictView | None = None, stale: bool = False) -> AlertView:
        steps = [StepView(*self._numbers(step.known), step.event) for step in alert.steps]
        lacking = alert.is_open and (alert.lacking_data or stale)
        return AlertView(
            id=alert.id,
            rule=alert.rule,
            district=alert.district,
            severity=alert.terms.severity if alert.terms else "moderate",
            state="open" if alert.is_open else steps[-1].event.value,
            opened=steps[0].time,
            closed=None if alert.is_open else steps[-1].time,
            lacking_data=lacking,
            summary=_summary(alert, lacking),
            terms=_rule_view(alert.terms) if alert.terms else None,
            steps=steps,
            latest=latest,
        )

    def correction(self, correction: Correction, issued: int) -> CorrectionView:
        start, end = self.time(correction.first - 1), self.time(correction.last)
        summary = (
            f"Late data shows that {_subject(correction.terms, correction.district)} was "
            f"{correction.now.label} {_threshold(correction.terms)} between {start:%Y-%m-%d %H:%M:%S} and "
            f"{end:%Y-%m-%d %H:%M:%S} UTC, where the verdict at the time was {correction.was.label}."
        )
        return CorrectionView(
            id=correction.id,
            rule=correction.rule,
            district=correction.district,
            issued=self.time(issued),
            was=correction.was.label,
            now=correction.now.label,
            start=start,
            end=end,
            summary=summary,
            terms=_rule_view(correction.terms),
            furthest=KnownView(*self._numbers(correction.known)),
        )

    def verdicts(self, layout: Layout, state: State) -> list[VerdictView]:
        corrected = {
            (change.rule, change.district): VerdictView(
                *self._numbers(change.known), change.rule, change.district, change.now.label
            )
            for change in state.changes
        }
        return [
            VerdictView(
                *self._numbers(Known.of(state.window, judged)),
                terms.name,
                district,
                Verdict(judged["verdict"]).label,
                corrected.get((terms.name, district)),
            )
            for (terms, district, _), judged in zip(lines_of(layout, state.rules), state.judged, strict=True)
        ]

    def _numbers(self, known: Known) -> tuple[datetime, Any, Any, Any, Any, float]:
        return self.time(known.window), known.mean, known.lo, known.hi, known.probability, known.observed


def _rule_view(terms: Terms) -> RuleView:
    kind = _kind(terms)
    stat: Literal["avg", "leq"] = "leq" if terms.channel == LEQ else "avg"
    return RuleView(
        kind.label, stat, kind.unit, terms.threshold, terms.average_s, terms.duration_s, terms.confidence
    )


def _kind(terms: Terms) -> Kind:
    return Kind.NOISE if terms.channel == LEQ else Kind(terms.channel)


def _subject(terms: Terms, district: str) -> str:
    return f"{SUBJECTS[terms.channel]} in district {district}"


def _threshold(terms: Terms) -> str:
    span = f"{terms.average_s} s" if terms.average_s % 60 else f"{terms.average_s // 60} min"
    return f"{terms.threshold:g} {_kind(terms).unit} ({span} average)"


def _summary(alert: Alert, lacking: bool) -> str:
    event = alert.steps[-1].event
    if event == Event.WITHDRAWN:
        return f"District {alert.district} is no longer watched for {alert.rule}. This is not an all-clear."
    if alert.terms is None:
        if event == Event.CLEARED:
            return f"District {alert.district} can be seen again."
        return f"District {alert.district} is dark: its readings are missing, so a hazard may go unseen."
    subject, threshold = _subject(alert.terms, alert.district), _threshold(alert.terms)
    subject = subject[0].upper() + subject[1:]
    if event == Event.CLEARED:
        return f"{subject} is back under {threshold}."
    if lacking:
        return f"{subject} was over {threshold}. Data is lacking, so the alert stays open."
    return f"{subject} is over {threshold}."
