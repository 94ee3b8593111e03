"""Makes a batch of waiting entries, within their authors' districts and the limit on a day's removals."""

from collections.abc import Callable, Iterable

from vicinal.admin import batches
from vicinal.admin.batches import Answers, Batch, MuteChange, Outcome
from vicinal.admin.row_draft import retires
from vicinal.logbook.book import Logbook
from vicinal.logbook.entries import Answer, Entry, Muting, Offer, Rows
from vicinal.recording.row_changes import RowChange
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


class Draft:
    """It is worked out again whenever the site has caught up, since another change may come first."""

    def __init__(
        self, book: Logbook, entries: dict[str, Entry], edited: set[str], removed_today: Callable[[], int]
    ) -> None:
        """`edited` are the sensors that waiting rows name."""
        self._book, self._entries, self._edited, self._removed_today = book, entries, edited, removed_today
        self._askers: list[str] = []
        """The entry of each row or mute in the batch."""
        self._sizes: list[int] = []
        """How many devices each mute in the batch silences."""
        self._rows: list[RowChange] = []
        self._terms: dict[int, tuple[Entry, bool]] = {}
        """By a row's identity: its entry, and whether that may retire devices."""
        self._turned_down: dict[str, Answer] = {}
        self.deferred: list[str] = []
        """Mutes of sensors that are yet to be added."""

    def of_rows(self) -> Batch:
        return Batch(rows=self._rows_for, vet=self._vet, on_offer=lambda answers: self._offer(answers, False))

    def of_mutes(self) -> Batch:
        return Batch(mutes=self._mutes_for, on_offer=lambda answers: self._offer(answers, True))

    def by_entry(self, answers: Answers) -> dict[str, tuple[Answer, ...]]:
        found: dict[str, list[Answer]] = {name: [answer] for name, answer in self._turned_down.items()}
        for name, each in zip(self._askers, answers.rows or answers.mutes, strict=True):
            found.setdefault(name, []).append(Answer(each.outcome, each.detail))
        return {name: tuple(own) for name, own in found.items()}

    def _begin(self, site: Site) -> tuple[dict[str, Entry], int]:
        """The entries that no edit has, and how many more devices may be removed.

        Offers are read before decisions, as another clerk removes an offer only after deciding its entries.
        """
        self._askers, self._sizes, self._rows, self.deferred = [], [], [], []
        self._terms, self._turned_down = {}, {}
        landed = [offer for offer in self._book.offers() if has_landed(offer, site)]
        done = {name for offer in landed for name in offer.answers}
        left = {n: e for n, e in self._entries.items() if n not in done and not self._book.decision(n)}
        allowed = max(1, int(REMOVED_SHARE_MAX * len(set(site.newest.city.id_hashes.tolist()))))
        return left, allowed - self._removed_today() - sum(offer.removed for offer in landed)

    def _rows_for(self, site: Site) -> list[RowChange]:
        """An entry's retirements pass or fail the day's limit together."""
        entries, room = self._begin(site)
        for name, entry in entries.items():
            assert isinstance(entry.act, Rows)
            ids = {row.cells.get("sensor_id", "") for row in entry.act.rows if retires(row)}
            homes = (site.newest.sensors.districts_of(each).values() for each in ids)
            count = sum(1 for home in homes if home and not _outside(home, entry))
            if fits := count <= room:
                room -= count
            self._terms |= {id(row): (entry, fits) for row in entry.act.rows}
            self._askers += [name] * len(entry.act.rows)
            self._rows += entry.act.rows
        return self._rows

    def _vet(self, row: RowChange, answer: batches.Answer) -> batches.Answer | None:
        entry, fits = self._terms[id(row)]
        districts = (each.district for side in (answer.before, answer.after) for each in side.values())
        if refusal := _outside(districts, entry):
            return batches.Answer(Outcome.REFUSED, refusal)
        if answer.outcome is Outcome.RETIRED and not fits:
            return batches.Answer(Outcome.NEEDS_OPERATOR, TOO_MANY)
        return None

    def _mutes_for(self, site: Site) -> list[MuteChange]:
        entries, room = self._begin(site)
        sensors, changes = site.newest.sensors, []
        for name, entry in entries.items():
            act = entry.act
            assert isinstance(act, Muting)
            roster = sensors.roster(act.id) if act.target == "gateway" else None
            ids = {act.id} if act.target == "sensor" else set(roster.sensors if roster else ())
            districts = {district for each in ids for district in sensors.districts_of(each).values()}
            size = len(ids) if act.end_s and districts else 0
            if not districts and act.target == "sensor" and act.id in self._edited:
                self.deferred.append(name)
            elif not districts and entry.districts is not None:
                self._turned_down[name] = Answer(
                    Outcome.REFUSED, f"the sensor list has no {act.target} {act.id!r}"
                )
            elif refusal := _outside(districts, entry):
                self._turned_down[name] = Answer(Outcome.REFUSED, refusal)
            elif size and size > room:
                self._turned_down[name] = Answer(Outcome.NEEDS_OPERATOR, TOO_MANY)
            else:
                room -= size
                self._askers.append(name)
                self._sizes.append(size)
                changes.append(MuteChange(act.target, act.id, entry.reason, act.end_s))
        return changes

    def _offer(self, answers: Answers, of_mutes: bool) -> None:
        assert answers.edit
        if of_mutes:
            removed = sum(
                size for size, each in zip(self._sizes, answers.mutes, strict=True) if each.is_taken
            )
        else:
            pairs = zip(self._rows, answers.rows, strict=True)
            removed = len({row.cells["sensor_id"] for row, each in pairs if each.outcome is Outcome.RETIRED})
        self._book.add_offer(Offer(*answers.edit, of_mutes, self.by_entry(answers), removed))
