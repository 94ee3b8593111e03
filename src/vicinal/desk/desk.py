"""Takes staff's requests into the log, and reads it. It keeps nothing but in memory. Every call blocks."""

import hashlib
import time
from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from vicinal.client import Client
from vicinal.core.errors import Damaged, InputError
from vicinal.desk import alerts, views
from vicinal.desk.amendments import Scope
from vicinal.desk.intake import Intake
from vicinal.desk.requests import Acknowledge, Amend, EditSensors, Mute
from vicinal.desk.sign_on import User
from vicinal.logbook.book import CHANGES, Logbook, change_name, name_of
from vicinal.logbook.entries import (
    Acknowledgement,
    Act,
    Amendment,
    Change,
    Decision,
    Delay,
    Entry,
    Signed,
    Undo,
)
from vicinal.logbook.keys import DeskKey
from vicinal.logbook.settings import DeskSettings
from vicinal.schema.errors import Forbidden, NotFound

KEY_CHARACTERS_MAX = 255

AnyRequest = EditSensors | Mute | Acknowledge | Amend


class Conflict(InputError):
    """An `Idempotency-Key` has been used for another request."""


class Desk:
    def __init__(
        self,
        settings: DeskSettings,
        book: Logbook,
        key: DeskKey,
        client: Client,
        now_s: Callable[[], float] = time.time,
    ) -> None:
        self.settings, self.book, self.client = settings, book, client
        self._key, self._now_s = key, now_s
        self.intake = Intake(book)
        self._decisions: dict[str, Decision] = {}
        self._changes: dict[str, Change] = {}
        self.on_amendment: Callable[[], object] = lambda: None

    def start(self) -> None:
        """Reads the log, and hands the clerk any entry whose writing was cut short."""
        self.intake.refresh()

    def entries(self) -> list[Entry]:
        """All of them. Raises `Damaged` if one that cannot be read may be an amendment."""
        return self.intake.whole()

    def submit(self, user: User, key: str, request: AnyRequest) -> views.Line:
        """Returns once the store has the entry. A repeat gets the first one's line."""
        if not (0 < len(key) <= KEY_CHARACTERS_MAX and key.isascii() and key.isprintable()):
            raise InputError(
                f"send an Idempotency-Key of up to {KEY_CHARACTERS_MAX} plain characters, such as a UUID, "
                "and the same one if you try again"
            )
        if (districts := self.settings.districts_for(user.groups, request.RIGHT)) == ():
            raise Forbidden(f"no group of {user.name} has the right {request.RIGHT!r}")
        if self.book.is_revoked(self._key.signer):
            raise Forbidden("this desk has been revoked; it needs a new bundle")
        name = name_of(key)
        fingerprint = hashlib.sha256(msgspec.json.encode([user.subject, request], order="sorted")).hexdigest()
        act = None if self.intake.find(name) else self._act(request, districts)

        def make(at_s: float) -> tuple[Entry, Signed]:
            assert act
            made = Entry(key, at_s, user.name, user.subject, request.reason, act, districts, fingerprint)
            return made, self._key.sign(made)

        entry = self.intake.add(name, self._now_s(), make)
        if entry.fingerprint != fingerprint:
            raise Conflict(f"the Idempotency-Key {key!r} has been used for another request")
        if isinstance(entry.act, Amendment | Undo):
            self.on_amendment()
        return self._lines([entry])[0]

    def line(self, key: str) -> views.Line:
        if not (entry := self.intake.find(name_of(key))):
            raise NotFound(f"the log has no entry with the key {key!r}")
        return self._lines([entry])[0]

    def log(self, limit: int, before_s: float, sensor: str | None = None) -> list[views.Line]:
        """Newest first. Without a `sensor`, it has the site's other changes too."""
        entries = self.intake.refresh()
        found: list[Entry | Change] = list(views.about(sensor, entries) if sensor else entries)
        if not sensor:
            new = self.book.changes(self.book.names(CHANGES).difference(self._changes.copy()))
            self._changes.update({change_name(each.number, each.digest): each for each in new})
            found += (each for each in self._changes.copy().values() if each.author != "clerk")
        found = sorted((each for each in found if each.at_s < before_s), key=lambda each: -each.at_s)
        last_s = found[:limit][-1].at_s if found else 0.0
        return self._lines(each for each in found if each.at_s >= last_s)

    def acknowledgements(self, alert_id: str) -> list[views.Line]:
        """Those of an alert, and of any twin that it has replaced."""
        ids = alerts.with_replaced(self.client, alerts.find(self.client, alert_id))
        own = (e for e in self.intake.refresh() if isinstance(e.act, Acknowledgement) and e.act.alert in ids)
        return self._lines(sorted(own, key=lambda each: each.at_s))

    def open_alerts(self) -> list[tuple[dict[str, Any], list[str]]]:
        """Each, with who has acknowledged it."""
        acts = [(e.act, e.author) for e in self.intake.refresh() if isinstance(e.act, Acknowledgement)]
        districts, found = {act.district for act, _ in acts}, []
        for alert in alerts.listed(self.client, state="open"):
            ids = alerts.with_replaced(self.client, alert) if alert["district"] in districts else set()
            found.append((alert, sorted({author for act, author in acts if act.alert in ids})))
        return found

    def _act(self, request: AnyRequest, districts: tuple[str, ...] | None) -> Act:
        """The clerk checks the districts of rows and mutes, by the list as it is when they are applied."""
        if isinstance(request, EditSensors):
            return request.act()
        if isinstance(request, Mute):
            return request.act(self._now_s())
        if isinstance(request, Acknowledge):
            district = alerts.find(self.client, request.alert_id)["district"]
            _check_districts({district}, districts)
            return Acknowledgement(request.alert_id, district)
        act = request.act(self._now_s())
        if isinstance(act, Amendment):
            scope = Scope(self.client, act)
            _check_districts(scope.districts, districts)
            scope.check_effect()
            return act
        undone = self.intake.find(name_of(act.key))
        if not (undone and isinstance(undone.act, Amendment)):
            raise InputError(f"the log has no amendment with the key {act.key!r}")
        if districts is not None:
            _check_districts(Scope(self.client, undone.act).districts, districts)
        return act

    def _decision(self, name: str) -> Decision | None:
        if name not in self._decisions and (decision := self.book.decision(name)):
            self._decisions[name] = decision
        return self._decisions.get(name)

    def _lines(self, found: Iterable[Entry | Change]) -> list[views.Line]:
        undone = {e.act.key for e in self.intake.known() if isinstance(e.act, Undo)}
        lines, delay = [], self.book.delay()
        for each in found:
            if isinstance(each, Change):
                lines.append(views.of_change(each))
            elif each.needs_clerk:
                lines.append(self._line_of_request(each, delay))
            else:
                lines.append(views.of_entry(each, "undone" if each.key in undone else "applied"))
        return lines

    def _line_of_request(self, entry: Entry, delay: Delay | None) -> views.Line:
        try:
            return views.of_request(entry, self._decision(name_of(entry.key)), delay, self._now_s())
        except Damaged as error:
            return msgspec.structs.replace(views.of_entry(entry, "waiting"), detail=str(error))


def _check_districts(concerned: set[str], allowed: tuple[str, ...] | None) -> None:
    if allowed is not None and (outside := concerned.difference(allowed)):
        raise Forbidden(f"you have no such right in district {min(outside)!r}")
