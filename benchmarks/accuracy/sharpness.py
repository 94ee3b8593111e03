"""Compares the estimator's 95% interval score with the peers', on the same results.

python -m benchmarks.accuracy.sharpness RUNS PEERS [--likely]

The results are the averages of silent sensors and of their districts, in each run's compared windows. Our
bounds stay as published, and an unknown costs the city-wide range. A peer's bounds are scaled, with
hindsight, by a factor for each kind and scope:

same coverage    in each scenario, the least that covers as many of the results we published as we did
one factor       the same, pooled over all scenarios, since a deployed method is not told its scenario
per-run rule     the least that covers 93% in every run in which we did
per-run by side  the same, with the pair of factors for the two sides that scores best
best factor      in each scenario, whichever gives the lowest score, however little it covers

The best peer is chosen afresh for each scenario, kind and scope.
"""

import argparse
import copy
import itertools
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy.stats import gmean

from benchmarks.accuracy.campaign import load
from benchmarks.accuracy.cases import FIRES
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import KEPT_CONFIDENCE
from benchmarks.accuracy.widening import Bounds
from vicinal.core.quantities.kinds import Kind
from vicinal.replay.scoreboard import FAR, MOSTLY_DARK, SILENT
from vicinal.replay.scoring.verdict import COVERAGE_SLACK

PEERS = ("last_value", "inverse_distance", "pykrige", "gpboost")
RULES = ("same coverage", "one factor", "per-run rule", "per-run by side", "best factor")
SCOPES = ("sensor", "district")


class Results:
    """Every compared result of a campaign, with each method's bound."""

    def __init__(self, runs: Path, peers: Path, likely: bool = False) -> None:
        columns = defaultdict(list)
        for case in (run.case for run in load(runs) if (peers / f"{run.case.name}.npz").exists()):
            ours, theirs = (dict(np.load(folder / f"{case.name}.npz")) for folder in (runs, peers))
            if likely and case.scenario in FIRES:
                continue
            ours |= {"lo": ours["likely_lo"], "hi": ours["likely_hi"]} if likely else {}
            keys = theirs[PEERS[0]][:, :2].astype(np.int64) @ (1 << 24, 1)
            _, mine, others = np.intersect1d(ours["window"] << 24 | ours["row"], keys, return_indices=True)
            assert ((ours["marks"] & SILENT) > 0).sum() == ((ours["marks"][mine] & SILENT) > 0).sum()
            for name, column in ours.items():
                columns[name].append(column[mine])
            columns["scenario"].append(np.full(len(mine), case.scenario))
            columns["seed"].append(np.full(len(mine), case.seed))
            for name in (*PEERS, "oracle"):
                columns[name].append(theirs[name][others, 2:] if name in theirs else np.zeros((len(mine), 3)))
        self.column = column = {name: np.concatenate(parts) for name, parts in columns.items()}
        self.peers = {name: Bounds(column["truth"], *column[name].T) for name in (*PEERS, "oracle")}
        self.ours = Bounds(*(column[name] for name in Bounds._fields))
        self.known = np.isfinite(column["mean"])
        self.covered = (column["lo"] <= column["truth"]) & (column["truth"] <= column["hi"])
        self.score = np.where(self.known, self.ours.scores(), column["city_range"])
        self.scenarios = np.unique(column["scenario"]).tolist()
        self._family = {
            (scope, kind): np.flatnonzero((column["scope"] == scope) & (column["kind"] == kind))
            for scope, kind in itertools.product((0, 1), Kind)
        }

    def rows(self, scope: int, kind: int, scenario: str | None = None) -> np.ndarray:
        rows = self._family[scope, kind]
        return rows if scenario is None else rows[self.column["scenario"][rows] == scenario]

    def factor(self, peer: str, rule: str, rows: np.ndarray) -> float | tuple[float, float]:
        bounds, known = self.peers[peer], rows[self.known[rows]]
        if rule == "best factor" or not len(known):
            return bounds.take(rows).best_factor()
        if not rule.startswith("per-run"):
            return bounds.take(known).factor_for(self.covered[known].mean())
        seed, least = self.column["seed"][known], KEPT_CONFIDENCE - COVERAGE_SLACK
        runs = (known[seed == each] for each in np.unique(seed))
        held = [bounds.take(run) for run in runs if self.covered[run].mean() >= least]
        both = max(run.factor_for(least) for run in held)
        if rule == "per-run rule":
            return both
        pairs = [
            (lower, max(run.upper_factor_for(least, lower) for run in held))
            for lower in both * np.geomspace(0.01, 3, 60)
        ]
        return min(
            [(both, both), *(pair for pair in pairs if np.isfinite(pair[1]))],
            key=lambda pair: gmean([run.scores(pair).mean() for run in held]),
        )

    def peer_scores(self, peer: str, rule: str) -> np.ndarray:
        scores = np.zeros(len(self.score))
        scenarios = self.scenarios if rule in ("same coverage", "best factor") else [None]
        for scope, kind, scenario in itertools.product((0, 1), Kind, scenarios):
            rows = self.rows(scope, kind, scenario)
            scores[rows] = self.peers[peer].take(rows).scores(self.factor(peer, rule, rows))
        return scores

    def ratios(self, scores: list[np.ndarray], scope: int, only: np.ndarray | None = None) -> np.ndarray:
        """(scenarios, kinds): our score over the best of these. NaN where there are no results."""
        table = np.full((len(self.scenarios), len(Kind)), np.nan)
        for (at, scenario), kind in itertools.product(enumerate(self.scenarios), Kind):
            rows = self.rows(scope, kind, scenario)
            if len(rows := rows if only is None else rows[only[rows]]):
                table[at, kind] = self.score[rows].mean() / min(each[rows].mean() for each in scores)
        return table


def overall(table: np.ndarray) -> str:
    return f"{gmean(table, axis=None, nan_policy='omit'):.2f}" if np.isfinite(table).any() else "-"


def show_oracle(results: Results, peer_scores: list[np.ndarray]) -> None:
    lines = []
    for scope, kind in itertools.product((0, 1), Kind):
        rows = results.rows(scope, kind, "gaussian")
        oracle = results.peers["oracle"].take(rows)
        matched = oracle.scores(results.factor("oracle", "same coverage", rows)).mean()
        coverages = results.covered[rows].sum() / results.known[rows].sum(), (oracle.needed() <= 1).mean()
        ours, best = results.score[rows].mean(), min(each[rows].mean() for each in peer_scores)
        error = (
            np.nanmean(np.abs(results.ours.take(rows).mean - oracle.truth))
            / np.abs(oracle.mean - oracle.truth).mean()
        )
        ratios = ours / matched, ours / oracle.scores().mean(), error, matched / best
        lines.append(
            [f"{SCOPES[scope]} {kind.label}", *(f"{x:.1%}" for x in coverages), *(f"{x:.2f}" for x in ratios)]
        )
    head = ["Result", "Our coverage", "Its own coverage", "Ours / oracle, same coverage", "Ours / unwidened"]
    show("The oracle", [*head, "Our MAE / its MAE", "Oracle / best peer"], lines)


def show_by_scenario(
    title: str, results: Results, scores: list[np.ndarray], only: np.ndarray | None = None
) -> None:
    table = np.hstack([results.ratios(scores, scope, only) for scope in (1, 0)])
    rows = [
        [name, *(f"{each:.2f}" for each in row)] for name, row in zip(results.scenarios, table, strict=True)
    ]
    head = ["Scenario", *(f"{SCOPES[scope]} {kind.label}" for scope in (1, 0) for kind in Kind)]
    show(f"By scenario: {title}", head, [*rows, ["all", *map(overall, table.T)]])
    print(f"\nDistricts {overall(table[:, :3])}, sensors {overall(table[:, 3:])}.")


def show_without_slack(results: Results, best_scores: list[np.ndarray]) -> None:
    """What is left of the gap without unknowns, and without the room kept for a bad run."""
    results = copy.copy(results)
    results.score = results.score.copy()
    for scope, kind, scenario in itertools.product((0, 1), Kind, results.scenarios):
        rows = results.rows(scope, kind, scenario)
        ours = results.ours.take(rows := rows[results.known[rows]])
        results.score[rows] = ours.scores(ours.best_factor())
    show_by_scenario("published results, ours at its best factor too", results, best_scores, results.known)
    results.score = np.abs(results.ours.mean - results.ours.truth)
    errors = [np.abs(results.peers[peer].mean - results.ours.truth) for peer in PEERS]
    show_by_scenario("mean absolute error of published results", results, errors, results.known)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", type=Path)
    parser.add_argument("peers", type=Path)
    parser.add_argument("--likely", action="store_true", help="the likely range, in runs with no fire")
    results = Results(**vars(parser.parse_args()))
    scores = {rule: [results.peer_scores(peer, rule) for peer in PEERS] for rule in RULES}
    print(f"{len(np.unique(results.column['seed']))} runs, {len(results.score)} results.")
    rows = [
        [
            rule,
            SCOPES[scope],
            *(overall(results.ratios(some, scope)) for some in (each, *([x] for x in each))),
        ]
        for (rule, each), scope in itertools.product(scores.items(), (1, 0))
    ]
    show("Our score over theirs", ["Widening", "Scope", "Best", *PEERS], rows)

    same, marks = scores[RULES[0]], results.column["marks"]
    subsets = {"published": results.known, "mostly dark": marks & MOSTLY_DARK > 0, "far": marks & FAR > 0}
    subsets |= {f"{name}, published": subsets[name] & results.known for name in ("mostly dark", "far")}
    rows = [
        [name, *(overall(results.ratios(same, scope, only)) for scope in (1, 0))]
        for name, only in subsets.items()
    ]
    show("Subsets, at the same coverage", ["Results", "District", "Sensor"], rows)

    for rule in ("same coverage", "per-run by side", "best factor"):
        show_by_scenario(rule, results, scores[rule])
    if "gaussian" in results.scenarios:
        show_oracle(results, same)
    show_without_slack(results, scores["best factor"])


if __name__ == "__main__":
    main()
