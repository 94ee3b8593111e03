"""One run of `vicinal chaos` on either design, with faults aimed at the leader. Prints one JSON object."""

import argparse
import sys
import time
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from vicinal.live.story import Story

from experiments.jetstream.rig import JetStreamRig, OurRig
from vicinal.chaos import faults, record, run
from vicinal.chaos.record import Ask, Fault
from vicinal.chaos.striker import Striker
from vicinal.core.reports.report import Outcome
from vicinal.live.signals import interrupt_on_termination

RIGS = {"ours": OurRig, "jetstream": JetStreamRig}
CALM_S = 60
DOWN_S = 12.0
"""Longer than any election."""
APART_S = 30.0


def calm(s: Striker) -> Fault:
    """No fault. The first time, it meters the nodes."""
    if "calm" not in s.rig.facts:
        s.await_phase(0.5 * s.window_s)
        s.rig.meter(CALM_S)
    return Fault("", 0.0, 0.0)


def at_leader(strike: faults.Strike) -> faults.Strike:
    """Just before a window closes, which is the worst moment for both designs."""

    def aimed(s: Striker) -> Fault:
        s.node, s.length_s = s.rig.leader(), DOWN_S
        s.await_phase(-0.05)
        return strike(s)

    return aimed


def lose_witness(s: Striker, empty: bool) -> Fault:
    """Two nodes acknowledge while the third is down. Then one is paused, and the other forgets.

    Only one disk is lost, so the promises hold. There is no safe majority until the paused node is back.
    """
    rig, began_s = s.rig, time.time()
    paused = rig.leader()
    forgetful, stale = rig.others(paused)
    rig.pause_node(forgetful)
    copy = None if empty else rig.copy_disk(forgetful)
    rig.resume_node(forgetful)
    rig.kill_node(stale)
    time.sleep(max(3 * s.window_s, 10))
    rig.pause_node(paused)
    rig.kill_node(forgetful)
    rig.replace_disk(forgetful, copy)
    start_s = time.time()
    rig.start_node(forgetful)
    rig.start_node(stale)
    time.sleep(APART_S)
    rig.resume_node(paused)
    facts = {"majority": False, "may_acknowledge": True, "began_s": began_s}
    note = f"{paused} paused, {forgetful} forgot, {stale} stale"
    return Fault(s.kind, start_s, time.time(), tuple(rig.nodes), note=note, **facts)


def two_back(s: Striker) -> Fault:
    """A blackout. Notes whether the two that return first serve a window from before it."""
    s.length_s = 3.0
    old_s = (int(time.time()) // s.window_s - 2) * s.window_s
    rig = s.rig
    rig.keeper.signal(rig.nodes, 9)
    fault = s.last(rig.nodes, majority=False, note=f"{s.node} returned last")
    for node in rig.others(s.node):
        rig.start_node(node)
    time.sleep(APART_S)
    rig.facts.setdefault("two_back", []).append({"old_s": old_s, "from_s": fault.end_s, "to_s": time.time()})
    rig.start_node(s.node)
    return fault


STRIKES = {
    "calm": calm,
    "kill-leader": at_leader(faults.kill),
    "pause-leader": at_leader(faults.pause),
    "witness-old": lambda s: lose_witness(s, empty=False),
    "witness-empty": lambda s: lose_witness(s, empty=True),
    "two-back": two_back,
}


def acknowledgements(records: Path) -> dict[int, list[float]]:
    """By each window's close: the median, 99th percentile and longest wait of its steady gateways."""
    story, firsts_s = Story.load(records), {}
    unsteady = {*story.dark, *story.late}
    for sent in record.load_sent([records]):
        if sent.outcome is Outcome.STORED and sent.window in story.measured and sent.gateway not in unsteady:
            close_s = story.timing.close_s(sent.window)
            firsts_s.setdefault(close_s, {}).setdefault(sent.gateway, sent.settled_s - close_s)
    return {
        close_s: np.quantile(list(waits_s.values()), (0.5, 0.99, 1)).round(3).tolist()
        for close_s, waits_s in sorted(firsts_s.items())
    }


def timings(rig: OurRig) -> None:
    """Adds each window's wait, and what readers got while only two nodes were back."""
    reads, timing = record.load_reads(rig.records), rig.story.timing
    served_s: dict[int, float] = {}
    for read in reads:
        if read.ask is Ask.WATCH and read.status == 200:
            served_s.setdefault(read.windows[0], read.done_s)
    closes_s = {window: timing.close_s(window) for window in rig.story.measured if window in served_s}
    rig.facts["waits_s"] = {close_s: round(served_s[w] - close_s, 3) for w, close_s in closes_s.items()}
    rig.facts["acknowledged_s"] = acknowledgements(rig.records)
    for spell in rig.facts.get("two_back", ()):
        during = [r for r in reads if spell["from_s"] < r.asked_s and r.done_s < spell["to_s"] and r.status]
        old = [r for r in during if 0 < timing.start_s(r.windows[0]) <= spell["old_s"] and r.status == 200]
        spell["old_read_after_s"] = min((r.done_s - spell["from_s"] for r in old), default=None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=RIGS)
    parser.add_argument("folder", type=Path, help="New. It keeps the site, the logs and the record.")
    parser.add_argument("faults", nargs="*", help="Taken in turn. By default, the whole deck.")
    for name, default in (("gateways", 800), ("minutes", 4.0), ("seed", 0), ("window", 10)):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    given, rigs = parser.parse_args(), []

    def make_rig(*arguments: object) -> OurRig:
        rigs.append(RIGS[given.design](*arguments))
        return rigs[0]

    interrupt_on_termination()
    faults.STRIKES.update(STRIKES)
    run.SLOW_KINDS.update(dict.fromkeys(("witness-old", "witness-empty", "two-back"), 55 // given.window))
    trial = run.Trial(
        given.gateways, given.minutes, given.seed, kinds=given.faults, window_s=given.window, history=0
    )
    with mock.patch.object(run, "Rig", make_rig):
        verdict = run.run(trial, given.folder.absolute(), lambda line: print(line, file=sys.stderr))
    timings(rigs[0])
    struck = record.load_faults(rigs[0].records / record.FAULTS)
    result = {"design": given.design, "verdict": verdict, "faults": struck, **rigs[0].facts}
    print(msgspec.json.encode(result).decode())


if __name__ == "__main__":
    main()
