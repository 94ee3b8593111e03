"""Three real replicas with their evaluators, dispatchers and readers, on a virtual clock, under faults.

    python -m tests.alerts.simulation [--first SEED] [--seeds N] [--processes P] [--fault NAME]

What the readers and the receivers get is judged by the checks of `vicinal chaos`.
"""

import argparse
import asyncio
import logging
import math
import multiprocessing
import sys
import tempfile
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np

from tests.alerts.town import Disk, summary_of, town
from verification.simulation import clients
from verification.simulation.faults import Faults
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import EPOCH_S, NAMES, Host, World, true_s
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.notify import alertmanager, dispatcher, webhook
from vicinal.alerts.notify.progress import SILENCE
from vicinal.alerts.notify.receiver import Receiver
from vicinal.alerts.records import RecordReader
from vicinal.alerts.state import ENDED, Alert, decode, version_at
from vicinal.alerts.status import StatusReader
from vicinal.alerts.views import Views
from vicinal.core.errors import Unavailable
from vicinal.core.rules import Rule
from vicinal.core.timing import FOREVER, SPAN, Timing
from vicinal.replication.store import Claim, StoredReport, digest_of
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.provisioning.create import create_site
from vicinal.testing.chaos import history
from vicinal.testing.chaos.checkers.alerts import alerts_tell_one_story
from vicinal.testing.chaos.checkers.deliveries import Bound, alerts_reach_the_receivers
from vicinal.testing.chaos.checkers.times import Times
from vicinal.testing.chaos.checkers.verdict import Findings

DISTRICTS = ("north", "south", "east", "west")
THRESHOLD, QUIET, LOUD, SD = 60.0, 50.0, 70.0, 6.0
FAULTS = 5
SETTINGS = AlertSettings(webhooks=("http://hook",), alertmanagers=("http://am",), webhook_watchdog_s=0)


class Node(Host):
    """A machine that builds blocks with an evaluator, and runs a dispatcher and a reader."""

    def boot(self):
        super().boot()
        world = self.world
        self.evaluator = Evaluator(world.layout, world.rules, Disk(self))
        self.evaluator.review()
        confirmed, data_dir = Reads(self, confirm=True), world.path / self.name
        self.statuses, self.past = (
            StatusReader(lambda: world.site, confirmed),
            RecordReader(lambda: world.site, confirmed),
        )
        data_dir.mkdir(exist_ok=True)
        name = world.node_names[NAMES.index(self.name)]
        host = dispatcher.Host(world.site, name, data_dir, Reads(self), true_s, self.ask, self.newest)
        self.dispatcher = dispatcher.Dispatcher(host, SETTINGS)
        for receiver in self.dispatcher.receivers:
            receiver.node = self
        self.tasks.spawn(self.dispatcher.run())

    @property
    def layout(self):
        return self.world.layout

    @property
    def summaries(self):
        return Summaries(self)

    @property
    def serials(self):
        return {window: value.serial for window, value in self.platter.values.items()}

    def newest(self):
        return {self.world.cell: max(self.platter.values, default=-1)}

    @property
    def waiting(self):
        return {
            window: [each.body for each in held.values()] for window, held in self.platter.reports.items()
        }

    def draft(self, window, reports, before=None):
        return self.world.summary(window, {report.decode().split()[0] for report in reports}, before)

    async def build(self, window, previous, reports):
        world = self.world
        await asyncio.sleep(self.thaw_s() + world.random.expovariate(20))
        before = previous and world.summaries[previous.summary]
        summary = self.draft(window, reports, before)
        alerts = before.alerts if before else self.evaluator.decide(summary, draft=self.draft)
        summary = replace(summary, alerts=alerts)
        world.summaries[name := b"%d" % len(world.summaries)] = summary
        state = decode(summary.alerts)
        sort = (
            "revision" if before else "checkpoint" if state.is_checkpoint else f"{state.live=} {state.void=}"
        )
        world.log(self.name, "builds", world.close(window), name, sort, *summary.districts.mean[::2].round())
        await asyncio.sleep(world.random.expovariate(50))
        return name, b""

    def committed(self, value):
        self.world.log(self.name, "has", self.world.close(value.window), value.summary)
        self.dispatcher.wake()
        self.tasks.spawn(self.absorb(self.evaluator, self.world.summaries[value.summary]))

    async def absorb(self, evaluator, summary):
        """A worker gets to a block some time after it is on the disk."""
        await asyncio.sleep(self.thaw_s() + self.world.random.expovariate(2))
        evaluator.note(summary)
        evaluator.review()

    async def ask(self, peer, receiver, keys):
        world = self.world
        other = world.hosts[NAMES[world.node_names.index(peer)]]
        if other.thaw_s() or world.cut[self.name, other.name] or world.cut[other.name, self.name]:
            await asyncio.sleep(1)
            return SILENCE
        await asyncio.sleep(0.002)
        return other.dispatcher.progress(receiver, keys) if other.tasks else SILENCE


class Summaries:
    def __init__(self, node):
        self._values, self._all = node.platter.values, node.world.summaries

    def __iter__(self):
        return iter(self._values)

    def __contains__(self, window):
        return window in self._values

    def __getitem__(self, window):
        return self._all[self._values[window].summary]


class Reads:
    """A node's own blocks. With `confirm`, only if a majority agrees."""

    def __init__(self, node, confirm=False):
        self._node, self._confirm = node, confirm

    async def newest(self, cell):
        return next(
            reversed(await self.windows(cell, max(self._node.platter.values, default=0), FOREVER)), None
        )

    async def window(self, cell, window):
        return next(iter(await self.windows(cell, window, window + 1)), None)

    async def windows(self, cell, first, end):
        node = self._node
        held = {
            window: value for window, value in sorted(node.platter.values.items()) if first <= window < end
        }
        claim = Claim("cell", first, end, digest_of((window, value.serial) for window, value in held.items()))
        if self._confirm and await clients.on(node, lambda replica: replica.confirm([claim])) != [True]:
            raise Unavailable("not confirmed")
        return [SimpleNamespace(window=w, summary=node.world.summaries[v.summary]) for w, v in held.items()]

    async def spans(self, cell, first_span):
        return {window // SPAN for window in self._node.platter.values if window // SPAN >= first_span}


async def post(receiver, session, body, key=None):
    if receiver.node.thaw_s():
        return "its node is paused"
    world, text = receiver.node.world, msgspec.json.encode(body).decode()
    world.received.append(history.Received(true_s(), text, receiver.kind == "alertmanager"))
    if key:
        world.log(receiver.node.name, "tells", key, (body.alert or body.correction).rule, body.text)
    await asyncio.sleep(0.005)
    return None


class City(World):
    """Districts that keep crossing the threshold, and whose reports are sometimes late."""

    def __init__(self, seed, site, path, verbose):
        super().__init__(seed, site.settings.timing, Node)
        self.site, self.path, self.verbose = site, path, verbose
        [cell] = site.plans[0].cells
        self.cell, self.layout, self.node_names = cell.id, site.layout(cell.id, None), list(cell.replicas)
        window_s = self.timing.window_s
        self.rules = [
            Rule(name, "noise", THRESHOLD, average * window_s, hold * window_s, window_s)
            for name, average, hold in (("loud", 1, 0), ("held", 1, 3), ("mean", 3, 2))
        ]
        self.first = self.timing.window_at(EPOCH_S) + 4
        flips = np.random.default_rng(seed).random((1000, len(DISTRICTS))) < (0.5, 0.3, 0.15, 0.07)
        self.truth = np.where(flips.cumsum(0) % 2, LOUD, QUIET)
        self.summaries, self.received, self.answers, self.faults = {}, [], [], []
        self.versions, self.served_s = defaultdict(dict), {}

    def log(self, *words):
        if self.verbose:
            print(f"{true_s() % 10000:9.3f}", *words, flush=True)

    def close(self, window):
        return self.timing.close_s(window) % 10000

    def summary(self, window, heard, before):
        """An estimate is never surely on the wrong side."""
        layout, truth = self.layout, self.truth[window - self.first + 8]
        names = np.array(layout.city.district_ids)[layout.total_district]
        exact, place = np.isin(names, list(heard)), [DISTRICTS.index(name) for name in names]
        guess = (truth + [self.random.uniform(-1.9, 1.9) * SD for _ in DISTRICTS])[place]
        version = 1
        if before:
            had = before.districts.count > 0
            guess, version, exact = (
                before.districts.mean,
                before.districts.version + (exact & ~had),
                exact | had,
            )
        mean = np.where(exact, truth[place], guess)
        return summary_of(layout, window, mean, SD * ~exact, 1.0 * exact, version, reporting=True)

    def on_commit(self, value):
        self.versions[value.window][value.serial] = self.summaries[value.summary]
        if any(value.window in host.platter.values for host in self.hosts.values()):
            self.served_s.setdefault(value.window, true_s())

    def levels(self, choose):
        found, ids = defaultdict(dict), self.layout.city.district_ids
        for window, versions in self.versions.items():
            rows = versions[choose(versions)].districts
            for district, mean, count in zip(self.layout.total_district, rows.mean, rows.count, strict=True):
                reach = 0 if count else 1.96 * SD
                found[ids[district]][window] = Bound(*map(float, (mean - reach, mean, mean + reach)))
        return found


class Deadlines(Times):
    def __init__(self, city, measured):
        self.timing, self.measured, self.close_s = city.timing, measured, city.timing.close_s
        self._story, self._faults, self._missed = self, city.faults, {}
        self._served_s = defaultdict(lambda: {"": math.inf}, {w: {"": s} for w, s in city.served_s.items()})


class Nemesis(Faults):
    """One fault at a time. Each returns when its majority was lost and regained, if it was."""

    async def one_node(self, host, other):
        fault = self.random.choice([self.kill, self.wipe, self.isolate, self.cut_one_link, self.slow_disk])
        await fault(host, self.random.uniform(1, 60))

    async def one_paused(self, host, other):
        await self.pause(host, seconds := self.random.uniform(1, 20))
        await asyncio.sleep(seconds)

    async def stall(self, host, other):
        start_s, seconds = true_s(), self.random.uniform(3, 20)
        for each in self.world.hosts.values():
            await self.pause(each, seconds)
        await asyncio.sleep(seconds)
        return start_s, true_s()

    async def slow_disks(self, host, other):
        start_s = true_s()
        for each in self.world.hosts.values():
            each.sync_s = self.random.uniform(0.5, 3)
        await asyncio.sleep(self.random.uniform(10, 60))
        for each in self.world.hosts.values():
            each.sync_s = 0.003
        return start_s, true_s() + 10

    async def all_apart(self, host, other):
        start_s, seconds = true_s(), self.random.uniform(3, 40)
        await asyncio.gather(self.isolate(host, seconds), self.isolate(other, seconds))
        return start_s, true_s()

    async def blackout(self, host, other):
        """One node may stay away for long."""
        start_s, seconds = true_s(), self.random.uniform(1, 40)
        away_s = seconds + self.random.choice([0, 20, 45, 90])
        await asyncio.gather(
            *(self.kill(h, away_s if h is host else seconds) for h in self.world.hosts.values())
        )
        return start_s, start_s + seconds

    async def second_restarts(self, host, other):
        away = asyncio.ensure_future(self.random.choice([self.kill, self.isolate])(host, 100))
        await asyncio.sleep(self.random.uniform(0, 30))
        await self.aim()
        start_s = true_s()
        await self.kill(other, self.random.uniform(0, 15))
        lost = start_s, true_s()
        await away
        return lost

    async def aim(self):
        """Mostly at the moment when a window is being voted on."""
        timing, random = self.world.timing, self.random
        after_s = random.choice(
            [random.uniform(0, 0.15), random.uniform(0, 0.15), random.uniform(0, timing.window_s)]
        )
        await asyncio.sleep(timing.close_s(timing.window_at(true_s())) - true_s() + after_s)

    async def strike(self, only):
        world, random = self.world, self.random
        kinds = (self.one_node, self.one_paused, self.stall, self.slow_disks, self.all_apart)
        fault = random.choice([*kinds, self.one_node, self.blackout, self.blackout, self.second_restarts])
        fault = getattr(self, only) if only else fault
        hosts = random.sample(list(world.hosts.values()), 2)
        hosts[0].backup = hosts[0].platter.copy()
        await asyncio.sleep(random.uniform(2, 8) * world.timing.window_s)
        await self.aim()
        world.log("FAULT", fault.__name__, *(host.name for host in hosts))
        if lost := await fault(*hosts):
            world.faults.append(history.Fault(fault.__name__, *lost, majority=False, undone_s=true_s()))
        world.log("HEALED", lost)
        while not all(each.replica and each.replica.voting.caught_up for each in world.hosts.values()):
            await asyncio.sleep(1)
        await asyncio.sleep(3 * world.timing.window_s)


async def gateway(city, name):
    timing, random = city.timing, city.random
    while True:
        window = timing.window_at(true_s())
        await asyncio.sleep(timing.close_s(window) - true_s() + 0.001)
        late_s = random.uniform(0, 40) if name == "south" and random.random() < city.late_share else 0
        report = StoredReport.of(window, f"{name} {window}".encode())
        city.tasks.spawn(clients.deliver(city, name, report, late_s))


async def reader(city):
    """Asks a node at random, and all of them just after each commit."""
    views, seen = Views(city.timing, "http://map"), 0

    async def read(node):
        asked_s = true_s()
        with suppress(Unavailable):
            status = await node.statuses.status(asked_s)
            page = await node.past.page(status, lambda *key: True, 0, None, 10_000)
            answer = {
                "as_of": status.as_of and views.time(status.as_of),
                "unavailable": sorted(status.unavailable | status.doubtful | page.unread),
                "next": None,
                "open": [brief(views, alert, track) for track, alert in status.listed if alert.opening],
                "past": [brief(views, link.record) for link in page.links if isinstance(link.record, Alert)],
            }
            city.answers.append(
                (SimpleNamespace(asked_s=asked_s, done_s=true_s()), msgspec.json.encode(answer))
            )

    while True:
        await asyncio.sleep(0.05)
        if seen != (seen := len(city.served_s)) or city.random.random() < 0.005:
            node = city.any_host()
            if node.tasks:
                city.tasks.spawn(read(node))


def brief(views, alert, track=None):
    step, last = alert.opening or alert.steps[0], alert.steps[-1].window
    closed = None if alert.is_open else views.time(last)
    head = {"type": alert.level.value, "id": alert.id, "rule": alert.rule, "district": alert.district}
    head |= {
        "version": track.version if track else ENDED + version_at(last),
        "replaced_by": alert.replaced_by,
    }
    return head | {"opened": views.time(step.known.window), "closed": closed}


async def play(city, only):
    for host in city.hosts.values():
        host.boot()
    city.late_share = 0.2
    for name in DISTRICTS:
        city.tasks.spawn(gateway(city, name))
    city.tasks.spawn(reader(city))
    await asyncio.sleep(6 * city.timing.window_s)
    nemesis = Nemesis(city)
    for _ in range(FAULTS):
        await nemesis.strike(only)
    city.late_share, end = 0, city.timing.window_at(true_s())
    await asyncio.sleep(110)
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    return range(city.first, end)


class Bugs(logging.Handler):
    def emit(self, record):
        self.found.append(self.format(record))


@cache
def site_of(window_s):
    """Its folder is not needed once its layout has been read."""
    nodes = [f"127.0.0.1:{port}" for port in (7001, 7003, 7005)]
    with tempfile.TemporaryDirectory() as folder:
        site = create_site(
            Path(folder, "site"), town(DISTRICTS, kinds=(2,)).city, nodes, timing=Timing(window_s, 1)
        )
        site.layout(site.plans[0].cells[0].id, None)
    return site


def run(seed, only=None, verbose=False):
    """What was broken, and the counts of what was checked."""
    loop, bugs, findings = VirtualLoop(), Bugs(logging.ERROR), Findings()
    bugs.found = []
    with (
        tempfile.TemporaryDirectory() as folder,
        mock.patch.object(Receiver, "post", post),
        mock.patch.object(webhook, "remember", Path.write_bytes),
        mock.patch.object(alertmanager, "remember", Path.write_bytes),
        mock.patch.object(logging.getLogger("vicinal"), "handlers", [bugs]),
    ):
        city = City(seed, site_of((5, 10)[seed % 2]), Path(folder), verbose)
        measured = loop.run_until_complete(play(city, only))
        loop.close()
    alerts_tell_one_story(sorted(city.answers, key=lambda each: each[0].asked_s), findings)
    rules = [history.Rule(rule.name, rule.threshold, rule.duration_s, rule.average_s) for rule in city.rules]
    final = {name: {w: each[w] for w in measured} for name, each in city.levels(max).items()}
    alerts_reach_the_receivers(
        rules, city.levels(min), final, city.received, Deadlines(city, measured), findings
    )
    broken = [f"{promise}: {each}" for promise, examples in findings.examples.items() for each in examples]
    return seed, bugs.found[:1] + broken, Counter(findings.evidence)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1, help="one alone prints all that happens")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--fault", help="only this method of Nemesis")
    options, totals = parser.parse_args(), Counter(failed=0)
    with multiprocessing.Pool(options.processes) as pool:
        seeds = range(options.first, options.first + options.seeds)
        for seed, broken, evidence in pool.imap(
            partial(run, only=options.fault, verbose=len(seeds) == 1), seeds
        ):
            totals.update(evidence, seeds=1, failed=int(bool(broken)))
            for line in broken:
                print(f"seed {seed}: {line}", flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in totals.items()))
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main()
