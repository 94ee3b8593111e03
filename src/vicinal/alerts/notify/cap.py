"""Common Alerting Protocol 1.2 messages, and the Atom feed that lists them.

A message depends only on the state of the window that issued it, so it is the same on every node.
"""

import re
from collections.abc import Sequence
from datetime import datetime
from xml.etree.ElementTree import Element, SubElement, tostring

import numpy as np
from scipy.spatial import ConvexHull, QhullError

from vicinal.alerts.state import Alert, Event, Known, Link, Terms
from vicinal.alerts.views import SUBJECTS, AlertView, Views
from vicinal.core.city import City
from vicinal.site.site import Site

CAP = "urn:oasis:names:tc:emergency:cap:1.2"
ATOM = "http://www.w3.org/2005/Atom"
CATEGORIES = ("Met", "Env", "Env", "Env")
"""By channel."""
MESSAGE_TYPES = {Event.OPENED: "Alert", Event.WITHDRAWN: "Cancel"}
"""Any other step is an Update. An all-clear is one too, since Cancel says that the alert was void."""
_NOT_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def identifier(link: Link) -> str:
    return f"{link.record.id}.{link.window}"


def link_of(alert: Alert) -> Link:
    """An alert's latest step, as something issued in a window."""
    return Link(alert.steps[-1].known.window, None, alert)


class Writer:
    def __init__(self, site: Site, sender: str) -> None:
        self.site, self._sender = site, sender
        self._views = Views(site.settings.timing)
        self._outlines: dict[tuple[int, str], tuple[str, str] | None] = {}

    def message(self, link: Link) -> bytes:
        return _document(self._message(link))

    def feed(self, links: Sequence[Link], updated: datetime) -> bytes:
        feed = Element("feed", xmlns=ATOM)
        _add(feed, id=f"urn:vicinal:{self._sender}", title=f"Alerts from {self._sender}")
        _add(feed, updated=updated.isoformat())
        _add(SubElement(feed, "author"), name=self._sender)
        for link in links:
            entry = SubElement(feed, "entry")
            _add(entry, id=f"urn:vicinal:{self._sender}:{identifier(link)}")
            _add(entry, title=self._views.record(link).summary)
            _add(entry, updated=self._views.time(link.window).isoformat())
            SubElement(entry, "link", href=f"/v1/alerts/cap/{identifier(link)}", type="application/cap+xml")
            SubElement(entry, "content", type="application/cap+xml").append(self._message(link))
        return _document(feed)

    def _message(self, link: Link) -> Element:
        record = link.record
        steps = record.steps if isinstance(record, Alert) else ()
        event = steps[-1].event if steps else None
        message = Element("alert", xmlns=CAP)
        _add(
            message,
            identifier=identifier(link),
            sender=self._sender,
            sent=self._stamp(link.window),
            status="Exercise" if self.site.settings.simulated else "Actual",
            msgType=MESSAGE_TYPES.get(event, "Update") if event else "Alert",
            scope="Public",
        )
        if earlier := [step.known.window for step in steps[:-1]]:
            references = (f"{self._sender},{record.id}.{window},{self._stamp(window)}" for window in earlier)
            _add(message, references=" ".join(references))
        _add(message, incidents=record.id)
        self._info(SubElement(message, "info"), link, event)
        return message

    def _info(self, info: Element, link: Link, event: Event | None) -> None:
        record, view = link.record, self._views.record(link)
        known = record.steps[-1].known if isinstance(record, Alert) else record.known
        is_open = isinstance(view, AlertView) and view.state == "open"
        _add(info, language="en", category=CATEGORIES[record.terms.channel] if record.terms else "Infra")
        name = f"High {SUBJECTS[record.terms.channel]}" if record.terms else "District without readings"
        _add(info, event=name if event else f"Correction: {name}")
        _add(
            info,
            responseType="AllClear" if event == Event.CLEARED else "Monitor" if is_open else "None",
            urgency="Immediate" if is_open else "Past",
            severity=view.severity.capitalize() if isinstance(view, AlertView) else "Minor",
            certainty=_certainty(record.terms, known, event),
        )
        if isinstance(record, Alert):
            _add(info, onset=self._stamp(record.steps[0].known.window))
        _add(info, headline=f"{name} in district {record.district}"[:160], description=view.summary)
        numbers = {name: getattr(known, name) for name in ("mean", "lo", "hi", "probability", "observed")}
        if view.terms:
            numbers |= {name: getattr(view.terms, name) for name in ("unit", "threshold", "confidence")}
        for name, value in ({"rule": record.rule} | numbers).items():
            if value is not None:
                _add(SubElement(info, "parameter"), valueName=name, value=str(value))
        area = SubElement(info, "area")
        _add(area, areaDesc=f"District {record.district}")
        if outline := self._outline(record.district, link.window):
            _add(area, **dict([outline]))
        _add(SubElement(area, "geocode"), valueName="district", value=record.district)

    def _stamp(self, window: int) -> str:
        return f"{self._views.time(window):%Y-%m-%dT%H:%M:%S}-00:00"

    def _outline(self, district: str, window: int) -> tuple[str, str] | None:
        plan = self.site.plan_at(window)
        if (plan.number, district) not in self._outlines:
            self._outlines[plan.number, district] = _outline(plan.city, district)
        return self._outlines[plan.number, district]


def _certainty(terms: Terms | None, known: Known, event: Event | None) -> str:
    """Of the hazard. An estimate is never Observed."""
    if terms is None and event != Event.WITHDRAWN:
        return "Unlikely" if event == Event.CLEARED else "Observed"
    if known.probability is None:
        return "Unknown"
    if known.probability > 0.5:
        return "Observed" if known.lo == known.hi and known.observed == 1 else "Likely"
    return "Possible" if known.probability > 0.05 else "Unlikely"


def _outline(city: City, district: str) -> tuple[str, str] | None:
    """The polygon around the district's sensors, or a circle if they do not span one."""
    sensors = np.flatnonzero(city.district == city.district_index.get(district, -1))
    if not len(sensors):
        return None
    xy_m = city.xy_m[sensors]
    try:
        corners = sensors[ConvexHull(xy_m).vertices].tolist()
    except QhullError:
        radius_km = np.hypot(*(xy_m - xy_m[0]).T).max() / 1000 + 0.1
        return "circle", f"{city.lat[sensors[0]]:.5f},{city.lon[sensors[0]]:.5f} {radius_km:.2f}"
    return "polygon", " ".join(f"{city.lat[i]:.5f},{city.lon[i]:.5f}" for i in [*corners, corners[0]])


def _add(parent: Element, /, **texts: str) -> None:
    for tag, text in texts.items():
        SubElement(parent, tag).text = _NOT_XML.sub("\ufffd", text)


def _document(root: Element) -> bytes:
    document: bytes = tostring(root, encoding="utf-8", xml_declaration=True)
    return document
