"""Adds up what several runs of `vicinal chaos --json` printed. Usage: tally.py FILE.json..."""

import sys
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from vicinal.testing.chaos.checkers.verdict import Verdict


def main() -> None:
    verdicts = [msgspec.json.decode(Path(name).read_bytes(), type=Verdict) for name in sys.argv[1:]]
    sizes, kinds, evidence = defaultdict(list), defaultdict(list), Counter()
    for verdict in verdicts:
        sizes[verdict.gateways, verdict.window_s].append(verdict)
        evidence.update(verdict.evidence)
        for kind, result in verdict.kinds.items():
            kinds[kind].append(result)
    print("| Gateways | Window, s | Runs | Faults | Violations | Worst wait, s |\n" + "|---" * 6 + "|")
    for (gateways, window_s), runs in sorted(sizes.items()):
        outcomes = ", ".join(f"{n} {name}" for name, n in Counter(run.verdict for run in runs).items())
        faults, violations = sum(run.faults for run in runs), sum(run.violations for run in runs)
        wait_s = _worst(runs, "wait_max_s")
        print(f"| {gateways} | {window_s} | {outcomes} | {faults} | {violations} | {wait_s} |")
    print("\n| Fault | Times | Worst wait, s | Resumed in, s | Recovered in, s |\n" + "|---" * 5 + "|")
    for kind, results in sorted(kinds.items()):
        figures = " | ".join(
            _worst(results, name) for name in ("wait_max_s", "resume_max_s", "recovery_max_s")
        )
        print(f"| {kind} | {sum(result.faults for result in results)} | {figures} |")
    print("\n" + ", ".join(f"{count:,} {name}" for name, count in evidence.items()))


def _worst(results: list, name: str) -> str:
    figures = [figure for result in results if (figure := getattr(result, name)) is not None]
    return f"{max(figures):.1f}" if figures else ""


if __name__ == "__main__":
    main()
