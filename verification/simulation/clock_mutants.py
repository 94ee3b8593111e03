"""The rules for clocks, each taken out. The schedules of `clocks` must catch each."""

from unittest.mock import patch

from vicinal.replication.clock import AgreedClock
from vicinal.replication.retractor import Retractor
from vicinal.replication.timeline import Timeline


def _union(ours, theirs):
    return tuple(sorted({*ours.retractions, *theirs.retractions}))


MUTANTS = {
    "a retraction that no majority had is applied late": lambda: patch.object(
        Timeline, "retractions_with", _union
    ),
    "nothing is restored when the clocks return": lambda: patch.object(
        Retractor, "_clocks_returned", lambda *_: False
    ),
    "a mistaken restoration stands": lambda: patch.object(Retractor, "_mistaken_restorations", lambda _: []),
    "reports are taken just before a retraction": lambda: patch.object(AgreedClock, "retracting", False),
}
