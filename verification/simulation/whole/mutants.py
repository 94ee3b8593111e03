"""Earlier bugs, each brought back by taking out its fix. The simulation must find each.

A mutant's name is that of the bug's note in `journal/bugs`, unless its docstring says where else to look.
"""

import time
from collections.abc import Callable
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from verification.simulation import clock_mutants
from verification.simulation.whole.shape import Shape
from vicinal.alerts.judging.corrections import Reviewer
from vicinal.alerts.judging.drafts import Drafts
from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import InputError
from vicinal.gateway.spool import spool
from vicinal.publisher import heard
from vicinal.replication.recovery import voting_floor
from vicinal.replication.scheduling import gathering
from vicinal.storage.database import Database, FileDamaged
from vicinal.storage.maintenance import backup


class Mutant(NamedTuple):
    patches: Callable
    faults: tuple[str, ...]
    """Those under which it shows soonest."""
    window_s: int

    def suits(self, shape):
        return shape == Shape(spares=int("replace" in self.faults), window_s=self.window_s)


MUTANTS = {}


def mutant(*faults, times=20, window_s=10):
    def register(function):
        MUTANTS[function.__name__.replace("_", "-")] = Mutant(function, faults * times, window_s)

    return register


@mutant("edit")
def reads_use_the_first_list():
    """They gave another sensor's exact value. See `journal/history-check.md`."""
    index = Catalog.index
    yield patch.object(Catalog, "index", lambda catalog, cell, _: index(catalog, cell, None))


@mutant("clocks-jump", times=1)
def long_leap_leaves_misdated_exact_windows():
    yield clock_mutants.MUTANTS["a jump that the gateways share is followed"]()


@mutant("stall")
def stall_estimates_live_sensors():
    yield patch.object(gathering, "LIVE_S", 600)  # A later fix, which hides it.
    yield patch.object(gathering.Gatherer, "_limit_s", lambda *_: gathering.RECONNECT_UNTIL_S)


@mutant("damage")
def damaged_file_gives_500():
    yield patch.object(FileDamaged, "__reduce__", Exception.__reduce__)


@mutant("kill")
def one_broken_sensor_opens_alert():
    def no_room(*given, oddest=heard._oddest):
        sensors, shifts = oddest(*given)
        return sensors, 0 * shifts

    yield patch.object(heard, "_oddest", no_room)
    yield patch.object(heard, "_doubted", lambda indices, *_: np.zeros((indices.totals, 2)))


@mutant("replace", *["restore"] * 9)
def restore_refuses_a_replaced_nodes_backup():
    def cells_for(site, name, folder, manifest):
        if cells := [cell.id for cell in site.cells_of(name) if cell.id in manifest.cells]:
            return cells
        raise InputError(f"{folder} has none of the cells of {name}")

    yield patch.object(backup, "_cells_for", cells_for)


@mutant("gateway-clocks")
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


@mutant("second-restarts")
def hold_over_missed_window_is_late():
    yield patch.object(Drafts, "fill", lambda *_: False)


@mutant("slow-disks", "blackout")
def spell_in_missed_windows_waits_for_late_data():
    touch = Reviewer.touch
    yield patch.object(
        Reviewer, "touch", lambda self, first, last, now, urgent=False: touch(self, first, last, now)
    )


@mutant("blackout", window_s=60)
def long_window_restart_stops_publishing():
    yield patch.object(voting_floor, "MARGIN_S", voting_floor.MARGIN_S + 60)


@mutant("blackout")
def nothing_is_synced():
    """No release had this one. It shows that the power cuts bite, which `vicinal chaos` cannot."""
    writing = Database.writing
    yield patch.object(Database, "writing", lambda database, synced=True: writing(database, False))
