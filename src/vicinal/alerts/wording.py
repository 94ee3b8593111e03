"""The sentences of every message. Each says only what its numbers show."""

import math
from datetime import datetime
from typing import NamedTuple

from vicinal.alerts.state import (
    SUSPECTS_MAX,
    Alert,
    Correction,
    Event,
    Known,
    Level,
    StoppageAlert,
    Terms,
    Verdict,
    public_rule,
)
from vicinal.core.dates.calendar import Calendar
from vicinal.core.quantities.channels import is_leq

_SUBJECTS = {
    "temperature": "air temperature",
    "heat_index": "heat index",
    "pm25": "PM2.5",
    "pm10": "PM10",
    "no2": "NO2",
}
_TOLD = {
    Level.NONE: "No alert was open",
    Level.WARNING: "Only a warning was given",
    Level.ALERT: "An alert was open",
}


class Place(NamedTuple):
    """What a sentence needs to know of the site."""

    district: str
    """Its name, or its id if it has none."""
    window_s: int


def subject(terms: Terms) -> str:
    return _SUBJECTS.get(terms.kind, terms.kind) + (" (Leq)" if is_leq(terms.channel) else "")


def summary(alert: Alert, terms: Terms | None, known: Known, lacking: bool, place: Place) -> str:
    """What an alert means, given these numbers."""
    event, district = alert.steps[-1].event, place.district
    name = "notice" if alert.is_notice else alert.level.value
    if event in (Event.WITHDRAWN, Event.REPLACED):
        it = f"The {name} of the rule {public_rule(alert.rule)} in district {district}"
        return f"{it} {_fate(alert, place)}. This is not an all-clear."
    if terms is None:
        return _darkness(alert, district)
    what = f"{subject(terms)} in district {district}"
    what, (past, short), threshold = what[0].upper() + what[1:], _sides(terms), _threshold(terms, place)
    if event == Event.NOTICE_ENDED:
        return f"{what} is no longer {past} {threshold} by suspect sensors alone."
    if alert.is_notice:
        suspects = known.suspects or alert.steps[0].known.suspects
        named = ", ".join(suspects) + (" and any others on the map" if len(suspects) == SUSPECTS_MAX else "")
        named = named or "the sensors that were suspect in that time"
        return (
            f"{what} may be {past} {threshold}, by suspect sensors alone. "
            f"This is not an alert, and the district is not known to be safe. Check {named}."
        )
    if event == Event.CLEARED:
        return f"{what} is back {short} {threshold}."
    if event == Event.WARNING_ENDED:
        return f"{what} is no longer likely to be {past} {threshold}, so the warning has ended."
    verdict = _verdict(terms, known)
    if alert.opening is None and verdict != Verdict.UNDER and known.mean is not None:
        return f"Warning: {subject(terms)} in district {district} may be {past} {threshold}."
    was = f"was {past}" if alert.opening else f"may have been {past}"
    if lacking or known.mean is None:
        return f"{what} {was} {threshold}. Data is lacking, so the {name} stays open."
    if verdict == Verdict.OVER:
        return f"{what} is {past} {threshold}."
    if verdict == Verdict.UNDER:
        return f"{what} {was} {threshold} and is now {short} it. The {name} stays open until that has lasted."
    return f"{what} {was} {threshold} and may still be."


def _darkness(alert: Alert, district: str) -> str:
    if alert.is_open:
        lost = "missing or unsound" if alert.steps[0].known.observed > 0.25 else "missing"
        return f"District {district} is dark: its readings are {lost}, so a hazard may go unseen."
    if isinstance(alert, StoppageAlert):  # Its gateways may still be silent.
        return f"District {district} has results again. Its other alerts stand."
    return f"District {district} can be seen again."


def _fate(alert: Alert, place: Place) -> str:
    if alert.replaced_by:
        return f"was raised twice in a fault, and goes on as {alert.replaced_by}"
    if alert.replaced:
        why = "the nodes lost sight of it in a fault, and any that still holds is open under another id"
        return f"is withdrawn, as {why}"
    if alert.steps[-1].known.mean is not None:
        return "has ended, as the sensors around are back to normal, but are too few to vouch for that spot"
    calendar = alert.terms.calendar if alert.terms else None
    if calendar and calendar.is_off(alert.steps[-1].window * place.window_s):
        return f"has ended, as the rule applies only {_hours(calendar)}"
    return "is withdrawn, as what it watched has changed or gone"


def detail(terms: Terms | None, known: Known, time: datetime) -> str:
    at, heard = f"At {time:%Y-%m-%d %H:%M:%S} UTC", f"{known.observed:.0%} of readings heard"
    if terms is None or known.mean is None:
        return f"{at}: {'no value, ' if terms else ''}{heard}."
    parts = [f"{known.mean:.1f} {terms.unit} ({_bound(terms, known)})", heard]
    if known.probability is not None and _verdict(terms, known) == Verdict.UNDECIDED:
        parts.append(f"{known.probability:.0%} chance of being {_sides(terms)[0]}")
    if known.as_read is not None:
        parts.append(f"{known.as_read:.1f} with suspect sensors")
    return f"{at}: {', '.join(parts)}."


def _bound(terms: Terms, known: Known) -> str:
    """One hour may decide a daily rule, with the others unknown, so it gets only the side that decides."""
    if known.lo == known.hi and (known.observed == 1 or not terms.is_daily):
        return "exact"
    if terms.is_daily and (verdict := _verdict(terms, known)) != Verdict.UNDECIDED:
        is_high = (verdict == Verdict.OVER) != terms.below
        return f"{terms.confidence:.0%} sure to be " + (
            f"at least {known.lo:.1f}" if is_high else f"at most {known.hi:.1f}"
        )
    return f"{terms.confidence:.0%} bound {known.lo:.1f} to {known.hi:.1f}"


def stoppage(alert: Alert, time: datetime) -> str:
    state = "have published nothing for a minute" if alert.is_open else "are publishing"
    return f"At {time:%Y-%m-%d %H:%M:%S} UTC: its central nodes {state}."


def correction(record: Correction, start: datetime, end: datetime, place: Place) -> str:
    past, short = _sides(record.terms)
    side = {Verdict.OVER: f"was {past}", Verdict.UNDER: f"was {short}"}.get(
        record.now, f"may not have been {past}"
    )
    shown = (
        f"Late data shows that {subject(record.terms)} in district {place.district} {side} "
        f"{_threshold(record.terms, place)} between {start:%Y-%m-%d %H:%M:%S} and {end:%Y-%m-%d %H:%M:%S} UTC"
    )
    if record.told is None:
        return f"{shown}, where the verdict at the time was {record.was.label}."
    return f"{shown}. {_TOLD[record.told]} at the time."


def _verdict(terms: Terms, known: Known) -> Verdict:
    if known.lo is None or known.hi is None:
        return Verdict.UNDECIDED
    over = known.hi <= terms.threshold if terms.below else known.lo >= terms.threshold
    under = known.lo > terms.threshold if terms.below else known.hi < terms.threshold
    return Verdict.OVER if over else Verdict.UNDER if under else Verdict.UNDECIDED


def _sides(terms: Terms) -> tuple[str, str]:
    """The hazard's side, and the other."""
    return ("under", "over") if terms.below else ("over", "under")


def _threshold(terms: Terms, place: Place) -> str:
    """An average is over whole windows, however short the rule asks it to be."""
    limit, calendar = f"{terms.threshold:g} {terms.unit}", terms.calendar
    if calendar and calendar.daily:
        figure = "mean" if calendar.daily == "mean" else f"{calendar.daily} hour"
        days = f", on the mildest of {calendar.days} days in a row" if calendar.days > 1 else ""
        return f"{limit} ({figure} {_hours(calendar) if calendar.hours else 'of the day'}{days})"
    span_s = max(1, math.ceil(terms.average_s / place.window_s)) * place.window_s
    size_s, unit = next(each for each in ((3600, "h"), (60, "min"), (1, "s")) if span_s % each[0] == 0)
    return f"{limit} ({span_s // size_s} {unit} average{f', {_hours(calendar)}' if calendar else ''})"


def _hours(calendar: Calendar) -> str:
    first, end = (f"{minutes // 60:02}:{minutes % 60:02}" for minutes in calendar.minutes)
    return f"from {first} to {end}"
