"""Makes a batch of waiting entries, within their authors' districts and the limit on a day's removals."""

from collections.abc import Callable, Iterable

import numpy as np

from vicinal.admin import batches
from vicinal.admin.batches import Answers, Batch, MuteChange, Outcome
from vicinal.admin.row_draft import Device, retires
from vicinal.core.sensors.city import hashes_of
from vicinal.logbook.book import Logbook
from vicinal.logbook.entries import Answer, Change, Entry, Muting, Offer, Rows
from vicinal.recording.row_changes import RowChange
from vicinal.site.sensors import Sensors
from vicinal.site.site import Site

REMOVED_SHARE_MAX = 0.05
"""Of the site's devices, in a day. It bounds what one stolen account can silence."""
TOO_MANY = (
    f"it would retire or mute over {REMOVED_SHARE_MAX:.0%} of the devices in a day; "
    "the operator can, with `vicinal apply --changes` or `vicinal mute`"
)


def has_landed(offer: Offer, site: Site) -> bool:
    chain = site.configurations
    return offer.number <= len(chain) and chain[offer.number - 1].name == (offer.number, offer.digest)


def _outside(districts: Iterable[str], entry: Entry) -> str | None:
    if entry.districts is not None and (others := set(districts).difference(entry.districts)):
        return f"{entry.author} has no such right in district {min(others)!r}"
    return None


def _lists_from(site: Site, now_s: float) -> list[Sensors]:
    """The list in force, and then each that is scheduled."""
    due = site.due(site.settings.timing.window_at(now_s))
    return [
        each.open() for each in dict.fromkeys(c.sensor_file for c in site.configurations[due.number - 1 :])
    ]


def _reached_by(mute: Muting, lists: list[Sensors]) -> dict[str, set[str]]:
    """The devices that it silences under any of the lists, each with its districts in the first of those."""
    found: dict[str, set[str]] = {}
    for sensors in lists:
        roster = sensors.roster(mute.id) if mute.target == "gateway" else None
        ids = {mute.id} if mute.target == "sensor" else set(roster.sensors if roster else ())
        for name in ids.difference(found):
            if districts := set(sensors.districts_of(name).values()):
                found[name] = districts
    return found


class Allowance:
    """The devices that the desk may retire or mute in a day. Each counts once, however often it is named."""

    def __init__(self, site: Site, made: Iterable[Change | Offer]) -> None:
        """`made` are the clerk's edits of the last day."""
        self._ids, self._unnamed, first = set[str](), 0, site.newest.number + 1
        for each in made:
            self._ids.update(each.removed_ids)
            self._unnamed += each.removed - len(each.removed_ids)
            first = min(first, each.number)
        self._earlier = np.unique(site.configurations[first - 2].city.id_hashes)
        """The devices from before those edits. They have a limit of their own, which no added one raises."""
        self._devices = len(np.union1d(self._earlier, site.newest.city.id_hashes))

    def take(self, ids: set[str]) -> bool:
        """Counts them all, if they fit."""
        if not ids <= self._ids:
            union = self._ids | ids
            earlier = np.count_nonzero(np.isin(hashes_of(list(union)), self._earlier))
            for count, among in (len(union), self._devices), (earlier, len(self._earlier)):
                if count + self._unnamed > max(1, int(REMOVED_SHARE_MAX * among)):
                    return False
            self._ids = union
        return True


class Draft:
    """It is worked out again whenever the site has caught up, since another change may come first."""

    def __init__(
        self,
        book: Logbook,
        entries: dict[str, Entry],
        edited: set[str],
        changes_today: Callable[[], list[Change]],
        now_s: Callable[[], float],
    ) -> None:
        """`edited` are the sensors that waiting rows name."""
        self._book, self._entries, self._edited = book, entries, edited
        self._changes_today, self._now_s = changes_today, now_s
        self._askers: list[str] = []
        """The entry of each row or mute in the batch."""
        self._silenced: list[set[str]] = []
        """The devices that each mute in the batch silences."""
        self._rows: list[RowChange] = []
        self._terms: dict[int, tuple[Entry, set[str]]] = {}
        """By a row's identity: its entry, and the devices which that may retire or mute."""
        self._muted_gateways: set[str] = set()
        self._turned_down: dict[str, Answer] = {}
        self.deferred: set[str] = set()
        """The sensors whose mutes wait until they are added."""

    def of_rows(self) -> Batch:
        return Batch(rows=self._rows_for, vet=self._vet, on_offer=lambda answers: self._offer(answers, False))

    def of_mutes(self) -> Batch:
        return Batch(mutes=self._mutes_for, on_offer=lambda answers: self._offer(answers, True))

    def by_entry(self, answers: Answers) -> dict[str, tuple[Answer, ...]]:
        found: dict[str, list[Answer]] = {name: [answer] for name, answer in self._turned_down.items()}
        for name, each in zip(self._askers, answers.rows or answers.mutes, strict=True):
            found.setdefault(name, []).append(Answer(each.outcome, each.detail))
        return {name: tuple(own) for name, own in found.items()}

    def _begin(self, site: Site) -> tuple[dict[str, Entry], Allowance]:
        """The entries that no edit has, and what is left of the day's limit.

        Offers are read before decisions, as another clerk removes an offer only after deciding its entries.
        """
        self._askers, self._silenced, self._rows, self.deferred = [], [], [], set()
        self._terms, self._turned_down = {}, {}
        landed = [offer for offer in self._book.offers() if has_landed(offer, site)]
        done = {name for offer in landed for name in offer.answers}
        left = {n: e for n, e in self._entries.items() if n not in done and not self._book.decision(n)}
        made: dict[tuple[int, bytes], Change | Offer] = {(o.number, o.digest): o for o in landed}
        made |= {(each.number, each.digest): each for each in self._changes_today() if each.author == "clerk"}
        return left, Allowance(site, made.values())

    def _rows_for(self, site: Site) -> list[RowChange]:
        """An entry's retirements, and its moves to muted gateways, pass or fail the day's limit together."""
        (entries, allowance), sensors = self._begin(site), site.newest.sensors
        mutes = (each for each in site.shared.mutes if each.end_s > self._now_s())
        self._muted_gateways = {each.id for each in mutes if each.target == "gateway"}
        rosters = {name: sensors.roster(name) for name in self._muted_gateways}
        behind = {name: set(roster.sensors if roster else ()) for name, roster in rosters.items()}
        for name, entry in entries.items():
            assert isinstance(entry.act, Rows)
            ids = set()
            for row in entry.act.rows:
                sensor, gateway = row.cells.get("sensor_id", ""), row.cells.get("gateway_id")
                joins = gateway in behind and sensor not in behind[gateway]
                if retires(row) or joins:
                    home = sensors.districts_of(sensor).values()
                    if (home or joins) and not _outside(home, entry):
                        ids.add(sensor)
            granted = ids if allowance.take(ids) else set()
            self._terms |= {id(row): (entry, granted) for row in entry.act.rows}
            self._askers += [name] * len(entry.act.rows)
            self._rows += entry.act.rows
        return self._rows

    def _vet(self, row: RowChange, answer: batches.Answer) -> batches.Answer | None:
        entry, granted = self._terms[id(row)]
        districts = (each.district for side in (answer.before, answer.after) for each in side.values())
        if refusal := _outside(districts, entry):
            return batches.Answer(Outcome.REFUSED, refusal)
        if self._silences(answer) and row.cells["sensor_id"] not in granted:
            return batches.Answer(Outcome.NEEDS_OPERATOR, TOO_MANY)
        return None

    def _silences(self, answer: batches.Answer) -> bool:
        """Whether a row retires a sensor, or brings a device to a muted gateway."""

        def muted(device: Device) -> set[str]:
            return {each.gateway for each in device.values()} & self._muted_gateways

        return answer.outcome is Outcome.RETIRED or bool(muted(answer.after) - muted(answer.before))

    def _mutes_for(self, site: Site) -> list[MuteChange]:
        """A mute applies at once, so the right to it goes by the list in force, not by a scheduled one."""
        entries, allowance = self._begin(site)
        lists, changes = _lists_from(site, self._now_s()), []
        muted = {(each.target, each.id) for each in site.shared.mutes}
        for name, entry in entries.items():
            act = entry.act
            assert isinstance(act, Muting)
            reached = _reached_by(act, lists)
            districts = {district for own in reached.values() for district in own}
            silenced = set(reached) if act.end_s else set()
            if not districts and act.target == "sensor" and act.id in self._edited:
                self.deferred.add(act.id)
            elif not districts and (entry.districts is not None or (act.target, act.id) not in muted):
                self._turned_down[name] = Answer(
                    Outcome.REFUSED, f"the sensor list has no {act.target} {act.id!r}"
                )
            elif refusal := _outside(districts, entry):
                self._turned_down[name] = Answer(Outcome.REFUSED, refusal)
            elif not allowance.take(silenced):
                self._turned_down[name] = Answer(Outcome.NEEDS_OPERATOR, TOO_MANY)
            else:
                self._askers.append(name)
                self._silenced.append(silenced)
                changes.append(MuteChange(act.target, act.id, entry.reason, act.end_s))
        return changes

    def _offer(self, answers: Answers, of_mutes: bool) -> None:
        assert answers.edit
        if of_mutes:
            taken = (ids for ids, each in zip(self._silenced, answers.mutes, strict=True) if each.is_taken)
            removed = {name for ids in taken for name in ids}
        else:
            pairs = zip(self._rows, answers.rows, strict=True)
            removed = {row.cells["sensor_id"] for row, each in pairs if self._silences(each)}
        offer = Offer(*answers.edit, of_mutes, self.by_entry(answers), len(removed), tuple(sorted(removed)))
        self._book.add_offer(offer)
