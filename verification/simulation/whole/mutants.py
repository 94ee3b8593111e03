"""Earlier bugs, each brought back by taking out its fix. The simulation must find each.

A mutant's name is that of the bug's note in `journal/bugs`, unless its docstring says where else to look.
"""

import time
from collections.abc import Callable
from typing import NamedTuple
from unittest.mock import patch

from verification.simulation import clock_mutants
from verification.simulation.whole.outcome import Schedule, run
from verification.simulation.whole.shape import Shape
from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import InputError
from vicinal.gateway.spool import spool
from vicinal.gateway.uplink.transport_choice import TransportChoice, Via
from vicinal.node.alerting.stoppages import StoppageWatch
from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.replication.recovery import voting_floor
from vicinal.storage.database import Database
from vicinal.storage.maintenance import restore
from vicinal.testing.chaos.checkers.verdict import Promise


class Mutant(NamedTuple):
    name: str
    patches: Callable
    breaks: Promise
    faults: tuple[str, ...]
    shape: Shape
    """With these two it shows soonest."""

    def violation(self, seed):
        """How it broke its promise in this seed's schedule, if it did."""
        outcome = run(Schedule(seed, self.shape, self.faults, self.name))
        return next((each for each in outcome.violations if each.startswith(self.breaks)), None)


MUTANTS = {}


def mutant(breaks, faults, **shape):
    def register(function):
        name = function.__name__.replace("_", "-")
        MUTANTS[name] = Mutant(name, function, breaks, tuple(faults), Shape(**shape))

    return register


@mutant(Promise.ONCE, ["edit"], windows=11)
def reads_use_the_first_list():
    """They gave another sensor's exact value. See `journal/history-check.md`."""
    index = Catalog.index
    yield patch.object(Catalog, "index", lambda catalog, cell, _: index(catalog, cell, None))


@mutant(Promise.HEARD, ["block-datagrams"], windows=8)
def hedges_go_as_datagrams_too():
    """HTTPS is then only the last resort. See `journal/datagrams.md`."""
    yield patch.object(TransportChoice, "for_hedge", lambda _, replica, *__: [(replica, Via.BEST)])


@mutant(Promise.HEARD, ["block-datagrams"], windows=8, large=True)
def nodes_do_not_wait_for_hedges():
    """See `journal/datagrams.md`."""
    yield patch.object(DatagramServer, "hedge_s", lambda *_: 0.0)


@mutant(Promise.TRUE, ["clocks-jump"], windows=10)
def long_leap_leaves_misdated_exact_windows():
    yield clock_mutants.MUTANTS["a jump that the gateways share is followed"]()


@mutant(Promise.RECOVERS, ["replace", *["restore"] * 30], spares=1)
def restore_refuses_a_replaced_nodes_backup():
    def cells_for(site, name, folder, manifest):
        if cells := [cell.id for cell in site.cells_of(name) if cell.id in manifest.cells]:
            return cells
        raise InputError(f"{folder} has none of the cells of {name}")

    yield patch.object(restore, "_cells_for", cells_for)


@mutant(Promise.ONCE, ["gateway-clocks"] * 20)
def leap_deletes_a_gateways_delivered_reports():
    """Late readings then have nothing to join. See `journal/history-check.md`."""

    def tidy(self, sound=spool.Spool.tidy):
        for number, segment in list(self._segments.items()):
            if (
                spool._is_done(segment)
                and time.time() > 10 * (number + 1) * spool.SEGMENT_WINDOWS + spool.KEEP_S
            ):
                self._delete(number)
        sound(self)

    yield patch.object(spool.Spool, "tidy", tidy)


@mutant(Promise.RESUMES, ["blackout"] * 3, window_s=60, windows=9)
def long_window_restart_stops_publishing():
    yield patch.object(voting_floor, "MARGIN_S", voting_floor.MARGIN_S + 60)


@mutant(Promise.ALERTS, ["long-outage"] * 3)
def dark_alert_vanishes():
    """Each node served its own file of stopped cells. See `journal/lost-cells.md`."""

    async def known(watch):
        return watch._saved

    yield patch.object(StoppageWatch, "known", known)


@mutant(Promise.VERSION, ["blackout"] * 20)
def nothing_is_synced():
    """No release had this one. It shows that the power cuts bite, which `vicinal chaos` cannot."""
    writing = Database.writing
    yield patch.object(Database, "writing", lambda database, synced=True: writing(database, False))
