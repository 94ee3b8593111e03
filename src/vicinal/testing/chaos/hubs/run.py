"""One run on this machine: the country, one fault after another, the edits, and the verdict."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client import Client
from vicinal.core.errors import InputError, Unavailable, VicinalError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.timing import DEADLINE_S, Timing
from vicinal.live.country import DEVICES, PATIENCE_S, LiveCountry, prepare
from vicinal.live.field.devices import Script, Sent, read_record
from vicinal.live.schedule import sleep_until
from vicinal.recording.sensors import write_sensors
from vicinal.site import paths
from vicinal.site.auth.grants import Role
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.hub_file import HubFile
from vicinal.site.provisioning.bundle import bundle
from vicinal.synth.country import KINDS, Network
from vicinal.testing.chaos import network
from vicinal.testing.chaos.checkers.verdict import Broken, Findings, KindResult, Promise, Verdict
from vicinal.testing.chaos.faults.operations import run_command
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.hubs import grey, ledger

HUB_KINDS = "hub-kill", "hub-wipe", "hub-pause", "hub-cut"
NODE_KINDS = "kill", "wipe", "pause"
GREY_KINDS = "hub-slow-disk", "hub-starve", "hub-lossy", "hub-clock", "slow-disk", "starve"
ROLL = "roll"
"""As in an upgrade, each node and hub is restarted in turn, as soon as it is safe to stop."""
SITE_KINDS = "blackout", "restore-all"
"""These are used only if they are named. No window is due until the nodes have recovered."""
KINDS_OF_FAULT = *HUB_KINDS, *NODE_KINDS, *GREY_KINDS, ROLL, *SITE_KINDS
PERIOD_WINDOWS = (0.2, *[1, 2, 3, 6, 6] * 20)
"""Each device sends with one of these periods."""
SPARE_SHARE, EDITED_SHARE, EDIT_WINDOWS = 0.02, 0.005, 4
"""So many devices are off the list at first, and so many are added, retired and moved by each edit."""
MOVE_DEGREES = 0.05
RECUT_IN_S = 10
SETTLING_S = 3, 12, 15
"""The last late messages are revised in within these pauses, after each of which it reads everything."""


@dataclass(frozen=True)
class Trial:
    devices: int
    minutes: float = 10.0
    seed: int = 0
    kinds: Sequence[str] = ()
    """Taken in turn. By default every kind is, in an order that the seed picks."""
    window_s: int = 10
    cells: int = 1
    broker: str = ""
    recuts: bool = False

    def __post_init__(self) -> None:
        if unknown := set(self.kinds) - {*KINDS_OF_FAULT}:
            choices = ", ".join(KINDS_OF_FAULT)
            raise InputError(f"with --devices there is no fault {min(unknown)!r}; choose from {choices}")


class _Window(NamedTuple):
    close_s: int
    wait_s: float
    unheard: float


def run(trial: Trial, folder: Path, say: Callable[[str], None] = lambda _: None) -> Verdict:
    """`folder` is new or empty, and is left holding the site, its logs and the record."""
    timing = Timing(trial.window_s, trial.window_s)
    periods_s = tuple(max(round(each * trial.window_s), 1) for each in PERIOD_WINDOWS)
    devices = Network(trial.devices, periods_s=periods_s, hubs=True)
    script = Script(
        devices,
        trial.seed,
        0,
        0,
        by_mqtt=0.7,
        undated=0.4,
        repeated=0.03,
        late=0.02,
        late_s=2.5 * trial.window_s,
    )
    editor = _Editor(script.country().city, trial)
    cell_sensors = len(editor.whole) // trial.cells + 1 if trial.cells > 1 else CELL_SENSORS
    site, links = prepare(folder, editor.city(), timing, cell_sensors), network.Network(trial.seed)
    country = grey.DialledCountry if set(trial.kinds) & {*GREY_KINDS} else LiveCountry
    with country(site) as live, ThreadPoolExecutor() as pool, closing(links):
        _start(live, links, trial.broker)
        first = timing.window_at(time.time() + 3) + 1
        windows = range(first, first + max(round(60 * trial.minutes / trial.window_s), 1))
        script = msgspec.structs.replace(
            script, start_s=timing.start_s(windows.start), end_s=timing.start_s(windows.stop)
        )
        live.start_devices(script)
        say(f"Faults begin in {timing.close_s(first) - time.time():.0f} s.")
        waits, edits = pool.submit(_watch, live, windows), pool.submit(editor.run, live, script.end_s)
        sleep_until(timing.close_s(first))
        faults = list(_strike(live, links, editor, trial, script, say))
        say("Letting it settle, and reading everything again.")
        waits_s = waits.result()
        edits.result()
        _await_devices(live)
        sent, names = read_record(live.record), editor.whole.sensor_ids[: trial.devices]
        found = _judged(live, names, windows, sent)
        found.evidence.update(editor.made)
        unheard = ledger.unheard_shares(sent, _read(live, names, windows, "first"), timing)
    return _verdict(trial, faults, list(map(_Window, map(timing.close_s, windows), waits_s, unheard)), found)


def _start(live: LiveCountry, links: network.Network, broker: str) -> None:
    """Each hub runs from its bundle, in which its twins' addresses are proxies."""
    live.use_broker(broker)
    for node in live.nodes:
        live.start_node(node)
    for name in live.hubs:
        bundle(live.site, Role.HUB, name, folder := live.data / "bundles" / name)
        file = HubFile.load(folder, name)
        twins = (
            msgspec.structs.replace(each, link_port=links.route((name, each.name), each.link_port))
            for each in file.twins
        )
        hubs = tuple(sorted([file.own, *twins], key=lambda each: each.name))
        paths.hub_file(folder, name).write_bytes(msgspec.structs.replace(file, hubs=hubs).encode())
        live.start_hub(name, folder)
    live.await_start()


def _targets(live: LiveCountry, trial: Trial) -> Iterator[tuple[str, str]]:
    kinds = trial.kinds or HUB_KINDS + NODE_KINDS
    names = {kind: live.hubs if kind.startswith("hub-") else live.nodes for kind in kinds}
    names |= dict.fromkeys(SITE_KINDS, ["nodes"]) | {ROLL: live.nodes + live.hubs}  # noqa: RUF024
    deck = [(kind, name) for kind in kinds for name in names[kind]]
    chance = random.Random(trial.seed)
    while True:
        yield from deck if trial.kinds else chance.sample(deck, len(deck))


def _strike(
    live: LiveCountry,
    links: network.Network,
    editor: "_Editor",
    trial: Trial,
    script: Script,
    say: Callable[[str], None],
) -> Iterator[Fault]:
    """A third of the faults begin just at a close, when reports are under way."""
    chance, window_s = random.Random(trial.seed), trial.window_s
    for kind, name in _targets(live, trial):
        if chance.random() < 1 / 3:
            sleep_until((time.time() // window_s + 1) * window_s + chance.uniform(-0.05, 0.4))
        start_s, lasts_s = time.time(), chance.uniform(0.5, 2) * window_s
        if start_s + lasts_s > script.end_s:
            return
        failure = ""
        match kind.removeprefix("hub-"):
            case "blackout":
                live.kill_jobs(live.nodes)
                time.sleep(lasts_s)
                for node in live.nodes:
                    live.restart_node(node)
            case "restore-all":
                with editor.turn:
                    start_s, failure = _restore_all(live, lasts_s)
            case "pause":
                live.pause_node(name)
                time.sleep(lasts_s)
                live.resume_node(name)
            case "cut":
                links.impair(way for twin in live.hubs for way in ((name, twin), (twin, name)))
                time.sleep(lasts_s)
                links.heal(reset=chance.random() < 0.5)
            case "roll":
                failure = grey.roll(live, name)
            case how if kind in GREY_KINDS:
                assert isinstance(live, grey.DialledCountry)
                with grey.half_failed(live, links, how, name, chance):
                    time.sleep(lasts_s)
            case how:
                (live.wipe if how == "wipe" else live.kill_node)(name)
                time.sleep(lasts_s)
                live.restart_node(name)
        end_s, unsafe = time.time(), live.await_calm()
        stuck = failure or (f"{', '.join(unsafe)} cannot be stopped" if unsafe else "")
        after = stuck or f"recovered in {time.time() - end_s:.1f} s"
        say(f"{start_s - script.start_s:7.1f} s  {kind} {name} for {end_s - start_s:.1f} s; {after}")
        yield Fault(
            kind,
            start_s,
            end_s,
            (name,),
            majority=kind not in SITE_KINDS,
            recovered_s=time.time(),
            stuck=stuck,
        )
        if stuck:
            return


def _restore_all(live: LiveCountry, age_s: float) -> tuple[float, str]:
    """Every node goes back to a backup of that age, so only the hubs have what came since.

    Returns when they were lost, and any command's complaint.
    """

    def options(node: str) -> tuple[str | Path, ...]:
        return live.site.path, "--node", node, "--data", live.node_data(node)

    with TemporaryDirectory(dir=live.data) as folder:
        failures = [run_command("backup", *options(node), "--out", Path(folder, node)) for node in live.nodes]
        time.sleep(age_s)
        lost_s = time.time()
        live.kill_jobs(live.nodes)
        for node in live.nodes:
            live.wipe(node)
            failures.append(run_command("restore", *options(node), Path(folder, node)))
    for node in live.nodes:
        live.restart_node(node)
    until_s = time.time() + PATIENCE_S
    while (failure := run_command("apply", live.site.path)) and time.time() < until_s:
        time.sleep(1)
    return lost_s, "; ".join(filter(None, [*failures, failure]))


class _Editor:
    """Every device sends all the time, whether or not it is listed."""

    def __init__(self, whole: City, trial: Trial) -> None:
        self.whole, self._chance = whole, np.random.default_rng(trial.seed)
        self.made = dict.fromkeys(["edits", *(["recuts"] if trial.recuts else [])], 0)
        """How many succeeded. The sorts take turns."""
        self.turn = threading.Lock()
        self._listed = self._chance.random(len(whole) // len(KINDS)) > SPARE_SHARE

    def city(self) -> City:
        return self.whole.take(np.flatnonzero(np.tile(self._listed, len(KINDS))))

    def run(self, live: LiveCountry, end_s: float) -> None:
        """A change that a fault holds up goes with the next."""
        pause_s, path = EDIT_WINDOWS * live.site.timing.window_s, live.data / "sensors.csv"
        while time.time() + 1.5 * pause_s < end_s:
            time.sleep(pause_s * self._chance.uniform(0.5, 1))
            draws = self._chance.random((2, len(self._listed)))
            self._listed ^= draws[0] < np.where(self._listed, EDITED_SHARE, EDITED_SHARE / SPARE_SHARE)
            moves = MOVE_DEGREES * self._chance.normal(size=len(self._listed)) * (draws[1] < EDITED_SHARE)
            self.whole = replace(self.whole, lat=self.whole.lat + np.tile(moves, len(KINDS)))
            write_sensors(self.city(), path)
            sort = min(self.made, key=self.made.__getitem__)
            size = len(self.whole) // (2 + self.made[sort] % 2) + 1
            cut = ("--recut", "--cell-sensors", size, "--in-seconds", RECUT_IN_S) if sort == "recuts" else ()
            with self.turn, live.log("apply").open("a") as log:
                failure = run_command("apply", live.site.path, "--sensors", path, "--overrule", *cut)
                print(f"{time.time():.0f} {sort}: {failure or 'applied'}", file=log)
            self.made[sort] += not failure


def _watch(live: LiveCountry, windows: range) -> list[float]:
    """From each window's close until it had been read, which is given up after twice the deadline."""
    timing, waits_s = live.site.timing, []
    with Client.for_site(live.site.path) as client:
        for window in windows:
            sleep_until(close_s := timing.close_s(window))
            while time.time() < close_s + 2 * DEADLINE_S:
                with suppress(VicinalError):
                    client.window(timing.start_s(window), scope="district", stat="avg", wait=1)
                    break
                time.sleep(0.05)
            waits_s.append(time.time() - close_s)
    return waits_s


def _await_devices(live: LiveCountry) -> None:
    while DEVICES in (states := live.supervisor.job_states()).pids:
        time.sleep(0.2)
    if states.exits[DEVICES]:
        raise Unavailable(f"the devices' process failed: {live.last_words(DEVICES)}")


def _read(
    live: LiveCountry, names: Sequence[str], windows: range, view: Literal["read", "first"]
) -> ledger.Published:
    shape, ids = (len(names), len(windows)), pa.array(names)
    published = ledger.Published(windows, np.zeros(shape, bool), *np.full((2, *shape, len(KINDS)), np.nan))
    with Client.for_site(live.site.path, 60) as client:
        for (at, window), (place, kind) in itertools.product(enumerate(windows), enumerate(KINDS)):
            start_s, name = live.site.timing.start_s(window), DEFAULT_KINDS[kind].name
            table = client.window(start_s, scope="sensor", kind=name, stat="avg", view=view, wait=DEADLINE_S)
            devices = pc.index_in(table["id"].cast(pa.string()), ids).to_numpy()
            is_exact = pc.equal(table["status"].cast(pa.string()), "exact").to_numpy()
            published.listed[devices, at] = True
            means, is_partial = table["mean"].to_numpy(), ~is_exact & (table["observed"].to_numpy() > 0)
            published.means[devices, at, place] = np.where(is_exact, means, np.nan)
            published.partial_means[devices, at, place] = np.where(is_partial, means, np.nan)
    return published


def _judged(live: LiveCountry, names: Sequence[str], windows: range, sent: list[Sent]) -> Findings:
    for pause_s in SETTLING_S:
        time.sleep(pause_s)
        found, published = Findings(), _read(live, names, windows, "read")
        ledger.check(sent, published, live.site.timing, names, found)
        if not found.counts:
            break
    changes = np.diff(published.listed.astype(np.int8))
    found.evidence.update(
        {"added devices": int((changes > 0).sum()), "retired devices": int((changes < 0).sum())}
    )
    for ending in live.unasked_endings():
        found.broke(Promise.RECOVERS, ending)
    return found


def _verdict(trial: Trial, faults: list[Fault], windows: list[_Window], found: Findings) -> Verdict:
    kinds: dict[str, KindResult] = {}
    for close_s, wait_s, _ in windows:
        is_due = not any(
            not each.majority and each.start_s - DEADLINE_S < close_s < (each.recovered_s or 0)
            for each in faults
        )
        if wait_s > DEADLINE_S and is_due:
            found.broke(Promise.DEADLINE, f"the window that closed at {close_s} took {wait_s:.1f} s")
    for fault in faults:
        result, recovered_s = kinds.setdefault(fault.kind, KindResult()), fault.recovered_s or fault.end_s
        during = [w for w in windows if fault.start_s - w.wait_s <= w.close_s <= recovered_s + trial.window_s]
        result.faults += 1
        result.wait_max_s = max([result.wait_max_s or 0.0, *(each.wait_s for each in during)])
        result.unheard_share_max = max([result.unheard_share_max, *(each.unheard for each in during)])
        result.recovery_max_s = max(result.recovery_max_s or 0, recovered_s - fault.end_s)
        if fault.stuck:
            found.broke(Promise.RECOVERS, repr(fault))
    doubts = [
        f"there were no {name}"
        for name, count in {**found.evidence, "faults": len(faults)}.items()
        if not count
    ]
    violations = sum(found.counts.values())
    return Verdict(
        "fail" if violations else "inconclusive" if doubts else "pass",
        len(faults),
        violations,
        max(each.wait_s for each in windows),
        0,
        len(windows),
        trial.window_s,
        trial.seed,
        0.0,
        [Broken(promise, times, found.examples[promise]) for promise, times in found.counts.items()],
        doubts,
        kinds,
        dict(sorted(found.evidence.items())),
    )
