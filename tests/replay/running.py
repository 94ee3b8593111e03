"""Runs the `vicinal` command."""

import subprocess
import sys


def vicinal(*arguments):
    command = [sys.executable, "-m", "vicinal", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)
