"""Raises `dark` for the districts of a cell that has stopped publishing, which the cell cannot do itself.

Each node asks all the others which cells are publishing. Once a majority of the registrars, or of all nodes,
has had no sign of a cell for a minute, any of them records a *stoppage*. Nodes merge each other's records, so
they come to hold the same ones. Its alerts' ids follow from the cell's last window, so two nodes that record
it at once raise the same alerts.

Decisions only: `vicinal.node.alerting.stoppages` does the asking.
"""

from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from vicinal.alerts.lifecycle import identity
from vicinal.alerts.state import Alert, Event, Known, Step, StoppageAlert
from vicinal.core.settings.rules import DARK
from vicinal.core.timing import DAY_S
from vicinal.site.files import write_atomic
from vicinal.site.paths import STOPPAGES
from vicinal.site.site import Site

OVERDUE_S = 15
"""A cell is publishing until its next window is this late."""
SILENCE_S = 45
KEPT_S = 35 * DAY_S


class Stoppage(msgspec.Struct, frozen=True):
    cell: str
    last: int
    """The newest window that the cell was known to have."""
    districts: tuple[str, ...]
    raised: int
    ended: int = 0
    """The windows that had just closed then. Zero while it lasts."""
    withdrawn: bool = False
    """Whether it ended because a recut gave the districts to other cells."""
    told: tuple[str, ...] = ()
    """Which of its steps which receivers have accepted, and of which districts a webhook needs none."""

    @property
    def key(self) -> tuple[str, int]:
        return self.cell, self.last

    def merged(self, other: "Stoppage") -> "Stoppage":
        """Times only move on, so that an alert's version rises whenever they differ."""
        return replace(
            self,
            districts=tuple(sorted({*self.districts, *other.districts})),
            raised=max(self.raised, other.raised),
            ended=max(self.ended, other.ended),
            withdrawn=max((self.ended, self.withdrawn), (other.ended, other.withdrawn))[1],
            told=tuple(sorted({*self.told, *other.told})),
        )

    def twins(self, alerts: Iterable[Alert]) -> dict[str, str]:
        """By district, the id of any `dark` among these that the cell had open when it stopped."""
        return {
            each.district: each.id
            for each in sorted(alerts, key=lambda each: not each.replaced)
            if each.rule == DARK and each.district in self.districts and each.raised_at < self.raised
            if each.is_open or each.steps[-1].window > self.last
        }

    def alerts(self, site_id: str, twins: Mapping[str, str] | None = None) -> list[StoppageAlert]:
        """A district that was dark already goes on under the id of its twin, and so is not cleared."""
        found = []
        for name in self.districts:
            twin = twins.get(name) if twins and not self.withdrawn else None
            steps = [Step(0, Event.OPENED, Known(self.raised), True)]
            if self.ended:
                steps.append(Step(1, Event.REPLACED if twin else self.last_event, Known(self.ended), False))
            alert_id = identity(DARK, site_id, *self.key, name)
            found.append(StoppageAlert(alert_id, DARK, name, None, tuple(steps), replaced_by=twin))
        return found

    @property
    def last_event(self) -> Event:
        """That of each district with no twin."""
        return Event.WITHDRAWN if self.withdrawn else Event.CLEARED if self.ended else Event.OPENED


class OwnDark(NamedTuple):
    """The `dark` alerts in one of a cell's blocks, and the districts of those that a webhook has accepted."""

    alerts: list[Alert]
    accepted: set[str]


class Findings(msgspec.Struct, frozen=True):
    """What one node has found out about the cells."""

    newest: dict[str, int] = {}
    """Each cell's newest window, when its replicas last answered."""
    publishing: frozenset[str] = frozenset()
    """By the replicas' own word, in its last survey."""
    stopped: frozenset[str] = frozenset()


class Detector:
    """One node's findings, and the stoppages that it knows of."""

    def __init__(self, site: Site, node: str, stoppages: Iterable[Stoppage] = ()) -> None:
        self.findings = Findings()
        self.has_majority = False
        """Whether enough nodes answered the last survey. If not, others may know better."""
        self._site, self._node = site, node
        self._stoppages = {each.key: each for each in stoppages}
        self._silent_s: dict[str, float] = {}
        self._still_s: dict[str, float] = {}
        """How long each cell's newest window has stayed the same."""

    @property
    def stoppages(self) -> list[Stoppage]:
        return [each for _, each in sorted(self._stoppages.items())]

    def merge(self, stoppages: Iterable[Stoppage]) -> None:
        for each in stoppages:
            self._stoppages[each.key] = self._stoppages.get(each.key, each).merged(each)

    def survey(
        self, now_s: float, elapsed_s: float, newest: Mapping[str, int], peers: Mapping[str, Findings]
    ) -> None:
        """Takes the newest windows on the nodes that answered, this one included, and the others' findings.

        Silence counts only while a majority is heard, so a node that was cut off or paused accuses nobody.
        A clock that is behind makes an old window look new, so a cell must also have moved on.
        """
        site, timing = self._site, self._site.settings.timing
        plan = site.plan_at(window := timing.window_at(now_s) - 1)
        cells = {cell.id for cell in plan.cells}
        known = {cell: last for cell, last in (self.findings.newest | dict(newest)).items() if cell in cells}
        due_s = {cell: timing.close_s(max(newest.get(cell, -1) + 1, plan.first_window)) for cell in cells}
        same = (cell for cell in cells if known.get(cell) == self.findings.newest.get(cell))
        self._still_s = {cell: self._still_s.get(cell, 0.0) + elapsed_s for cell in same}
        moving = (cell for cell in cells if self._still_s.get(cell, 0.0) < timing.window_s + OVERDUE_S)
        publishing = frozenset(cell for cell in moving if now_s < due_s[cell] + OVERDUE_S)
        alive = publishing.union(*(each.publishing for each in peers.values()))

        self.has_majority = self._is_majority({self._node, *peers})
        counts = self.has_majority and (plan.number > 1 or any(last >= 0 for last in known.values()))
        counts &= site.level >= 2  # Nodes of the release before publish, but answer no survey.
        self._silent_s = {
            cell: self._silent_s.get(cell, 0.0) + (elapsed_s if counts else 0.0) for cell in cells - alive
        }
        stopped = frozenset(cell for cell, silent_s in self._silent_s.items() if silent_s >= SILENCE_S)
        self.findings = Findings(known, publishing, stopped)

        self._end(window, alive)
        everyone = {self._node: self.findings, **peers}
        for cell in stopped - {each.cell for each in self.stoppages if not each.ended}:
            if self._is_majority({node for node, found in everyone.items() if cell in found.stopped}):
                self._raise(cell, max(found.newest.get(cell, -1) for found in everyone.values()), window)

    def _is_majority(self, nodes: set[str]) -> bool:
        def is_most_of(group: Collection[str]) -> bool:
            return 2 * len(nodes.intersection(group)) > len(group)

        return is_most_of(self._site.registrars) or is_most_of(self._site.membership.needed())

    def _raise(self, cell: str, last: int, window: int) -> None:
        last = max([last, *(max(each.ended, each.last + 1) for each in self.stoppages if each.cell == cell)])
        districts = set(self._site.cell(cell).districts) & set(self._site.due(window).sensors.district_ids)
        self.merge([Stoppage(cell, last, tuple(sorted(districts)), max(window, last))])

    def _end(self, window: int, alive: Collection[str]) -> None:
        """Ends the stoppages that are over, and forgets those that ended long ago."""
        site = self._site
        past = {cell.id for plan in site.plans for cell in plan.cells if site.span(cell.id)[1] <= window}
        for each in self.stoppages:
            back = each.cell in alive and self.findings.newest.get(each.cell, -1) > each.last
            if not each.ended and ((back and window >= each.raised) or each.cell in past):
                self.merge([replace(each, ended=max(window, each.raised + 1), withdrawn=each.cell in past)])
            elif each.ended and (window - each.ended) * site.settings.timing.window_s > KEPT_S:
                del self._stoppages[each.key]


class _Stored(msgspec.Struct):
    stoppages: list[Stoppage]
    format: Literal[1] = 1


def read_stoppages(data_dir: Path) -> list[Stoppage]:
    """A file that is lost comes back from the peers."""
    try:
        return msgspec.json.decode((data_dir / STOPPAGES).read_bytes(), type=_Stored).stoppages
    except (OSError, msgspec.DecodeError):
        return []


def write_stoppages(data_dir: Path, stoppages: list[Stoppage]) -> None:
    write_atomic(data_dir / STOPPAGES, msgspec.json.encode(_Stored(stoppages)))
