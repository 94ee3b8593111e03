"""Common Alerting Protocol 1.2 messages, and the Atom feed that lists them.

A message depends only on the state of the window that issued it, so it is the same on every node.
"""

import re
from collections.abc import Mapping, Sequence
from datetime import datetime
from urllib.parse import quote
from xml.etree.ElementTree import Element, SubElement, tostring

import numpy as np

from vicinal.alerts import wording
from vicinal.alerts.notify.areas import Shape, outline, shapes_of
from vicinal.alerts.state import Alert, Event, Known, Link, Terms
from vicinal.alerts.views import AlertView, Views, WarningView
from vicinal.core.quantities.kinds import DERIVED
from vicinal.site.site import Site

CAP = "urn:oasis:names:tc:emergency:cap:1.2"
ATOM = "http://www.w3.org/2005/Atom"
UNAVAILABLE = "urn:vicinal:unavailable"
WEATHER = ("temperature", "humidity", *DERIVED)
_NOT_IN_IDS = re.compile(r"[\s\x00-\x1f,<&%]")
_NOT_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def identifier(link: Link) -> str:
    return f"{_escaped(link.record.id)}.{link.window}"


def _escaped(name: str) -> str:
    """An id may hold a place's, which is any text."""
    return _NOT_IN_IDS.sub(lambda found: quote(found[0]), name)


def link_of(alert: Alert) -> Link:
    """An alert's latest step, as something issued in a window."""
    return Link(alert.steps[-1].window, None, alert)


def is_public(link: Link) -> bool:
    """Whether the record goes into the feed. A notice is for the operator alone."""
    return not (isinstance(link.record, Alert) and link.record.is_notice)


class Writer:
    def __init__(
        self, site: Site, sender: str, views: Views, former: Mapping[str, float] | None = None
    ) -> None:
        """`former` has the time until which each earlier sender was in use."""
        self._site, self._sender, self._views, self._former = site, sender, views, former or {}

    def message(self, link: Link) -> bytes:
        return _document(self._message(link))

    @property
    def basis(self) -> object:
        """All that a message depends on besides its record."""
        return self._site.newest, self._sender, self._former, self._views.link()

    def entry(self, link: Link) -> bytes:
        """The record's part of the feed."""
        entry = Element("entry")
        _add(entry, id=f"urn:vicinal:{self._sender}:{identifier(link)}")
        _add(entry, title=self._views.record(link).text)
        _add(entry, updated=self._views.time(link.window).isoformat())
        href = f"/v1/alerts/cap/{quote(identifier(link), '@:')}"
        SubElement(entry, "link", href=href, type="application/cap+xml")
        SubElement(entry, "content", type="application/cap+xml").append(self._message(link))
        return bytes(tostring(entry, encoding="utf-8"))

    def feed(self, entries: Sequence[bytes], updated: datetime, unavailable: Sequence[str] = ()) -> bytes:
        feed = Element("feed", xmlns=ATOM)
        _add(feed, id=f"urn:vicinal:{self._sender}", title=f"Alerts from {self._sender}")
        _add(feed, updated=updated.isoformat())
        _add(SubElement(feed, "author"), name=self._sender)
        head, end, _ = _document(feed).rpartition(b"</feed>")
        last = self._unavailable_entry(unavailable, updated) if unavailable else b""
        return b"".join([head, *entries, last, end])

    def _unavailable_entry(self, districts: Sequence[str], updated: datetime) -> bytes:
        """An entry that is no CAP message, since it tells of this node and another may know better."""
        entry = Element("entry")
        _add(entry, id=f"urn:vicinal:{self._sender}:unavailable", updated=updated.isoformat())
        _add(entry, title="Some districts' alerts cannot be confirmed. This is not an all-clear.")
        _add(entry, content=f"Alerts may be missing or out of date for: {', '.join(districts)}.")
        for district in districts:
            SubElement(entry, "category", scheme=UNAVAILABLE, term=_NOT_XML.sub("\ufffd", district))
        return bytes(tostring(entry, encoding="utf-8"))

    def _message(self, link: Link) -> Element:
        """A record as CAP. Later steps are Updates, even an all-clear, as Cancel means the alert was void."""
        record = link.record
        steps, dropped = (record.steps, record.dropped) if isinstance(record, Alert) else ((), ())
        event = steps[-1].event if steps else None
        earlier = sorted({*dropped, *(step.window for step in steps)} - {link.window})
        message = Element("alert", xmlns=CAP)
        _add(
            message,
            identifier=identifier(link),
            sender=self._sender,
            sent=self._stamp(link.window),
            status="Exercise" if self._views.record(link).simulated else "Actual",
            msgType="Cancel" if event == Event.WITHDRAWN else "Update" if earlier else "Alert",
            scope="Public",
        )
        if earlier:
            references = (
                f"{sender},{identifier(Link(window, None, record))},{self._stamp(window)}"
                for window in earlier
                for sender in self._senders_since(window)
            )
            _add(message, references=" ".join(references))
        twin = record.replaced_by if isinstance(record, Alert) and not record.is_open else None
        _add(message, incidents=" ".join(map(_escaped, filter(None, (record.id, twin)))))
        self._info(SubElement(message, "info"), link, event)
        return message

    def _senders_since(self, window: int) -> list[str]:
        """A reader may hold that window's message under any of these."""
        sent_s = self._views.timing.close_s(window)
        return [*(name for name, until_s in self._former.items() if until_s > sent_s), self._sender]

    def _info(self, info: Element, link: Link, event: Event | None) -> None:
        record, view, terms = link.record, self._views.record(link), link.record.terms
        known = record.steps[-1].known if isinstance(record, Alert) else record.known
        is_open = isinstance(view, AlertView) and view.state == "open"
        _add(info, language="en", category=("Met" if terms.kind in WEATHER else "Env") if terms else "Infra")
        name = (
            f"{'Low' if terms.below else 'High'} {wording.subject(terms)}"
            if terms
            else "District without readings"
        )
        _add(info, event=name if event else f"Correction: {name}")
        certainty = _certainty(terms, known, event)
        if is_open and isinstance(view, WarningView):
            certainty = "Likely" if certainty in ("Likely", "Observed") else "Possible"
        _add(
            info,
            responseType="AllClear" if event == Event.CLEARED else "Monitor" if is_open else "None",
            urgency="Immediate" if is_open else "Past",
            severity=view.severity.capitalize() if isinstance(view, AlertView) else "Minor",
            certainty=certainty,
        )
        if isinstance(record, Alert):
            _add(info, onset=self._stamp((record.opening or record.steps[0]).known.window))
        district = self._views.place(record).district
        headline = f"{'Warning: ' if isinstance(view, WarningView) else ''}{name} in district {district}"
        _add(info, headline=headline[:160], description=view.text)
        if isinstance(view, AlertView) and view.advice:
            _add(info, instruction=view.advice)
        _add(info, web=view.link)
        numbers = {name: getattr(known, name) for name in ("mean", "lo", "hi", "probability", "observed")}
        if view.terms:
            numbers |= {name: getattr(view.terms, name) for name in ("unit", "threshold", "confidence")}
        level = record.level if isinstance(record, Alert) else None
        for name, value in ({"rule": record.rule, "level": level} | numbers).items():
            if value is not None:
                _add(SubElement(info, "parameter"), valueName=name, value=str(value))
        area = SubElement(info, "area")
        place = terms.place if terms else ""
        description, shapes = (
            self._spot(place, link.window) if place else self._area(record.district, link.window)
        )
        _add(area, areaDesc=description)
        for tag, text in shapes:
            _add(area, **{tag: text})
        _add(
            SubElement(area, "geocode"),
            valueName="place" if place else "district",
            value=place or record.district,
        )

    def _stamp(self, window: int) -> str:
        return f"{self._views.time(window):%Y-%m-%dT%H:%M:%S}-00:00"

    def _spot(self, place: str, window: int) -> tuple[str, list[Shape]]:
        """A circle around the place, where it was last listed."""
        for each in reversed(self._site.configurations[: self._site.due(window).number]):
            if (at := each.places.index.get(place)) is not None:
                return place, outline(*np.array([[each.places.lat[at]], [each.places.lon[at]]]))
        return place, []

    def _area(self, district: str, window: int) -> tuple[str, list[Shape]]:
        """A district that has just lost its sensors has the area of the window before."""
        configuration = self._site.due(window)
        shapes = shapes_of(configuration, district) or shapes_of(self._site.due(window - 1), district)
        named = configuration.districts.get(district)
        return named.name if named and named.name else f"District {district}", shapes


def _certainty(terms: Terms | None, known: Known, event: Event | None) -> str:
    """CAP's certainty of the hazard. An estimate is never Observed."""
    if terms is None and event not in (Event.WITHDRAWN, Event.REPLACED):
        return "Unlikely" if event == Event.CLEARED else "Observed"
    if known.probability is None:
        return "Unknown"
    if known.probability > 0.5:
        return "Observed" if known.lo == known.hi and known.observed == 1 else "Likely"
    return "Possible" if known.probability > 0.05 else "Unlikely"


def _add(parent: Element, /, **texts: str) -> None:
    for tag, text in texts.items():
        SubElement(parent, tag).text = _NOT_XML.sub("\ufffd", text)


def _document(root: Element) -> bytes:
    document: bytes = tostring(root, encoding="utf-8", xml_declaration=True)
    return document
