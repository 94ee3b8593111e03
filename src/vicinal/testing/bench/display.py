"""A live run's figures as plain text."""

from vicinal.live.scenario import STALL_S
from vicinal.testing.bench.fault import Fault
from vicinal.testing.bench.outcome import Outcome, Spread
from vicinal.testing.bench.run import Result

_WAITS = {
    "district": "districts",
    "sensor": "sensors",
    "outage_start": "an outage's first window",
    "after_stall": "after the stall",
}
_FAULTS = {
    Fault.KILL: "The publishing node was killed and restarted",
    Fault.PAUSE: "The publishing node was paused and resumed",
    Fault.STALL: f"Every node was paused for {STALL_S} s",
    Fault.ZONE: "One of three zones was killed and restarted",
    Fault.RECONNECT: "Every gateway lost its connections at once",
}


def describe(result: Result) -> str:
    trial, central, gateway = result.trial, result.central, result.gateway
    lines = [
        f"{result.sensors:,} sensors, {trial.gateways:,} gateways, {trial.minutes:g} min, seed {trial.seed}",
        f"{trial.nodes} central nodes on {trial.cores} cores each"
        + ("" if result.isolated else ", shared with each other or the load: this machine has too few"),
    ]
    if trial.fault != Fault.NONE:
        lines.append(_FAULTS[trial.fault])
    if trial.flap:
        lines.append(f"In each window, {trial.flap:.1%} of the gateways reported a window late")
    if result.history_windows < trial.history:
        lines.append(
            f"There was time for only {result.history_windows} of {trial.history} windows of history"
        )
    if result.fed.overdue:
        lines.append(f"This machine fell behind: {result.fed.overdue:,} datagrams missed their window")
    traffic = ", ".join(
        f"{way.replace('_', ' ')} {count / 1e6:.2f}" for way, count in central.bytes_per_window.items()
    )
    lines += [
        "",
        *measurements(result.outcome),
        "",
        f"Central, all nodes: {central.core_s_per_window:.2f} core-s a window, {central.memory_mb:,.0f} MB",
        f"  Main processes and front ends: {central.intake_core_s_per_window:.2f} core-s a window",
        *([f"  MB a window over TCP: {traffic}"] if traffic else []),
        f"Gateways: {gateway.memory_mb:,.0f} MB in {gateway.processes:,} processes, "
        f"{gateway.core_share:.2%} of a core each, {gateway.report_bytes:,.0f} bytes a report",
        *verdict(result.outcome),
    ]
    return "\n".join(lines)


def verdict(outcome: Outcome) -> list[str]:
    checked = f"Checked {outcome.results:,} answers. Late data revised {outcome.revised:,} averages."
    return ["", checked, *([f"BROKEN: {text}" for text in outcome.broken] or ["No promise is broken."])]


def measurements(outcome: Outcome) -> list[str]:
    lines = [f"{'Wait from close until read, s':<32}{'p50':>8}{'p99':>8}{'max':>8}"]
    lines += [f"  {_WAITS[name]:<30}{_spread(spread, 1, '.2f')}" for name, spread in outcome.waits.items()]
    if "after_stall" in outcome.waits:
        recovered = "never" if outcome.recovered_s is None else f"{outcome.recovered_s:.1f} s after the stall"
        lines.append(f"Waits were normal again: {recovered}")
    elif outcome.recovered_s is not None:
        lines.append(f"Waits were normal again: {outcome.recovered_s:.1f} s after the connections broke")
    if reasons := sorted(outcome.unknown_by_reason.items()):
        lines.append("First published unknown: " + ", ".join(f"{count:,} {why}" for why, count in reasons))
    lines.append(f"Reported on time, but first published unheard: {outcome.unheard_share:.3%} of sensors")
    lines += [
        "",
        f"{'95% bounds of averages':<26}{'estimates':>11}{'coverage':>10}{'score':>10}{'unknown':>9}",
    ]
    lines += [
        f"  {score.scope:<10}{score.kind:<14}{score.estimates:>11,}{_show(score.coverage, '.1%'):>10}"
        f"{_show(score.interval_score, '.4g'):>10}{_show(score.unknown_share, '.1%'):>9}"
        for score in outcome.scores
    ]
    if outcome.reads:
        lines += [
            "",
            f"{'Reads, ms':<22}{'answered':>10}{'p50':>8}{'p99':>8}{'max':>8}{'refused':>9}{'failed':>8}",
        ]
        lines += [
            f"  {kind:<20}{reads.latency.count:>10,}{_spread(reads.latency, 1000, '.1f')}"
            f"{reads.refused:>9,}{reads.failed:>8,}"
            for kind, reads in outcome.reads.items()
        ]
    return lines


def _spread(spread: Spread, scale: float, form: str) -> str:
    times_s = (spread.p50_s, spread.p99_s, spread.max_s)
    return "".join(f"{_show(None if s is None else s * scale, form):>8}" for s in times_s)


def _show(value: float | None, form: str) -> str:
    return "-" if value is None else format(value, form)
