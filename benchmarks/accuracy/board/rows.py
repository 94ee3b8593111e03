"""The board's runs. Each leaves one `Row`."""

import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import cases, real, unseen, worst
from benchmarks.accuracy.board.faults import FAULTS, minutes_lost
from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import STORIES
from benchmarks.accuracy.tape import ALL_CONFIDENCES, CONFIDENCES, KEPT_CONFIDENCE, play
from benchmarks.alerts import levels
from benchmarks.estimator import million
from vicinal.alerts.state import Verdict
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.source import Source
from vicinal.replay.scoring.verdict import COVERAGE_SLACK, ScoreReport, falls_short

PARTS = ("campaign", "unseen", "stories", "worst", "real", "alerts", "faults", "cpu", "national")
SEEDS_APART = 10_000
STORY_ROUNDS, WORST_ROUNDS, ALERT_ROUNDS, FAULT_ROUNDS, NATIONAL_ROUNDS = 10, 60, 2, 3, 3
SMOKE = next(rule.threshold for rule in DEFAULT_RULES if rule.name == "smoke")
CLEAN = 35
"""In µg/m³ of PM2.5."""


class Row(msgspec.Struct):
    part: str
    holds: bool = True
    """Over all estimates, from 0.5 to 0.99."""
    each_holds: bool = True
    """For each kind and scope, from 0.8."""
    estimates: int = 0
    unknown: int = 0
    errors: int = 0
    scores: dict[str, float] = {}
    """The averages' interval scores at 0.95, by scope and kind."""
    figures: dict[str, float] = {}
    """These add up over runs."""
    core_s: float = 0


def plan(part: str, first_seed: int, recordings: Path | None) -> Iterator[tuple]:
    """Each run's name, function and arguments."""
    seed = first_seed + SEEDS_APART * PARTS.index(part)
    match part:
        case "campaign" | "national":
            generators, rounds = (cases.SCENARIOS, 1) if part == "campaign" else ([part], NATIONAL_ROUNDS)
            for number, generator in enumerate(generators):
                planned = cases.plan(generator, seed + 100 * number, rounds)
                yield from ((each.name, _campaign, part, each) for each in planned)
        case "unseen":
            towns = unseen.TOWNS.items()
            runs = [(name, event, size) for name, x in towns for event in unseen.EVENTS for size in x.holes]
            for own, run in enumerate(runs, seed):
                yield "-".join(map(str, (*run, own))), _unseen, *run, own
        case "stories":
            runs = enumerate(list(STORIES) * STORY_ROUNDS, seed)
            yield from ((f"{story}-{own}", _story, story, own) for own, story in runs)
        case "worst":
            yield from ((str(own), _worst, own) for own in range(seed, seed + WORST_ROUNDS))
        case "real" if recordings:
            for name, timing in real.TRIALS:
                yield f"{name}-{timing.window_s}-{seed}", _real, recordings / name, timing, seed
        case "alerts":
            yield from ((each.name, _alerts, each) for each in levels.cases(range(seed, seed + ALERT_ROUNDS)))
        case "faults":
            runs = enumerate(list(FAULTS) * FAULT_ROUNDS, seed)
            yield from ((f"{fault}-{own}", _fault, fault, own) for own, fault in runs)
        case "cpu":
            yield str(seed), _cpu, seed


def record(path: Path, run: Callable[..., Row], *arguments) -> None:
    began_s, row = time.process_time(), run(*arguments)
    row.core_s = time.process_time() - began_s
    path.write_bytes(msgspec.json.encode(row))


def _scored(part: str, source: Source, timing: Timing) -> Row:
    tape, errors = play(source, timing, confidences=ALL_CONFIDENCES)
    scores = [each for each in tape.scores() if (each.phase, each.subset) == (None, "all")]
    usual = [each for each in scores if (each.confidence, each.stat) == (KEPT_CONFIDENCE, "avg")]
    return Row(
        part,
        all(x.coverage >= x.confidence - COVERAGE_SLACK for x in ScoreReport(0, 0, scores, []).pooled),
        not any(falls_short(each) for each in scores if each.confidence in CONFIDENCES or part == "worst"),
        sum(each.estimates for each in usual),
        sum(each.unknown for each in usual),
        errors,
        {f"{each.scope} {each.kind}": each.interval_score for each in usual if each.interval_score},
    )


def _campaign(part: str, case: cases.Case) -> Row:
    return _scored(part, case.source(), case.timing)


def _unseen(town: str, event: str, gateways: int, seed: int) -> Row:
    return _scored("unseen", unseen.town(unseen.TOWNS[town], event, gateways, 1.0, seed), cases.TIMING)


def _worst(seed: int) -> Row:
    return _scored("worst", worst.town(np.random.default_rng(seed)), worst.TIMING)


def _real(path: Path, timing: Timing, seed: int) -> Row:
    recording = Recording.open(path)
    outages = real.outages(recording, timing, seed, whole=False)
    return _scored("real", replace(recording, outages=outages, drops_file=None), timing)


def _story(story: str, seed: int) -> Row:
    """A story is judged only over all its estimates, which are mostly of sensors or places."""
    run = judge(STORIES[story](np.random.default_rng(seed)))
    scores = {"sensor any": run.score} if run.estimates else {}
    return Row("stories", run.holds, run.holds, run.estimates, run.unknown, 0, scores)


def _alerts(case: cases.Case) -> Row:
    with tempfile.TemporaryDirectory() as folder:
        levels.tape(case, path := Path(folder) / "run.npz")
        run = dict(np.load(path))
    over, _, _, missed, false, _, clears, _ = levels.minutes(run).tolist()
    counted, is_over, *_ = levels.scored(run)
    clean = (levels.trailing(run["truth"], levels.SPAN).mean(-1) < CLEAN) & (run["threshold"] == SMOKE)
    undecided, under = (run["judged"]["verdict"] == each for each in (Verdict.UNDECIDED, Verdict.UNDER))
    windows = {
        "Minutes wrongly `under`": under & is_over,
        "Undecided minutes": undecided,
        "Minutes of clean air in an outage": clean,
        "Of those, undecided for `smoke`": undecided & clean,
    }
    figures = {"Minutes over": over, "Missed minutes": missed, "False minutes": false}
    figures["False all-clears"] = clears
    figures |= {name: float((x & counted).sum()) * cases.TIMING.window_s / 60 for name, x in windows.items()}
    return Row("alerts", figures=figures)


def _fault(fault: str, seed: int) -> Row:
    return Row("faults", figures={FAULTS[fault].figure: minutes_lost(fault, seed) / FAULT_ROUNDS})


def _cpu(seed: int) -> Row:
    with tempfile.TemporaryDirectory() as folder:
        spent = 1e3 * million.timed(0, seed, Path(folder), 800)[million.PHASES["The outage"], :3].mean(axis=0)
        flapping = 1e3 * million.timed(0, seed, Path(folder), 800, flap=0.025)[million.HISTORY :, :3]
    figures = {
        "Core-ms to estimate an outage's window of 40,000 sensors": float(spent[0]),
        "The same, with observing and learning": float(spent.sum()),
        "All three, with a new 2.5% of gateways silent in each window": float(flapping.sum(axis=1).mean()),
    }
    return Row("cpu", figures=figures)
