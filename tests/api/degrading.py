"""Takes a site's cells out of reach."""

from tests.api.rig import DARK, W, until
from vicinal.core.timing import time_text

FRESH = W + 400
"""The first window that the restarted node is trusted with."""


def degrade(rig):
    rig.cut.add("n3")
    rig.trusted["n2"] = FRESH
    rig.publish([FRESH, FRESH + 1], silent=[DARK])


def at(window):
    return time_text(window * 10)


def ends(stream):
    until(lambda: stream.event()[0] == "unavailable")
    return stream.cursor
