"""The C extension's build and its checks of arguments. Each function is tested beside its twin."""

import os
import subprocess
import sys
import zipfile
from pathlib import Path

import numpy as np
import pytest

from tests.native import needs_extension
from vicinal import native

ROOT = Path(__file__).parents[1]


def installed(folder, **environment):
    """Builds a wheel and unpacks it. Returns its name."""
    build = [sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", folder]
    subprocess.run(build, cwd=ROOT, env=os.environ | environment, check=True, capture_output=True)
    (wheel,) = folder.glob("*.whl")
    with zipfile.ZipFile(wheel) as archive:
        archive.extractall(folder)
    return wheel.name


def has_extension(folder):
    script = "from vicinal import native; print(native.FOLDER.parents[1], bool(native.compiled))"
    where, _, has = subprocess.check_output([sys.executable, "-c", script], cwd=folder, text=True).rpartition(
        " "
    )
    assert Path(where) == folder
    return has == "True\n"


@needs_extension
def test_a_wheel_has_the_extension_and_one_of_other_sources_is_not_loaded(tmp_path):
    assert native.compiled, "run `make install`"
    assert not installed(tmp_path, CFLAGS="-Werror").endswith("-none-any.whl")
    assert has_extension(tmp_path)
    with (tmp_path / "vicinal/native/call.h").open("a") as source:
        source.write("\n")
    assert not has_extension(tmp_path)


@pytest.mark.parametrize("compiler", ["/no/such/compiler", "false"])
def test_a_wheel_is_built_without_a_working_compiler(tmp_path, compiler):
    assert installed(tmp_path, CC=compiler).endswith("-py3-none-any.whl")
    assert not has_extension(tmp_path)


@needs_extension
@pytest.mark.parametrize(
    ("place", "wrong", "message"),
    [
        (0, np.zeros((2, 3), np.float32), "argument 1 has format f"),
        (0, np.zeros((2, 3), ">f8"), "argument 1 has format >d"),
        (0, np.zeros((3, 2)).T, "contiguous"),
        (0, None, "bytes-like"),
        (2, np.array([0, 2]), "out of range"),
        (3, np.ones(3, bool), "argument 4 has 3 entries, not 2"),
        (4, np.array([-1]), "out of range"),
        (5, "0.3", "real number"),
        (7, np.frombuffer(bytes(12), np.float32), "read-only"),
        (8, 0, "too many arguments"),
    ],
)
def test_a_wrong_argument_is_refused_before_anything_is_written(place, wrong, message):
    solution = np.zeros(3, np.float32)
    sensors, spot = np.array([[1.0, 0, 0], [-1, 0, 0]]), np.zeros(3)
    given = [sensors, spot, np.arange(2), np.ones(2, bool), np.arange(1), 0.3, 1.0, solution]
    with pytest.raises((TypeError, ValueError), match=message):
        native.compiled.kriging_weights(*given[:place], wrong, *given[place + 1 :])
    with pytest.raises(ValueError, match="too few arguments"):
        native.compiled.kriging_weights(*given[: place % 8])
    assert not solution.any()
    native.compiled.kriging_weights(*given)
    assert solution[:2].tolist() == [0.5, 0.5]
