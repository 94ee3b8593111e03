"""Reports a campaign's coverage, run by run, and its sharpness beside another campaign on the same seeds.

python -m benchmarks.accuracy.coverage RUNS [--against OTHER_RUNS] [--csv FILE]

A run holds if its bounds cover as often as asked, less 2 points. Over all estimates that is tested from 0.5
to 0.99, and for each kind and scope from 0.8.
"""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import geometric_mean

from msgspec.structs import replace

from benchmarks.accuracy.campaign import Run, load
from benchmarks.accuracy.cases import FIRES, NATIONAL
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import CONFIDENCES
from vicinal.replay.scoring.verdict import COVERAGE_SLACK, ScoreReport, falls_short
from vicinal.results.table import SCOPES

LEVELS = [f"{confidence:g}" for confidence in CONFIDENCES]


def held(runs: list[Run], *confidences: float) -> int:
    return sum(not any(score.confidence in confidences for score, _ in run.misses) for run in runs)


def holds_pooled(run: Run, *scopes: str) -> bool:
    scores = [each for each in run.scores if each.scope in scopes]
    pooled = ScoreReport(0, 0, scores, []).pooled
    return all(each.coverage >= each.confidence - COVERAGE_SLACK for each in pooled)


def promises(runs: list[Run]) -> None:
    fires = [run for run in runs if run.case.scenario in FIRES]
    calm = [run for run in runs if run.case.scenario not in FIRES]
    groups = {
        "All": runs,
        "No fire": [run for run in calm if run.case.generator != NATIONAL],
        "National": [run for run in calm if run.case.generator == NATIONAL],
        "Any fire": fires,
        "Upwind of the hole": [run for run in fires if run.case.scenario == "upwind"],
        "In the hole, or at its edge": [run for run in fires if run.case.scenario != "upwind"],
        "Of triple strength": [run for run in fires if run.case.strength == 3],
    }
    rows = []
    for name, group in groups.items():
        pooled = [sum(holds_pooled(run, *scopes) for run in group) for scopes in (SCOPES, ["district"])]
        rows.append([name, len(group), *pooled, held(group, *CONFIDENCES)])
    show(
        "Runs that hold", ["Runs", "Of", "Over all estimates", "Districts apart", "Each kind and scope"], rows
    )
    print("\nMiss over all estimates:", *(run.case.name for run in runs if not holds_pooled(run, *SCOPES)))


def likely(runs: list[Run]) -> None:
    rows = []
    for name, eventful in (("No fire", False), ("Any fire", True)):
        group = [run for run in runs if run.likely and (run.case.scenario in FIRES) == eventful]
        ranges, ratios = [replace(run, scores=run.likely) for run in group], defaultdict(list)
        for run in group:
            bounds = ScoreReport(0, 0, run.scores, [])
            for each in (each for each in run.likely if each.stat == "avg" and each.interval_score):
                bound = bounds.score(each.scope, each.kind, confidence=each.confidence)
                ratios[each.scope].append(each.interval_score / bound.interval_score)
        pooled = [sum(holds_pooled(run, *scopes) for run in ranges) for scopes in (SCOPES, ["district"])]
        apart = sum(not any(map(falls_short, run.likely)) for run in group)
        rows.append(
            [name, len(group), *pooled, apart, *(f"{geometric_mean(x):.2f}" for x in ratios.values())]
        )
    head = ["Runs", "Of", "Over all estimates", "Districts apart", "Each kind and scope"]
    show("The likely range at 0.95", [*head, "Sensors' score, over the bound's", "Districts'"], rows)


def compare(runs: list[Run], others: list[Run]) -> None:
    """Geometric means, over runs and kinds, of the averages' interval scores. Unknowns are charged."""

    def scores(some: list[Run]) -> dict[tuple, float]:
        return {
            (run.case, each.scope, each.kind, each.confidence): each.interval_score
            for run in some
            for each in run.scores
            if (each.subset, each.stat) == ("all", "avg") and each.interval_score
        }

    ours, theirs, ratios = scores(runs), scores(others), defaultdict(list)
    for key in ours.keys() & theirs.keys():
        case, scope, kind, confidence = key
        for group in "all", f"kind: {kind}", f"generator: {case.generator}":
            ratios[group, scope, confidence].append(ours[key] / theirs[key])
    rows = [
        [group, scope, *(f"{geometric_mean(ratios[group, scope, each]):.3f}" for each in CONFIDENCES)]
        for group, scope in sorted({key[:2] for key in ratios})
    ]
    show("Interval score over the other campaign's", ["Runs", "Scope", *LEVELS], rows)


def unknown_share(scores: list) -> str:
    total = sum(score.estimates + score.unknown for score in scores)
    return f"{sum(score.unknown for score in scores) / total:.1%}" if total else "-"


def by_scenario(runs: list[Run]) -> None:
    groups = defaultdict(list)
    for run in runs:
        groups[run.case.scenario].append(run)
    rows = []
    for name, group in (groups | {"all": runs}).items():
        scores = [each for run in group for each in run.scores if (each.subset, each.stat) == ("all", "avg")]
        unknown = [
            unknown_share([each for each in scores if each.scope == at]) for at in ("sensor", "district")
        ]
        counts = [held(group, confidence) for confidence in CONFIDENCES]
        rows.append([name, len(group), *counts, held(group, *CONFIDENCES), *unknown])
    head = ["Scenario", "Runs", *LEVELS, "All four", "Sensors unknown", "Districts unknown"]
    show("Runs that hold for each kind and scope", head, rows)


def by_result(runs: list[Run], subset: str) -> None:
    groups = defaultdict(list)
    for run in runs:
        for score in run.scores:
            if score.subset == subset:
                groups[score.scope, score.kind, score.stat].append(score)
    rows = []
    for key, scores in sorted(groups.items()):
        cells = []
        for confidence in CONFIDENCES:
            some = [score for score in scores if score.confidence == confidence and score.estimates]
            covered = sum(score.coverage * score.estimates for score in some)
            pooled = covered / max(1, sum(score.estimates for score in some))
            cells.append(f"{pooled:.1%} ({sum(map(falls_short, some))})")
        rows.append([" ".join(key), len(some), *cells, unknown_share(scores)])
    show(f"Pooled coverage (runs that miss): {subset}", ["Result", "Runs", *LEVELS, "Unknown"], rows)


def misses(runs: list[Run]) -> None:
    """One row for each run and result. A sum is left out when its average missed too."""
    rows = []
    for run in runs:
        groups = defaultdict(list)
        for score, cause in run.misses:
            groups[score.scope, score.kind, score.stat].append((score, cause))
        for (scope, kind, stat), group in groups.items():
            if stat != "sum" or (scope, kind, "avg") not in groups:
                cause = max(group, key=lambda miss: miss[0].confidence - miss[0].coverage)[1]
                figures = ", ".join(f"{score.coverage:.1%} at {score.confidence:g}" for score, _ in group)
                rows.append([run.case.name, f"{scope} {kind} {stat}", group[0][0].estimates, figures, cause])
    show("Every miss", ["Run", "Result", "Estimates", "Coverage", "Failures"], rows)


def write_csv(runs: list[Run], path: Path) -> None:
    """For each run and confidence, its worst-covered result."""
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow([*runs[0].case._fields[:5], "confidence", "worst_result", "coverage", "holds"])
        for run in runs:
            for confidence in CONFIDENCES:
                scores = [
                    s for s in run.scores if (s.confidence, s.subset) == (confidence, "all") and s.estimates
                ]
                if worst := min(scores, key=lambda score: score.coverage, default=None):
                    result = f"{worst.scope} {worst.kind} {worst.stat}"
                    writer.writerow(
                        [*run.case[:5], confidence, result, f"{worst.coverage:.4f}", held([run], confidence)]
                    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--csv", type=Path)
    parser.add_argument("--against", type=Path)
    arguments = parser.parse_args()
    runs = load(arguments.folder)
    core_s, errors = sum(run.core_s for run in runs), sum(run.errors for run in runs)
    print(f"{len(runs)} runs, {core_s:.0f} core-seconds, {errors} errors in the estimator.")
    promises(runs)
    likely(runs)
    if arguments.against:
        compare(runs, load(arguments.against))
    by_scenario(runs)
    for subset in ("all", "mostly_dark", "far"):
        by_result(runs, subset)
    misses(runs)
    if arguments.csv:
        write_csv(runs, arguments.csv)


if __name__ == "__main__":
    main()
