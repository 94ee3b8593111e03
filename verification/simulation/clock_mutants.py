"""The rules for clocks, each taken out. The schedules of `clocks` must catch each."""

from unittest.mock import patch

from vicinal.replication import retractor
from vicinal.replication.clock import AgreedClock
from vicinal.replication.gateway_clocks import GatewayClocks
from vicinal.replication.replica import Replica
from vicinal.replication.retractor import Retractor
from vicinal.replication.timeline import Timeline


def _union(ours, theirs):
    return tuple(sorted({*ours.retractions, *theirs.retractions}))


def _any_gap_is_a_leap(original=Timeline.undoes_leaps):
    def undoes_leaps(timeline, step_s, restarted):
        leapt = tuple(each._replace(leapt=True) for each in timeline.stretches)
        return original(Timeline(leapt), step_s, restarted)

    return patch.object(Timeline, "undoes_leaps", undoes_leaps)


def _median_is_enough(original=AgreedClock._start):
    def start(clock, middle, voices, kept, monotonic_s):
        return original(clock, middle, voices if middle is None else [middle] * 2, kept, monotonic_s)

    return patch.object(AgreedClock, "_start", start)


MUTANTS = {
    "any gap counts as a leap that was seen": _any_gap_is_a_leap,
    "one node's word is enough to retract": lambda: patch.object(
        AgreedClock, "confirmed_since", lambda *_: True
    ),
    "a starting node believes the median alone": _median_is_enough,
    "a retraction that no majority had is applied late": lambda: patch.object(
        Timeline, "retractions_with", _union
    ),
    "nothing is restored when the clocks return": lambda: patch.object(
        Retractor, "_clocks_returned", lambda *_: False
    ),
    "a mistaken restoration stands": lambda: patch.object(Retractor, "_mistaken_restorations", lambda _: []),
    "a leap keeps the windows that have passed": lambda: patch.object(
        Timeline, "leap_start_s", lambda *_: None
    ),
    "a return while the nodes are stopped goes unseen": lambda: patch.object(
        AgreedClock, "_returned_while_down", lambda *_: False
    ),
    "a return that only gateways saw goes unseen": lambda: patch.object(
        GatewayClocks, "gained_s", lambda *_: 0
    ),
    "a leap begins with the nodes'": lambda: patch.object(GatewayClocks, "jumped_s", lambda *_: 0),
    "reports are taken just before a retraction": lambda: patch.object(AgreedClock, "retracting", False),
    "a retraction's serial does not outweigh its windows": lambda: patch.object(
        retractor, "OUTWEIGHED_MAX", 0
    ),
    "a period is read before a retracted window is back": lambda: patch.object(
        Replica, "_awaits_republishing", lambda *_: False
    ),
}
