"""A report as plain text."""

import itertools

from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import PROMISES, ScoreReport, falls_short

TITLES = {
    "all": "first-published results that were not exact",
    "silent": "those with no readings",
    "mostly_dark": "mostly dark districts",
    "far": "those far from any live sensor",
    "revised": "later versions that were not exact",
}
HEADINGS = ("scope", "kind", "stat", "estimates", "coverage", "score", "width", "MAE", "unknown", "no truth")
LINE = "  {:<9}{:<12}{:<4}{:>11}{:>10}{:>10}{:>10}{:>10}{:>9}{:>10}"


def describe(report: ScoreReport) -> str:
    """The whole run by subset, then each phase. Sums and the phases' subsets are left to the JSON form."""
    lines = [f"{report.results:,} results over {report.windows:,} windows"]
    lines += [
        f"Over all estimates, confidence {each.confidence:g}: {each.coverage:.1%} of {each.estimates:,} hold"
        for each in report.pooled
    ]
    titles = TITLES
    if report.without_first:
        titles = TITLES | {"all": "the earliest versions in the file that are not exact"}
        lines.append(
            f"{report.without_first:,} results are in the file only as revisions, so the estimates that they "
            "replaced are not scored. `vicinal export --view first` has those"
        )
    groups = itertools.groupby(report.scores, lambda score: (score.confidence, score.phase, score.subset))
    for (confidence, phase, subset), scores in groups:
        if phase is None or subset == "all":
            title = f"{'Whole run' if phase is None else f'Phase {phase!r}'}, confidence {confidence:g}"
            shown = [score for score in scores if score.stat != "sum" or (phase, subset) == (None, "all")]
            lines += ["", f"{title}: {titles[subset]}", LINE.format(*HEADINGS), *map(_line, shown)]
    lines.append("")
    for broken in report.broken:
        lines.append(f"BROKEN ({broken.count:,}): {PROMISES[broken.promise]}")
        lines += [f"  {example}" for example in broken.examples]
    if not report.pooled:
        lines.append("No estimate was scored, so nothing is known of the bounds.")
    if not report.broken:
        lines.append("No promise is broken." if report.pooled else "The other checks passed.")
    return "\n".join(lines)


def _line(score: Score) -> str:
    def show(value: float | None, form: str) -> str:
        return "-" if value is None else format(value, form)

    return LINE.format(
        score.scope,
        score.kind,
        score.stat,
        f"{score.estimates:,}",
        ("!" if falls_short(score) else "") + show(score.coverage, ".1%"),
        *(show(value, ".4g") for value in (score.interval_score, score.width, score.mae)),
        show(score.unknown_share, ".1%"),
        f"{score.no_truth:,}",
    )
