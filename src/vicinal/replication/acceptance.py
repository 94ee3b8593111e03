"""What the nodes tell the operator about the time, and the entry of the chain that accepts it."""

from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from typing import NamedTuple

from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.settings.configuration import TimeEntry
from vicinal.core.timing import FOREVER, Timing, time_text
from vicinal.replication.clock import AGREEMENT_S, AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.messages import Message
from vicinal.replication.timeline import Timeline

SPREAD_S = 120.0
"""Nodes go on by the old time until the entry reaches them, so a retraction reaches this much further."""
SERIALS_PER_RETRACTION = 1000
VOID_MAX = 1 << 31
"""Serials and versions have 32 bits. The other half is left for revisions."""


class AskTime(Message, frozen=True, tag="AskTime"):
    """From the operator. Answered by `TimeView`, which weighs the windows from `first` on."""

    first: int = FOREVER


class TimeView(Message, frozen=True, tag="TimeView"):
    clocks_s: float | None
    """What most nodes' clocks say, if they agree."""
    step_s: float
    """`AgreedClock.refused_s`"""
    witnessed: bool
    """Whether it takes reports."""
    gateways_s: float | None
    """What most gateways' clocks say."""
    newest_window: int
    weight: int
    """The highest sum of those windows' serials in any of its cells."""
    timeline: Timeline


class Step(NamedTuple):
    """From the site's time to that of the nodes' clocks."""

    to_s: float
    by_s: float
    suspect_from_s: int | None

    def misdating(self) -> str:
        """What it means for the results, if the clocks are right."""
        if self.suspect_from_s is None:
            return (
                "no shutdown could hide that error, so they are wrong unless the site first started with it"
            )
        start, end = time_text(self.suspect_from_s), time_text(self.to_s - self.by_s)
        error = f"{abs(self.by_s):.0f} s too {'early' if self.by_s > 0 else 'late'}"
        return f"if they are right, results from {start} to {end} may be dated {error}"


def refused_step(clock: AgreedClock, at_s: float) -> Step | None:
    now_s = clock.now_s(at_s)
    if now_s is None or not (by_s := clock.refused_s):
        return None
    to_s = now_s + (by_s if clock.witnessed else 0.0)
    return Step(to_s, by_s, clock.timeline.suspect_from_s(by_s, to_s))


def newest_window(states: Iterable[DurableState]) -> int:
    """The newest with a value or a vote."""
    return max((max([each.newest_window, *each.votes]) for each in states), default=-1)


async def view(
    clock: AgreedClock,
    states: Collection[DurableState],
    asked: AskTime,
    floor: Callable[[int], int] = lambda _: 0,
) -> TimeView:
    """`floor` gives a window's highest `serial_floor` in any cell."""
    weight = 0
    for state in states:
        with suppress(Unavailable):  # The cell's other replicas weigh it too.
            serials = await state.read(state.store.serials(asked.first, FOREVER))
            weight = max(weight, sum(max(serial, floor(window)) for window, serial in serials.items()))
    at_s = monotonic_s()
    step, gateways = refused_step(clock, at_s), clock.gateway_time(at_s)
    return TimeView(
        step.to_s if step else clock.now_s(at_s),
        step.by_s if step else 0.0,
        clock.vouched_s(at_s) is not None,
        gateways and gateways[0],
        newest_window(states),
        weight,
        clock.timeline,
    )


def step_of(views: Collection[TimeView]) -> Step:
    """The step that most nodes see. It may have no length. Raises unless it can be accepted."""
    voices = [each for each in views if each.witnessed] or views
    steps = [
        Step(each.clocks_s, each.step_s, each.timeline.suspect_from_s(each.step_s, each.clocks_s))
        for each in voices
        if each.clocks_s is not None
    ]
    if not steps:
        raise Unavailable("the nodes' clocks do not agree on a time; set them, and see `vicinal status`")
    step = sorted(steps, key=lambda each: abs(each.by_s))[len(steps) // 2]
    errors_s = [each.gateways_s - each.clocks_s for each in voices if each.gateways_s and each.clocks_s]
    if step.by_s and errors_s and all(abs(each + step.by_s) <= AGREEMENT_S < abs(each) for each in errors_s):
        raise InputError(
            f"the nodes' clocks have jumped by {step.by_s:+.0f} s, but the gateways still have the site's "
            "time, and would withhold all readings; set the clocks that are wrong first"
        )
    return step


def entry_for(
    views: Collection[TimeView], timing: Timing, windows: range | None, recuts: Collection[int] = ()
) -> TimeEntry:
    """Accepts the nodes' clocks, and retracts those of `windows` that exist. The views must weigh them.

    `recuts` are the first windows of the plans.
    """
    step = step_of(views)
    if windows is None:
        return TimeEntry(step.to_s, step.by_s)
    last_s = max(step.to_s - step.by_s, *(timing.close_s(each.newest_window) for each in views))
    if (end := min(windows.stop, timing.window_at(last_s + SPREAD_S) + 1)) <= windows.start:
        return TimeEntry(step.to_s, step.by_s)
    plans = 1 + len({first for first in recuts if windows.start < first < end})
    if (void := outweighing_serial(views, plans)) > VOID_MAX:
        raise InputError(
            "nothing is changed: these windows have been retracted so often that their versions would "
            "overflow; give --retract-from a later time, if need be one after the newest window"
        )
    return TimeEntry(step.to_s, step.by_s, (windows.start, end), void)


def outweighing_serial(views: Collection[TimeView], plans: int) -> int:
    """One window of this serial makes up for all that are retracted, in the version of an hour or a day.

    A period adds up one cell of each of their `plans`. It has room for one more, since they are revised
    until the entry arrives.
    """
    earlier = [one.void for each in views for one in each.timeline.retractions]
    held = max([(plans + 1) * max(each.weight for each in views), *earlier])
    return (held // SERIALS_PER_RETRACTION + 2) * SERIALS_PER_RETRACTION
