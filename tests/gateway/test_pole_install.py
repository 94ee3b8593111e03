"""`deploy/gateway` holds all that a gateway imports, and agrees with the whole product."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement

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


def test_filling_gaps_loads_no_more_of_numpy():
    """Some of its functions load a module of 2 MB on their first call."""
    script = (
        "import sys, numpy\n"
        "from vicinal.gateway.imputation.model import learn\n"
        "series, before = numpy.sin(numpy.arange(1800) ** 2).reshape(9, 200), set(sys.modules)\n"
        "learn(series, numpy.ones((9, 9)), 30, 1.0, 0.01)\n"
        "assert set(sys.modules) == before, set(sys.modules) - before"
    )
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def test_it_starts_without_the_libraries_that_it_seldom_needs():
    script = (
        "import sys, vicinal.gateway.service, vicinal.gateway.__main__ as main; main._parser()\n"
        "print(*{'aiohttp', 'cryptography', 'paho', 'scipy', 'shutil'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split() == []


def test_it_installs_in_155_mb():
    """A new environment has 26 MB of pip and setuptools."""
    wanted, sizes = list(POLE["project"]["dependencies"]), {}
    while wanted:
        each = Requirement(wanted.pop())
        if each.name not in sizes and (not each.marker or each.marker.evaluate({"extra": ""})):
            paths = (Path(file.locate()) for file in metadata.files(each.name))
            sizes[each.name] = sum(512 * path.stat().st_blocks for path in paths if path.exists())
            wanted += metadata.requires(each.name) or []
    assert 26 + sum(sizes.values()) / 2**20 <= 155
