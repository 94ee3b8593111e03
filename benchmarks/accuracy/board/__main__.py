"""The scoreboard: coverage, scores, unknowns, missed, false and undecided minutes, and CPU, on fixed seeds.

python -m benchmarks.accuracy.board FOLDER [--against OTHER] [--recordings FOLDER] [--part worst]

Run it before and after a change, into two folders, and give the first as `--against`. Tune on other seeds.
The CPU's row is timed alone, after the others.
"""

import argparse
import os
from collections import defaultdict
from pathlib import Path
from statistics import geometric_mean

import msgspec

from benchmarks.accuracy.board.rows import PARTS, Row, plan, record
from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show


def load(folder: Path | None) -> dict[str, Row]:
    paths = sorted(folder.glob("*.json")) if folder else []
    return {path.stem: msgspec.json.decode(path.read_bytes(), type=Row) for path in paths}


def report(ours: dict[str, Row], theirs: dict[str, Row]) -> None:
    """With another board, only the runs that both have. Its figures are in brackets."""
    names = [name for name in ours if name in theirs or not theirs]
    boards = [[each[name] for name in names] for each in (ours, theirs) if each]

    def cell(figures: list[float], form: str = "") -> str:
        return f"{figures[0]:{form}}" + "".join(f" ({each:{form}})" for each in figures[1:])

    lines = []
    for part in PARTS:
        runs = [[row for row in board if row.part == part and row.estimates] for board in boards]
        if runs[0]:
            held = [[sum(getattr(row, x) for row in some) for some in runs] for x in ("holds", "each_holds")]
            unknown = [
                sum(x.unknown for x in some) / sum(x.unknown + x.estimates for x in some) for some in runs
            ]
            scores = [_score(runs, scope) for scope in ("district", "sensor")]
            lines.append([part, len(runs[0]), *map(cell, held), cell(unknown, ".2%"), *scores])
    scores = [f"{whose} score" + ", over theirs" * bool(theirs) for whose in ("Districts'", "Sensors'")]
    show(
        "Bounds",
        ["Part", "Runs", "Hold over all estimates", "Each kind and scope", "Unknown", *scores],
        lines,
    )

    totals: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(boards))
    for number, board in enumerate(boards):
        for row in board:
            for name, figure in (row.figures | {"Errors in the estimator": row.errors}).items():
                totals[name][number] += figure
    show("Alerts and cost", ["Figure", "Value"], [[name, cell(x, ".1f")] for name, x in totals.items()])
    print("\nMiss over all estimates:", *(name for name in names if not ours[name].holds))
    print("Miss for a kind and scope:", *(name for name in names if not ours[name].each_holds))
    print(f"{sum(ours[name].core_s for name in names) / 60:.0f} core-minutes")


def _score(runs: list[list[Row]], scope: str) -> str:
    """The geometric mean over runs and kinds, of the ratios if there are two boards."""
    figures = [
        score / other.scores[key] if others else score
        for row, *others in zip(*runs, strict=True)
        for other in others or [row]
        for key, score in row.scores.items()
        if key.startswith(scope) and key in other.scores
    ]
    return f"{geometric_mean(figures):.3f}" if figures else "-"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="runs already there are skipped, and all are reported")
    parser.add_argument("--against", type=Path, help="another board's folder")
    parser.add_argument("--recordings", type=Path, help="as for benchmarks.accuracy.real")
    parser.add_argument("--part", choices=PARTS, action="append", help="only this one; may be repeated")
    parser.add_argument("--seed", type=int, default=14_000_000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="0 only reports")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    tasks = defaultdict(list)
    for part in arguments.part or PARTS:
        for name, *run in plan(part, arguments.seed, arguments.recordings):
            if arguments.jobs and not (path := arguments.folder / f"{part}-{name}.json").exists():
                tasks[part == "cpu"].append((path, *run))
    if tasks[False]:
        in_parallel(record, tasks[False], arguments.jobs)
    for task in tasks[True]:
        record(*task)
    report(load(arguments.folder), load(arguments.against))


if __name__ == "__main__":
    main()
