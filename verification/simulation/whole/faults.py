"""The faults of `vicinal chaos`, and those that only the simulation has."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from verification.simulation.whole.system import programs
from vicinal.core import levels
from vicinal.replication.recovery.voting_floor import MARGIN_S
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.testing.chaos import fault_shim, run
from vicinal.testing.chaos.cluster import SIDES, between
from vicinal.testing.chaos.faults import archive, catalog, healing, operations
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.network import CUT, Condition

JOINING_S = 5
LONG_OUTAGE_S = 65, 85
OVERLAP_S = 15, 45
"""The least and the most that overlapping faults go on."""
LONG_KINDS = ["overlap"] * 4 + ["second-restarts"] * 2 + ["long-outage"]
"""These begin only while there is time to judge their end."""
LONG_SHARE, FEATURE_SHARE = 0.35, 0.4
"""Of the faults: the long ones, and those of spares, zones, recuts or the archive."""


def kinds(shape, chance, end_s):
    """An endless order of faults. A storm is left out, since computing takes no time here."""
    common = [kind for kind in catalog.DECK if kind != "storm"] + ["roll", "reimage", *catalog.DATAGRAM_KINDS]
    of_level_1 = list(run.RECUTS * shape.recuts)
    of_level_2 = [
        *run.REPLACEMENTS * 2 * bool(shape.spares),
        *["zone"] * 3 * shape.zones,
        *(of_store := catalog.STORE_KINDS * shape.archive),
    ]

    def draw(features):
        share = chance.random()
        if share < LONG_SHARE and time.time() + LONG_OUTAGE_S[1] + 4 * shape.window_s < end_s:
            return chance.choice(LONG_KINDS)
        return chance.choice(features if features and share > 1 - FEATURE_SHARE else common)

    if shape.old_release:
        yield from ("upgrade", "finish-upgrade")  # The first does nothing if Git lacks that release.
    elif shape.upgrade:
        yield from (draw(of_level_1 + of_store * (shape.old_level > 1)) for _ in range(chance.randrange(3)))
        yield "finish-upgrade"
    if shape.upgrade and shape.spares:
        yield "add-spare"
    while True:
        yield draw(of_level_1 + of_level_2)


def add_spare(s):
    start_s = operations._await_plan(s)
    options = ("--add-spare", *loopback_addresses(1), "--replace-after", healing.REPLACE_AFTER_S)
    fault = operations._changed(s, start_s, operations.run_command("apply", s.cluster.site.path, *options))
    time.sleep(JOINING_S)  # The nodes make it a registrar, which the operator's folder then fetches.
    return operations._changed(s, start_s, fault.stuck or operations._apply(s))


def finish_upgrade(s):
    """It returns at once, so the next faults strike around the first window of the new level."""
    start_s = time.time()
    if s.cluster.site.level == levels.NEWEST:
        return Fault("", start_s, start_s)
    operations._await_plan(s)
    lacks_archive = s.store and s.cluster.site.level < 2
    failure = operations.run_command("upgrade", s.cluster.site.path, "--finish")
    if lacks_archive and not failure:
        archive.configure(s.cluster.site.path, s.store)
        failure = operations.run_command("apply", s.cluster.site.path)
    s.cluster.follow_site()
    return Fault(s.kind, start_s, time.time(), stuck=failure, note=f"level {s.cluster.site.level}")


def long_outage(s):
    """Long enough that districts turn dark, and that whole alerts come and go unseen."""
    s.length_s = s.random.uniform(*LONG_OUTAGE_S)
    return s.random.choice(
        (*[catalog.two_full_disks] * 2, catalog.lose_two, catalog.split, catalog.blackout)
    )(s)


def back_at_a_close(s):
    """All nodes miss two windows, and are back just before the next closes, which may complete a hold."""
    cluster = s.cluster
    s.await_phase(s.window_s - 1)
    cluster.supervisor.signal(cluster.nodes, signal.SIGKILL)
    s.length_s = 2 * s.window_s + 1 - s.random.uniform(1, 5)
    fault = s.last(cluster.nodes, majority=False)
    for node in cluster.nodes:
        cluster.start_node(node)
    return fault


def second_restarts(s):
    """One replica is dead or cut off for long. Meanwhile a second crashes or stops cleanly, and returns."""
    cluster, chance, began_s = s.cluster, s.random, time.time()
    away, second = healing._two_replicas(s)
    way, cleanly = chance.choice(healing.WAYS), chance.random() < 0.5
    healing._take_away(cluster, [away], way)
    time.sleep(chance.uniform(0, s.window_s))
    s.await_moment()
    stop_s = time.time()
    if cleanly:
        cluster.processes(second)[0].send_signal(signal.SIGTERM)
        cluster.processes(second)[0].wait()
    cluster.kill_node(second)
    facts = {"majority": False, "may_acknowledge": len(cluster.nodes) > 3, "began_s": began_s}
    fault = s.last(
        cluster.nodes, note=f"{away} {way}, {second} {'stopped' if cleanly else 'killed'}", **facts
    )
    cluster.start_node(second)
    time.sleep(chance.choice((5, 20, 45)))
    healing._bring_back(cluster, [away])
    cluster.network.heal()
    unvouched_s = stop_s, fault.end_s + max(programs.START_S) + MARGIN_S
    return replace(fault, undone_s=time.time(), unvouched_s=unvouched_s if cleanly else None)


class Overlap:
    """Faults begin and end at random, none waiting for another, and an edit may be made meanwhile.

    They stay within the fault model: only one node loses its disk, and only one has a wrong clock. Where
    spares may replace a node, that counts as the lost disk.
    """

    def __init__(self, nemesis):
        self._nemesis, self._cluster, self._random = nemesis, nemesis.cluster, nemesis.random
        self._forgetful, self._mistimed = self._random.choices(self._cluster.nodes, k=2)

    def run(self):
        s, cluster, chance = self._nemesis, self._cluster, self._random
        steps = [self._kill, self._stop, self._restart, self._pause, self._impair, self._slow_disk]
        steps += [self._set_clock, self._restart_gateways, self._kill_child]
        steps += [self._lose_disk] * (not cluster.site.newest.pool.spares) + [self._fail_store] * bool(
            s.store
        )
        steps = chance.choices(steps, k=6) + [self._revive] * 3 + [self._heal]
        start_s, gap_s, editing = operations._await_plan(s), chance.choice((0.3, 1, 3)), None
        until_s = start_s + chance.uniform(*OVERLAP_S)
        edit_s = chance.uniform(start_s, start_s + 2 * (until_s - start_s))
        with ThreadPoolExecutor() as operator:
            while time.time() < until_s:
                step, node = chance.choice(steps), chance.choice(cluster.nodes)
                print(f"{time.time():.3f} {step.__name__.strip('_')}", step(node) or node)
                if time.time() > edit_s and not editing:
                    editing = operator.submit(operations._apply, s, *operations._edited_list(s))
                time.sleep(min(chance.expovariate(1 / gap_s), 5))
            for node in cluster.nodes:
                self._revive(node)
            self._heal(None)
            facts = {"majority": False, "may_acknowledge": True}
            fault = Fault(s.kind, start_s, time.time(), tuple(cluster.nodes), **facts)
            self._await_stops()
        if not editing:
            return fault
        while (failure := operations._apply(s)) and time.time() < fault.end_s + operations.START_S:
            time.sleep(1)
        cluster.follow_site()
        return replace(fault, confirmed_s=time.time(), stuck=failure, note=editing.result() or "applied")

    def _await_stops(self):
        """A node that was told to stop may only now be doing so."""
        for _ in range(20):
            time.sleep(0.5)
            for node in self._cluster.nodes:
                self._cluster.start_node(node)

    def _kill(self, node):
        self._cluster.kill_node(node)

    def _stop(self, node):
        for process in self._cluster.processes(node)[:1]:
            process.send_signal(signal.SIGTERM)

    def _restart(self, node):
        self._cluster.restart_node(node)

    def _pause(self, node):
        self._cluster.pause_node(node)

    def _kill_child(self, node):
        if children := self._cluster.processes(node)[1:]:
            self._random.choice(children).kill()

    def _impair(self, node):
        chance, ways = self._random, between([node], [*self._cluster.nodes, *SIDES])
        ways = chance.sample(ways, chance.randint(1, len(ways)))
        condition = chance.choice((CUT, CUT, Condition(loss=0.2), Condition(delay_s=0.5)))
        self._cluster.network.impair(ways, condition)
        return f"{ways} {condition}"

    def _slow_disk(self, node):
        self._cluster.dials[node][fault_shim.SYNC_S] = self._random.choice((0.1, 0.5, 3))

    def _set_clock(self, _):
        error_s = self._random.choice((0, self._nemesis.clock_error_s()))
        self._cluster.dials[self._mistimed][fault_shim.CLOCK_S] = error_s
        return f"{self._mistimed} by {error_s:+} s"

    def _restart_gateways(self, _):
        self._cluster.restart_gateways(self._cluster.few)
        return " ".join(self._cluster.few)

    def _lose_disk(self, _):
        cluster, node, copies = self._cluster, self._forgetful, self._nemesis.copies
        cluster.kill_node(node)
        old, copies[node] = self._random.choice((copies.get(node), None)), cluster.copy_disk(node)
        cluster.replace_disk(node, old)
        cluster.start_node(node)
        return f"{node}, for an {'old' if old else 'empty'} one"

    def _fail_store(self, _):
        self._nemesis.store.kill()
        return "down"

    def _revive(self, node):
        self._cluster.dials[node][fault_shim.SYNC_S] = self._cluster.dials[node][fault_shim.CLOCK_S] = 0
        self._cluster.resume_node(node)
        self._cluster.start_node(node)

    def _heal(self, _):
        self._cluster.network.heal(reset=self._random.random() < 0.3)
        if self._nemesis.store:
            self._nemesis.store.start()
        return "all links"


STRIKES = catalog.STRIKES | {
    "long-outage": long_outage,
    "add-spare": add_spare,
    "back-at-a-close": back_at_a_close,
    "second-restarts": second_restarts,
    "finish-upgrade": finish_upgrade,
    "overlap": lambda s: Overlap(s).run(),
}
