"""Makes one edit of a batch of rows and mutes, and answers for each. A bad one does not refuse the others."""

import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from enum import StrEnum
from functools import cached_property
from typing import Literal, NamedTuple

import msgspec

from vicinal.admin import mutes
from vicinal.admin.apply import apply
from vicinal.admin.dating import work_out_in_time
from vicinal.admin.exchange import Say
from vicinal.admin.proposal import Change
from vicinal.admin.request import Request
from vicinal.admin.row_draft import Device, Draft, ListInForce
from vicinal.core.errors import InputError
from vicinal.core.settings.configuration import Mute, Name, SharedSettings
from vicinal.recording.positions import misplaced
from vicinal.recording.row_changes import RowChange
from vicinal.recording.sensors import list_problems
from vicinal.site.cells import NeedsRecut, edited_cells
from vicinal.site.site import Site

SEARCH_S = 10.0
"""How long it searches for single rows that spoil the whole list, while the folder is locked."""
UNEXAMINED = "so many rows before it are refused that it was not examined; mend those, and send it again"


class Outcome(StrEnum):
    ADDED = "added"
    CHANGED = "changed"
    RETIRED = "retired"
    UNCHANGED = "unchanged"
    """The site already has what was asked for."""
    REFUSED = "refused"
    NEEDS_OPERATOR = "needs_operator"
    """It takes a recut, or a new gateway, and the batch may not make one."""


class Answer(msgspec.Struct, frozen=True):
    outcome: Outcome
    detail: str = ""
    """Why it is not made, or what it changes."""
    before: Device = {}
    after: Device = {}
    """The sensors of a row's id, without and with that row."""

    @property
    def is_taken(self) -> bool:
        return self.outcome not in (Outcome.REFUSED, Outcome.NEEDS_OPERATOR)


class MuteChange(msgspec.Struct, frozen=True):
    target: Literal["sensor", "gateway"]
    id: str
    reason: str = ""
    end_s: float | None = None
    """None ends its mute now."""


class Answers(NamedTuple):
    rows: list[Answer]
    mutes: list[Answer]
    edit: Name | None
    """The configuration that has them. None if none was needed, or in a dry run."""


@dataclass(frozen=True)
class Batch:
    rows: Sequence[RowChange] | Callable[[Site], Sequence[RowChange]] = ()
    """They count in order. A function is called once the site has caught up."""
    mutes: Sequence[MuteChange] | Callable[[Site], Sequence[MuteChange]] = ()
    """Of what is already listed. A batch of mutes alone needs only a majority of the registrars."""
    attended: bool = False
    """Whether the operator is at hand. If not, it adds no gateway, and leaves restored nodes waiting."""
    vet: Callable[[RowChange, Answer], Answer | None] = lambda _row, _answer: None
    """May turn a row down, by returning a refusal. It can be asked about a row many times."""
    on_offer: Callable[[Answers], None] = lambda _: None
    """Called before each proposal. The answers hold if the chain comes to have the edit that they name."""


def apply_batch(site: Site, batch: Batch, say: Say, options: Request | None = None) -> Answers:
    """Keeps the rules and settings in force, whatever the folder's files say.

    Of the `options`, it goes by `dry_run`, `lead_s` and `recut`. It raises `Unavailable` if nodes that it
    needs are down, and the edit may then have been made or not. A batch that is given again changes nothing.
    """
    options, judge = options or Request(), _Judge(batch)
    request = Request(
        rows=judge.work_out if batch.rows else None,
        mute=judge.muted if batch.mutes or not batch.rows else None,
        unattended=not batch.attended,
        on_offer=lambda name: batch.on_offer(Answers(judge.rows, judge.mutes, name)),
        dry_run=options.dry_run,
        lead_s=options.lead_s,
        recut=options.recut,
    )
    made = apply(site, request, say)
    return Answers(judge.rows, judge.mutes, made.name if made else None)


class _NeedsRecut(InputError):
    def __init__(self, because: str, change: Change | None = None) -> None:
        self.change = change
        super().__init__(
            f"it needs a recut, because {because}; `vicinal apply --changes` makes one with --recut"
        )


def _refusal(error: InputError) -> Answer:
    return Answer(Outcome.NEEDS_OPERATOR if isinstance(error, _NeedsRecut) else Outcome.REFUSED, str(error))


class _Judge:
    """Has the answers of the last attempt, since another change may come first."""

    def __init__(self, batch: Batch) -> None:
        self._batch = batch
        self.rows: list[Answer] = []
        self.mutes: list[Answer] = []

    def muted(self, site: Site, muted: mutes.Mutes, now_s: float) -> mutes.Mutes:
        self.mutes, given = [], self._batch.mutes
        for asked in given(site) if callable(given) else given:
            old = next((each for each in muted if (each.target, each.id) == (asked.target, asked.id)), None)
            try:
                if (old and (old.reason, old.end_s)) == (asked.end_s and (asked.reason, asked.end_s)):
                    self.mutes.append(Answer(Outcome.UNCHANGED))
                elif asked.end_s is None:
                    muted = mutes.removed(asked.target, asked.id, site, muted, now_s)
                    self.mutes.append(Answer(Outcome.RETIRED))
                else:
                    muted = mutes.added(
                        Mute(asked.target, asked.id, asked.reason, now_s, asked.end_s), site, muted
                    )
                    self.mutes.append(Answer(Outcome.CHANGED if old else Outcome.ADDED))
            except InputError as error:
                self.mutes.append(_refusal(error))
        return muted

    def work_out(
        self, site: Site, request: Request, old: SharedSettings, new: SharedSettings, now_s: float
    ) -> Change:
        def change_of(draft: Draft) -> Change:
            contents = draft.contents()
            listing = replace(request, sensors=lambda _: contents, retire_most=True)
            change = work_out_in_time(
                site, listing if draft.changes else replace(request, recut=False), old, new, now_s
            )
            if change.recut_because and not request.recut:
                raise _NeedsRecut(change.recut_because, change)
            return change

        rows = self._batch.rows
        sifting = _Sifting(site, rows(site) if callable(rows) else rows, self._batch, request.recut, now_s)
        change, self.rows = sifting.run(change_of)
        return change


class _Sifting:
    """Leaves rows out until the rest make a change that `work_out` takes."""

    def __init__(
        self, site: Site, rows: Sequence[RowChange], batch: Batch, recut: bool, now_s: float
    ) -> None:
        self._site, self._rows, self._batch, self._recut = site, rows, batch, recut
        self._by_id = defaultdict[str, list[int]](list)
        for at, row in enumerate(rows):
            self._by_id[row.cells.get("sensor_id", "")].append(at)
        self._list = ListInForce(site, self._by_id, now_s)
        self._home = {district: cell.id for cell in site.newest.cells for district in cell.districts}
        self._answers: dict[int, Answer] = {}
        self._devices: dict[str, Device] = {}
        """Those that the remaining rows change."""

    def run(self, change_of: Callable[[Draft], Change]) -> tuple[Change, list[Answer]]:
        for name in self._by_id:
            self._answer(name)
        until_s = time.monotonic() + SEARCH_S
        while True:
            draft = Draft(self._list, self._devices)
            if problems := list(self._own_problems(draft)) or list(draft.overflowing()):
                for (name, code), problem in problems:
                    self._refuse(name, InputError(problem), code)
                continue
            try:
                return self._checked(draft, change_of), [self._answers[at] for at in range(len(self._rows))]
            except InputError as error:
                if not self._devices:
                    raise
                if outgrowing := self._outgrowing(error):
                    for name, refusal in outgrowing.items():
                        self._refuse(name, refusal)
                    continue
                (name, *later), refusal = self._first_to_fail(change_of, error)
                self._refuse(name, refusal)
                if time.monotonic() > until_s:
                    for name in later:
                        self._refuse(name, InputError(UNEXAMINED))

    def _outgrowing(self, error: InputError) -> dict[str, InputError]:
        """The last devices to come to each cell that would be too large, as many as it has no room for."""
        change, found = error.change if isinstance(error, _NeedsRecut) else None, dict[str, InputError]()
        if not (change and change.list_edit):
            return found
        try:
            edited_cells(self._site.plans[-1].cells, self._site.newest, change.list_edit, change.sensors_max)
        except NeedsRecut as reason:
            for cell, excess in reason.excess:
                refusal = _NeedsRecut(f"cell {cell.id} would have {cell.sensors:,} sensors")
                districts = set(cell.districts)
                for name in filter(self._devices.__contains__, reversed(self._by_id)):
                    before, after = (
                        sum(each.district in districts for each in device.values())
                        for device in (self._list.devices[name], self._devices[name])
                    )
                    if excess > 0 and after > before:
                        found[name], excess = refusal, excess - (after - before)
        return found

    def _answer(self, name: str) -> None:
        """Goes through an id's rows, less those that are refused."""
        left = [at for at in self._by_id[name] if at not in self._answers or self._answers[at].is_taken]
        device = listed = self._list.devices[name]
        restated = self._list.calibrated_by(self._rows[at] for at in left)
        for at in left:
            try:
                after = self._list.changed_by(self._rows[at], device, restated)
                self._check_cell(name, after)
                if (answer := self._described(device, after)).is_taken:
                    answer = self._batch.vet(self._rows[at], answer) or answer
            except InputError as error:
                answer = _refusal(error)
            self._answers[at] = answer
            if answer.is_taken:
                device = after
        self._devices.pop(name, None)
        if device != listed:
            self._devices[name] = device

    def _described(self, before: Device, after: Device) -> Answer:
        new = {each.gateway for each in after.values()}.difference(self._list.city.gateway_index, [""])
        if new and not self._batch.attended:
            return Answer(Outcome.NEEDS_OPERATOR, f"gateway {min(new)!r} is new, and needs its files")
        if after.keys() != before.keys():
            return Answer(
                Outcome.ADDED if after.keys() - before.keys() else Outcome.RETIRED, "", before, after
            )
        altered = dict.fromkeys(what for code in after for what in before[code].differences(after[code]))
        return Answer(Outcome.CHANGED if altered else Outcome.UNCHANGED, ", ".join(altered), before, after)

    def _check_cell(self, name: str, after: Device) -> None:
        """`work_out` finds this too, but a search for each such row would be slow."""
        were = [each.district for each in self._list.devices[name].values()]
        homes = {self._home.get(district) for district in were or [self._list.old.retired.get(name, "")]}
        others = {self._home.get(each.district) for each in after.values()} - homes - {None}
        if others and None not in homes and not self._recut:
            raise _NeedsRecut("it goes to a district of another cell")

    def _refuse(self, name: str, error: InputError, code: int | None = None) -> None:
        """Refuses the id's last row to place the sensor of that kind. With none, all that change the id."""
        taken = {at: each for at in self._by_id[name] if (each := self._answers[at]).before != each.after}

        def row_of(device: Device) -> object:
            return code in device and device[code].row()

        placing = [at for at, each in taken.items() if row_of(each.before) != row_of(each.after)]
        self._answers |= dict.fromkeys(taken if code is None else placing[-1:], _refusal(error))
        self._answer(name)

    def _own_problems(self, draft: Draft) -> Iterator[tuple[tuple[str, int], str]]:
        """What the list's reader would say of the sensors that rows have placed."""
        city = draft.city
        if city is not self._list.city and len(city):
            found = dict([*misplaced(city), *list_problems(city)])
            for at, problem in found.items():
                was, new = draft.changes.get(key := (city.sensor_ids[at], city.kind.item(at)), (None, None))
                if new and not (was and was.row() == new.row()):
                    yield key, problem

    def _checked(self, draft: Draft, change_of: Callable[[Draft], Change]) -> Change:
        if draft.city is not self._list.city and len(draft.city):
            for _, problem in list_problems(draft.city):
                if problem not in self._known_problems:
                    raise InputError(problem)
        return change_of(draft)

    @cached_property
    def _known_problems(self) -> set[str]:
        return {problem for _, problem in list_problems(self._list.city)}

    def _first_to_fail(
        self, change_of: Callable[[Draft], Change], error: InputError
    ) -> tuple[list[str], InputError]:
        """The devices from the first that fails, by bisection. Retirements come last, as they make room."""
        names = sorted(
            self._devices, key=lambda name: len(self._devices[name]) < len(self._list.devices[name])
        )
        errors = {len(names): error}

        def fails(count: int) -> bool:
            try:
                self._checked(
                    Draft(self._list, {name: self._devices[name] for name in names[:count]}), change_of
                )
            except InputError as found:
                errors[count] = found
            return count in errors

        if not (count := bisect_left(range(len(names)), True, key=fails)):
            raise errors[0]
        return names[count - 1 :], errors[count]
