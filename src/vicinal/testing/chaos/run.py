"""One run on this machine: a city under load, one fault after another, and the verdict."""

import itertools
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path

import msgspec

from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import Timing
from vicinal.live.harness import PoolOptions
from vicinal.site import paths
from vicinal.synth.city import SENSORS_PER_GATEWAY
from vicinal.testing.chaos import city
from vicinal.testing.chaos.checkers.checker import judge
from vicinal.testing.chaos.checkers.verdict import Verdict
from vicinal.testing.chaos.cluster import NODE_COMMAND, Cluster
from vicinal.testing.chaos.faults import archive, catalog, grey, healing
from vicinal.testing.chaos.history import FAULTS, Fault, add_fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.minio import Minio

RECOVERY_S = 90.0
LATE_START_S = 15.0
CLOSING_WINDOWS = 2
"""No fault begins in the last few."""
REPLACEMENTS = ("replace", "replaced-returns", "replace-unwritable")
SLOW_KINDS = {
    "blackout": 3,
    "kill-in-backlog": 3,
    "split": 2,
    "slow-disks": 2,
    "lose-two": 2,
    "two-full-disks": 2,
    "kill-donor": 2,
    "fast-clock-one-down": 6,
    "restore-all": 3,
    "slow-node": 3,
    "storm": 2,
    "clocks-jump": 4,
    **dict.fromkeys(("stall", "boot-two-wrong-clocks", "clocks-leap", "blackout-in-edit"), 4),
    **dict.fromkeys(("edit", "edit-one-down"), 4),
    **dict.fromkeys(("add-nodes", "retire-node", "recut", "kill-in-change"), 8),
}
"""How many more windows these need, for their end to be judged,"""
FIXED_S = {
    "store-slow": 30,
    "kill-in-eviction": 60,
    "slow-disks": catalog.SLOW_DISKS_S,
    "clocks-leap": 50,
    "blackout-in-edit": 35,
    **dict.fromkeys(("stall", "boot-two-wrong-clocks", "edit", "edit-one-down"), 20),
    "zone": healing.REPLACE_AFTER_S + healing.OUTLAST_S,
    **dict.fromkeys((*REPLACEMENTS, "no-disk-writes"), healing.REPLACE_AFTER_S + 50),
    "heir-fails": 2 * healing.REPLACE_AFTER_S + 50,
    **dict.fromkeys(grey.KINDS, grey.NEEDED_S),
}
"""and how many more seconds."""
ROLLS, RESTART_S = ("roll", "reimage", "upgrade"), 8
"""These need so many seconds for each node."""
RECUTS = ("add-nodes", "retire-node", "kill-in-change", "recut", "retire-node", "kill-in-change")
FAULTS_BETWEEN_RECUTS = 3

Strikes = Mapping[str, catalog.Strike]


@dataclass(frozen=True)
class Trial:
    gateways: int = 40
    minutes: float = 10.0
    seed: int = 0
    reads: float = 40.0
    kinds: Sequence[str] = ()
    """Taken in turn. By default every kind is, in an order that the seed picks."""
    window_s: int = 10
    history: int | None = None
    node_command: Sequence[str] = NODE_COMMAND
    nodes: int = 3
    cells: int = 1
    """At the start, rounded as by `vicinal init`."""
    recuts: bool = False
    """Whether every fourth step adds or retires nodes, or cuts the city anew."""
    old_release: Sequence[str] = ()
    """The `vicinal` command of the level before this one. The nodes run it until the fault `upgrade`."""
    zones: bool = False
    """Whether the nodes are dealt to three zones. The fault `zone` implies it."""
    spares: int = 0
    """Beside the `nodes`. A fault that replaces a node implies one for each zone."""
    archive: bool = False
    """Whether the nodes evict their history to an S3 store. A fault of the store implies it."""
    mixed: bool = False
    """Whether the city has evidence, slow sensors, means over periods and humidity terms too."""
    grey: bool = False
    """Whether the faults are the grey ones, in place of the usual deck."""

    def __post_init__(self) -> None:
        if bool(self.old_release) != ("upgrade" in self.kinds):
            raise InputError("--fault upgrade and --upgrade-from go together")
        if unknown := set(self.kinds) - set(catalog.STRIKES):
            raise InputError(f"there is no fault {min(unknown)!r}; choose from {', '.join(catalog.STRIKES)}")
        if (self.has_zones or self.spare_count) and (
            self.recuts or self.old_release or set(self.kinds) & set(RECUTS)
        ):
            raise InputError("zones and spares do not go with recuts or upgrades; make two runs")
        if self.has_store and not shutil.which("minio"):
            raise InputError("the faults of the archive need the S3 server `minio` on the PATH")
        if self.has_zones and self.spares % len(healing.ZONES):
            raise InputError("give each of the three zones equally many spares")

    @property
    def has_store(self) -> bool:
        return self.archive or not set(self.kinds).isdisjoint(catalog.STORE_KINDS)

    @property
    def is_shaped(self) -> bool:
        """Whether links are shaped packet by packet, for which the run needs a network of its own."""
        return self.grey or not set(self.kinds).isdisjoint(grey.SHAPED_KINDS)

    @property
    def has_zones(self) -> bool:
        return self.zones or "zone" in self.kinds

    @property
    def spare_count(self) -> int:
        needed = len(healing.ZONES) if self.has_zones else 1
        if "heir-fails" in self.kinds:
            return max(self.spares, 2 * needed)
        return self.spares or (
            needed if any(kind in (*REPLACEMENTS, "no-disk-writes") for kind in self.kinds) else 0
        )

    def pool(self) -> PoolOptions:
        names = itertools.cycle(healing.ZONES if self.has_zones else ())
        zones = list(itertools.islice(names, self.nodes + self.spare_count))
        if not self.spare_count:
            return {"zones": zones}
        return {"zones": zones, "spares": self.spare_count, "replace_after_s": healing.REPLACE_AFTER_S}


def run(trial: Trial, folder: Path, say: Callable[[str], None] = lambda _: None) -> Verdict:
    """`folder` is new or empty, and is left holding the site, its logs and the record."""
    prepare(trial, folder, levels.NEWEST - 1 if trial.old_release else levels.NEWEST)
    store = Minio(folder / paths.DATA / "store" / "minio") if trial.has_store else None
    if store:
        archive.configure(folder, store)
    with (
        store or nullcontext(),
        Cluster(folder, trial.node_command, trial.old_release, trial.is_shaped) as cluster,
    ):
        ended = play(Nemesis(cluster, trial.seed, store), _kinds(trial), catalog.STRIKES, trial.reads, say)
    say("Judging the record.")
    return judge(folder, [cluster.records], cluster.records / FAULTS, ended)


def prepare(trial: Trial, folder: Path, level: int) -> None:
    city.prepare(
        folder,
        trial.gateways,
        trial.minutes,
        trial.seed,
        Timing(trial.window_s),
        trial.nodes + trial.spare_count,
        max(trial.history or 0, archive.HISTORY) if trial.has_store else trial.history,
        trial.gateways * SENSORS_PER_GATEWAY // trial.cells + 1 if trial.cells > 1 else None,
        level=level,
        mixed=trial.mixed,
        **trial.pool(),
    )


def play(
    nemesis: Nemesis, kinds: Iterator[str], strikes: Strikes, reads_per_s: float, say: Callable[[str], None]
) -> list[str]:
    """Starts the city, strikes it, and lets it settle. Returns the processes that ended unasked."""
    cluster, story = nemesis.cluster, nemesis.cluster.story
    say(f"Warming up. Faults begin in {story.at_s(1) - time.time():.0f} s.")
    cluster.reserve_ports(cluster.gateways)
    cluster.warm(cluster.nodes)
    nemesis.copies = {node: cluster.copy_disk(node) for node in cluster.nodes}
    nemesis.first_copies = {node: cluster.copy_disk(node) for node in cluster.nodes if nemesis.store}
    cluster.start_sensors(cluster.gateways)
    cluster.start_nodes(cluster.nodes)
    cluster.start_readers(reads_per_s)
    cluster.wait_ready(cluster.nodes)
    if ended := cluster.unasked_endings():
        raise Unavailable(f"the city did not start: {ended[0]}")
    cluster.kill_dark()
    (cluster.records / FAULTS).touch()
    _await_calm(cluster, say)
    for fault in _strike(cluster, nemesis, kinds, strikes):
        add_fault(cluster.records / FAULTS, fault)
        say(_describe(fault, story.start_s))
    say("Letting the nodes settle, and reading everything again.")
    cluster.finish()
    return cluster.unasked_endings()


def _kinds(trial: Trial) -> Iterator[str]:
    chance, recuts = random.Random(trial.seed), itertools.cycle(RECUTS)
    deck = [
        *(grey.KINDS if trial.grey else catalog.DECK),
        *(["zone"] * 3 if trial.has_zones else []),
        *(REPLACEMENTS * 2 if trial.spares else ()),
    ]
    if trial.spares:
        deck.append("no-disk-writes")
    if trial.spares > 1 and not trial.has_zones:
        deck.append("heir-fails")
    if trial.has_store:
        deck += catalog.STORE_KINDS * 2
    decks = (trial.kinds or chance.sample(deck, len(deck)) for _ in itertools.count())
    for number, kind in enumerate(itertools.chain.from_iterable(decks)):
        if trial.recuts and number % FAULTS_BETWEEN_RECUTS == 0:
            yield next(recuts)
        yield kind


def _strike(cluster: Cluster, nemesis: Nemesis, kinds: Iterator[str], strikes: Strikes) -> Iterator[Fault]:
    """Injects the faults in turn. Each waits for the nodes to catch up, but not for a new window."""
    for kind in kinds:
        left = (cluster.story.end_s - time.time()) / nemesis.window_s - CLOSING_WINDOWS
        if left < 0:
            return
        nemesis.prepare(kind)
        nemesis.await_moment()
        needed_s = RESTART_S * len(cluster.nodes) if kind in ROLLS else FIXED_S.get(kind, 0)
        if left < SLOW_KINDS.get(kind, 0) + needed_s / nemesis.window_s:
            continue
        cluster.check_jobs()
        began_s = time.time()
        struck = strikes[kind](nemesis)
        *earlier, fault = struck if isinstance(struck, list) else [struck]
        yield from earlier
        stuck, endings = _recover(cluster)
        recovered_s = time.time()
        if fault.kind:
            yield msgspec.structs.replace(
                fault,
                began_s=fault.began_s or max(began_s, fault.start_s - 1.0),
                recovered_s=recovered_s,
                stuck=stuck or fault.stuck,
                note="; ".join(filter(None, [fault.note, *endings])),
            )
        if stuck:
            return


def _await_calm(cluster: Cluster, say: Callable[[str], None]) -> None:
    """Says what held up the first fault, since a run with too few of them proves nothing."""
    troubles = Counter[str]()
    _, endings = _recover(cluster, troubles)
    if (late_s := time.time() - cluster.story.start_s) > LATE_START_S:
        causes = [*endings, *(f"{trouble} ({times} times)" for trouble, times in troubles.most_common(3))]
        say(
            f"Faults begin {late_s:.0f} s into the run: {', '.join(causes) or 'a node was slow to be ready'}."
        )


def _recover(cluster: Cluster, troubles: Counter[str] | None = None) -> tuple[str, list[str]]:
    """What is still wrong when patience ends, if anything, and which nodes had to be started again."""
    until_s, endings, calm = time.time() + RECOVERY_S, list[str](), 0
    while True:
        endings += cluster.revive()
        unhealthy = cluster.unhealthy()
        if unhealthy and troubles is not None:
            troubles[unhealthy] += 1
        calm = 0 if unhealthy else calm + 1
        if calm == 3 or time.time() > until_s:
            return unhealthy, endings[:3]
        time.sleep(0.3)


def _describe(fault: Fault, start_s: float) -> str:
    what = " ".join([fault.kind, *fault.nodes]) + (f" ({fault.note})" if fault.note else "")
    after = fault.stuck or f"recovered in {(fault.recovered_s or 0) - fault.end_s:.1f} s"
    return f"{fault.start_s - start_s:7.1f} s  {what} for {fault.end_s - fault.start_s:.1f} s; {after}"
