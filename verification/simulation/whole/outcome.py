"""Runs one schedule in an interpreter of its own, and brings back what it showed."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from verification.simulation.whole.shape import Shape

ROOT = Path(__file__).parents[3]
FILE, TRANSCRIPT = "outcome.json", "transcript.txt"


class Schedule(msgspec.Struct, frozen=True):
    seed: int
    shape: Shape
    faults: tuple[str, ...] = ()
    """In place of those that the seed draws."""
    mutant: str = ""


class Outcome(msgspec.Struct, frozen=True):
    seed: int
    violations: list[str]
    doubts: list[str] = []
    history: str = ""
    """A digest of which process ran when, and of all that clients sent and got."""
    faults: dict[str, int] = {}
    evidence: dict[str, int] = {}
    simulated_s: float = 0.0
    cpu_s: float = 0.0


def run(schedule, keep=None):
    """`keep` is a new folder that is left with the site, its logs and the record."""
    with tempfile.TemporaryDirectory(prefix="vicinal-simulation-") as scratch:
        folder = Path(keep or scratch).resolve()
        folder.mkdir(parents=True, exist_ok=not keep)
        module = "verification.simulation.whole.play"
        variables = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        with (folder / TRANSCRIPT).open("w") as transcript:
            code = subprocess.run(
                [sys.executable, "-uX", "faulthandler", "-m", module, msgspec.json.encode(schedule), folder],
                cwd=ROOT,
                env=os.environ | variables,
                stdout=transcript,
                stderr=transcript,
            ).returncode
        if code:
            last_words = (folder / TRANSCRIPT).read_text().strip().rpartition("\n")[2]
            return Outcome(schedule.seed, [f"the run ended with {code}: {last_words}"])
        return msgspec.json.decode((folder / FILE).read_bytes(), type=Outcome)
