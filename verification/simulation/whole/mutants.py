"""Earlier bugs, each brought back by taking out its fix. The simulation must find each.

A mutant's name is that of the bug's note in `journal/bugs`, unless its docstring says where else to look.
"""

from collections.abc import Callable
from typing import NamedTuple
from unittest.mock import patch

from verification.simulation import clock_mutants
from vicinal.alerts.notify.snapshot import Snapshot
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import Coordinator
from vicinal.core.errors import InputError
from vicinal.node import node
from vicinal.publisher import heard
from vicinal.replication.scheduling import gathering
from vicinal.storage.database import Database, FileDamaged
from vicinal.storage.maintenance import backup


class Mutant(NamedTuple):
    patch: Callable
    faults: tuple[str, ...]
    """Those under which it shows soonest."""

    def suits(self, shape):
        return not shape.upgrade and bool(shape.spares) == ("replace" in self.faults)


MUTANTS = {}


def mutant(*faults):
    def register(function):
        MUTANTS[function.__name__.replace("_", "-")] = Mutant(function, faults)

    return register


@mutant("edit")
def reads_use_the_first_list():
    """They gave another sensor's exact value. See `journal/history-check.md`."""
    index = Catalog.index
    return patch.object(Catalog, "index", lambda catalog, cell, _: index(catalog, cell, None))


@mutant("clocks-jump")
def long_leap_leaves_misdated_exact_windows():
    return clock_mutants.MUTANTS["a jump that the gateways share is followed"]()


@mutant("roll")
def restarted_node_is_safe_to_stop_too_soon():
    """The next was stopped before readers had found it again. See commit 2c0c5c8c."""
    return patch.object(node, "RETURN_S", 0.0)


@mutant("stall")
def stall_estimates_live_sensors():
    return patch.object(gathering.Gatherer, "_limit_s", lambda *_: gathering.RECONNECT_UNTIL_S)


@mutant("isolate")
def cut_off_node_fires_resolved_alert_again():
    return patch.object(Snapshot, "is_newest", Snapshot.is_fresh)


@mutant("damage")
def damaged_file_gives_500():
    return patch.object(FileDamaged, "__reduce__", Exception.__reduce__)


@mutant("kill")
def one_broken_sensor_opens_alert():
    def no_room(*given, oddest=heard._oddest):
        sensors, shifts = oddest(*given)
        return sensors, 0 * shifts

    return patch.object(heard, "_oddest", no_room)


@mutant("replace")
def reads_crash_after_hand_over():
    def sources(self, cell, turn=0, sound=Coordinator._sources):
        replicas = self._catalog.site.cell(cell).replicas
        if cell in self._first_choice and self._name not in replicas:
            replicas.index(self._first_choice[cell][0])
        return sound(self, cell, turn)

    return patch.object(Coordinator, "_sources", sources)


@mutant("replace", *["restore"] * 9)
def restore_refuses_a_replaced_nodes_backup():
    def cells_for(site, name, folder, manifest):
        if cells := [cell.id for cell in site.cells_of(name) if cell.id in manifest.cells]:
            return cells
        raise InputError(f"{folder} has none of the cells of {name}")

    return patch.object(backup, "_cells_for", cells_for)


@mutant("blackout")
def nothing_is_synced():
    """No release had this one. It shows that the power cuts bite, which `vicinal chaos` cannot."""
    writing = Database.writing
    return patch.object(Database, "writing", lambda database, synced=True: writing(database, False))
