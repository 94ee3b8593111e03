"""No spoiled input makes a decoder crash, hang or fill the memory. `targets` says what else must hold."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.fuzz.mutation import NESTED
from tests.gateway.pole import Pole
from vicinal.core.timing import Timing

CASES = {"datagrams": 3000, "reports": 600, "rows": 50, "gateway_files": 200, "cursors": 5000}


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enforces the cap on memory")
@pytest.mark.parametrize("target", CASES)
def test_spoiled_input_is_refused_or_harmless(target):
    done = subprocess.run(
        [sys.executable, "-m", "tests.fuzz.targets", target, "0", str(CASES[target])],
        cwd=Path(__file__).parents[2],
        # Each further arena would take 64 MB of the capped address space, whenever threads overlap.
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "1", "PYTHONHASHSEED": "0"},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    ends = json.loads(done.stdout)
    assert sum(ends.values()) == CASES[target]
    assert ends["refused" if target == "rows" else "taken"] > CASES[target] / 20


@pytest.mark.parametrize(
    "data",
    [b"\x81\xa1x" + NESTED, b"\x81\xa4fast\x81\xb0s000/temperature\x93\x00\x00\x00"],
    ids=["nested too deep", "no time between readings"],
)
def test_a_spoiled_file_of_rhythms_stops_no_gateway(tmp_path, monkeypatch, data):
    (tmp_path / "rhythms").write_bytes(data)
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    for _ in range(50):
        pole.send("s000", pole.true_s, [20])
        pole.run(0.5)
    assert pole.result("s000", pole.true_s - 10) == (10, 20)
