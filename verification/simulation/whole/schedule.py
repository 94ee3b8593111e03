"""One seed's run of `vicinal chaos` on the simulated system, and its verdict."""

import hashlib
import re
import resource
import time
from random import Random

import msgspec

from verification.simulation.whole import faults, outcome
from verification.simulation.whole.cluster import SimulatedCluster
from verification.simulation.whole.store import FolderStore
from verification.simulation.whole.workload import GATEWAYS, READS_PER_S, act_as_large, lighten
from vicinal.core import levels
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.node.messages.worker import WARM_WINDOWS
from vicinal.site.settings import read_settings, write_settings
from vicinal.testing.chaos import run as chaos
from vicinal.testing.chaos.checkers.checker import judge
from vicinal.testing.chaos.faults import archive
from vicinal.testing.chaos.history import FAULTS, RECEIVED, SENT
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.readers.log import load_body, load_reads

HISTORY, FIRST_HOUR_WINDOWS = 20, 12


def run(schedule, folder, kernel, network, old_package):
    seed, shape, kinds = schedule.seed, schedule.shape, schedule.faults
    chance, site = Random(f"schedule {seed}"), folder / "site"
    print(f"Seed {seed}: {shape}.")
    lighten()
    if shape.large:
        act_as_large()
    store = _prepare(seed, shape, chance, site, old_package)
    began_s = time.time()
    with SimulatedCluster(site, kernel, network, old_package) as cluster:
        print(f"The faults' times count from {cluster.story.start_s}.")
        if store and cluster.site.level < 2:  # The nodes keep the table, which `apply` refuses at level 1.
            write_settings(site, msgspec.structs.replace(read_settings(site), archive=None))
        order = iter(kinds) if kinds else faults.kinds(shape, chance, cluster.story.end_s)
        ended = chaos.play(Nemesis(cluster, seed, store), order, faults.STRIKES, READS_PER_S, print)
    simulated_s = time.time() - max(began_s, cluster.boot_s)
    verdict = judge(site, [cluster.records], cluster.records / FAULTS, ended)
    print(verdict.describe())
    found = outcome.Outcome(
        seed,
        [f"{each.promise}: {each.examples[0]}" for each in verdict.broken] + _exceptions(cluster.logs),
        verdict.doubts,
        _digest(kernel, cluster.records),
        {kind: each.faults for kind, each in verdict.kinds.items() if each.faults},
        verdict.evidence
        | {"power cuts": cluster.power_cuts, "files that lost writes": cluster.files_lost}
        | {"datagrams": network.link_datagrams},
        simulated_s,
        sum(resource.getrusage(resource.RUSAGE_SELF)[:2]),
    )
    (folder / outcome.FILE).write_bytes(msgspec.json.encode(found))


def _prepare(seed, shape, chance, site, old_package):
    """Writes the site, and returns its store.

    An hour ends in the history if it is to be evicted or have a mean, and else during every other run.
    """
    history = 2 * WARM_WINDOWS + FIRST_HOUR_WINDOWS if shape.archive else HISTORY
    pool = {
        "nodes": shape.nodes,
        "cells": shape.cells,
        "zones": shape.zones,
        "spares": shape.spares * (not shape.upgrade),
    }
    minutes = shape.windows * shape.window_s / 60
    trial = chaos.Trial(
        GATEWAYS, minutes, seed, window_s=shape.window_s, history=history, mixed=shape.mixed, **pool
    )
    hour = chance.choice((24, chance.randint(1, 23)))
    past_windows = (
        history - FIRST_HOUR_WINDOWS if shape.archive or shape.mixed else -chance.randrange(2 * shape.windows)
    )
    time.sleep(DAY_S - time.time() % DAY_S + hour * HOUR_S + past_windows * shape.window_s)
    chaos.prepare(trial, site, shape.old_level if shape.upgrade else levels.NEWEST)
    write_settings(site, msgspec.structs.replace(read_settings(site), reader_tls=shape.reader_tls))
    if not shape.archive:
        return None
    archive.configure(site, store := FolderStore(site / "data/store", old_package))
    return store


def _exceptions(logs):
    """No fault excuses a traceback in a log."""
    traceback = re.compile(r"^Traceback .*\n(?: .*\n)+(.*)", re.MULTILINE)
    texts = {path.stem: path.read_text() for path in sorted(logs.glob("*.log"))}
    return [f"{name} logged {found[1]}" for name, text in texts.items() if (found := traceback.search(text))]


def _digest(kernel, records):
    """A refusal's text is left out, since it may name the run's folder."""
    digest = hashlib.blake2b(kernel.trace.digest(), digest_size=8)
    for read in load_reads(records):
        digest.update(repr((read.node, read.path, read.asked_s, read.status)).encode())
        digest.update(load_body(records, read) if read.status == 200 else b"")
    for path in (records / RECEIVED, *records.glob(f"*.{SENT}")):
        digest.update(path.read_bytes())
    return digest.hexdigest()
