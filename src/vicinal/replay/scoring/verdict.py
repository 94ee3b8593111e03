"""What a scoring run found: its scores, and the promises that were broken."""

import msgspec

from vicinal.replay.scoreboard import Score

COVERAGE_SLACK = 0.02
EXAMPLES_MAX = 3

PROMISES = {
    "coverage": "bounds hold the truth for their confidence less 2 points",
    "complete": "every window of every sensor and district is published",
    "well_formed": "each result's status, mean, bound, share observed and version agree",
    "none_failed": "no result is unknown because the estimator failed",
    "in_recording": "each result is of a sensor or district, kind and window of the recording",
    "exact_is_true": "an exact result equals the truth",
    "counted_once": "no result has more readings than could have arrived",
    "one_value": "one version of a result has one value",
    "revised_for_cause": "a higher version has more readings, a first estimate or only another suspect flag",
    "observed_rises": "the share observed never falls",
    "late_replaces": "late data replaces the estimate under a higher version",
    "nothing_lost": "every reading that arrived on time is in the last version",
}


class Broken(msgspec.Struct):
    promise: str
    """A key of `PROMISES`."""
    count: int = 0
    examples: list[str] = []


class Pooled(msgspec.Struct):
    """Coverage over all of a run's estimates, of every scope, kind and statistic."""

    confidence: float
    estimates: int
    coverage: float


class ScoreReport(msgspec.Struct):
    windows: int
    results: int
    """Every version of every result."""
    scores: list[Score]
    broken: list[Broken]
    without_first: int = 0
    """Results whose first version is not among those scored, as in an export of the newest."""
    pooled: list[Pooled] = []

    def __post_init__(self) -> None:
        whole = [
            each for each in self.scores if each.phase is None and each.subset == "all" and each.estimates
        ]
        self.pooled = []
        for confidence in sorted({each.confidence for each in whole}):
            parts = [
                (each.estimates, each.coverage or 0.0) for each in whole if each.confidence == confidence
            ]
            estimates = sum(count for count, _ in parts)
            self.pooled.append(
                Pooled(confidence, estimates, sum(n * share for n, share in parts) / estimates)
            )

    def score(
        self,
        scope: str,
        kind: str,
        stat: str = "avg",
        *,
        confidence: float | None = None,
        phase: str | None = None,
        subset: str = "all",
    ) -> Score | None:
        """The score of one group of results, or None if all of them were exact."""
        for each in self.scores:
            same = (each.scope, each.kind, each.stat, each.phase, each.subset) == (
                scope,
                kind,
                stat,
                phase,
                subset,
            )
            if same and confidence in (None, each.confidence):
                return each
        return None


def falls_short(score: Score) -> bool:
    return score.coverage is not None and score.coverage < score.confidence - COVERAGE_SLACK - 1e-9


def coverage_broken(scores: list[Score]) -> list[Broken]:
    """Checks coverage over the whole run, for each kind, scope and statistic."""
    examples = [
        f"{score.scope} {score.kind} {score.stat}: {score.coverage:.1%} of {score.estimates:,} "
        f"at confidence {score.confidence:g}"
        for score in scores
        if score.phase is None and score.subset == "all" and falls_short(score)
    ]
    return [Broken("coverage", len(examples), examples)] if examples else []
