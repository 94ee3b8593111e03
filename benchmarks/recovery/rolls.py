"""What a rolling upgrade, and then a roll on empty disks, cost a loaded six-node site.

python -m benchmarks.recovery.rolls --gateways 400
"""

import subprocess
import sys
import sysconfig
import tempfile
import venv
from pathlib import Path

import typer

from vicinal.live.signals import interrupt_on_termination
from vicinal.testing.chaos.run import Trial, run

ROOT = Path(__file__).parents[2]
LEVEL_BEFORE = "85dca58e2641427bcedb370b9e71e9253a582618"
"""The last commit of the level before this checkout's."""


def install_level_before(folder: Path) -> list[str] | None:
    """Its `vicinal` command, in a virtual environment that shares our libraries. None if Git lacks it."""
    try:
        archive = subprocess.run(
            ["git", "-C", ROOT, "archive", LEVEL_BEFORE, "src"], capture_output=True, check=True
        )
    except (OSError, subprocess.CalledProcessError):
        return None
    venv.create(folder, symlinks=True)
    subprocess.run(["tar", "-xC", folder], input=archive.stdout, check=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": folder}))
    libraries = [path for path in sys.path if path.endswith("-packages")]
    (packages / "vicinal.pth").write_text("\n".join([str(folder / "src"), *libraries]))
    python = str(folder / "bin" / "python")
    subprocess.run([python, "-m", "compileall", "-q", folder / "src"], check=True)
    return [python, "-Pm", "vicinal"]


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
