"""`deploy/gateway` holds all that a gateway imports, and agrees with the whole product."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import vicinal

ROOT = Path(__file__).parents[2]
POLE, WHOLE = (
    tomllib.loads((ROOT / each / "pyproject.toml").read_text()) for each in ("deploy/gateway", ".")
)


def test_it_asks_for_the_same_versions():
    assert set(POLE["project"]["dependencies"]) <= set(WHOLE["project"]["dependencies"])
    assert POLE["project"]["version"] == vicinal.__version__ + "+gateway"


def test_its_files_run_without_the_other_libraries(tmp_path):
    for source, target in POLE["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"].items():
        (tmp_path / target).parent.mkdir(parents=True, exist_ok=True)
        (shutil.copy if source.endswith(".py") else shutil.copytree)(
            ROOT / "deploy/gateway" / source, tmp_path / target
        )
    others = set(WHOLE["project"]["dependencies"]) - set(POLE["project"]["dependencies"])
    absent = [re.split("[><=;]", each)[0].replace("-", "_") for each in others]
    script = (
        f"import sys; sys.modules.update(dict.fromkeys({absent}))\n"
        "import vicinal.gateway.service, vicinal.gateway.inputs.mqtt, vicinal.gateway.inputs.http\n"
        f"assert vicinal.__file__.startswith({str(tmp_path)!r})\n"
        "from vicinal.gateway.__main__ import main; main()"
    )
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    done = subprocess.run(
        [sys.executable, "-c", script, "--help"], env=environment, capture_output=True, text=True
    )
    assert done.returncode == 0 and "gateway" in done.stdout, done.stderr
