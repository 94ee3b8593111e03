"""Marks tests that need the C extension."""

import os
import shutil
import sysconfig
from pathlib import Path

import pytest

CAN_BUILD = shutil.which("cc") and Path(sysconfig.get_path("include"), "Python.h").exists()
needs_extension = pytest.mark.skipif(
    not CAN_BUILD or "VICINAL_NO_EXTENSIONS" in os.environ, reason="the C extension is not in use"
)
