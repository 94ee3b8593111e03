"""What a rolling upgrade, and then a roll on empty disks, cost a loaded six-node site.

python -m benchmarks.recovery.rolls --gateways 400
"""

import sys
import tempfile
from pathlib import Path

import typer

from benchmarks.recovery.level_before import LEVEL_BEFORE, install_level_before
from vicinal.live.signals import interrupt_on_termination
from vicinal.testing.chaos.run import Trial, run


def main(gateways: int = 400, minutes: float = 5, seed: int = 0, keep: Path | None = None) -> None:
    interrupt_on_termination()
    with tempfile.TemporaryDirectory(prefix="vicinal-rolls-") as scratch:
        if not (old := install_level_before(Path(scratch) / "old")):
            sys.exit(f"this needs a Git checkout that has commit {LEVEL_BEFORE}")
        kinds = ("upgrade", "reimage", "roll")
        trial = Trial(gateways, minutes, seed, kinds=kinds, nodes=6, cells=6, old_release=old)
        verdict = run(trial, (keep or Path(scratch) / "site").absolute(), print)
    print(verdict.describe())
    raise typer.Exit(verdict.exit_code)


if __name__ == "__main__":
    typer.run(main)
