"""Compiles `src/vicinal/native` if this machine has a C compiler and Python's headers."""

import os
import runpy
import shlex
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

LIBRARY = "_compiled.abi3.so"
# With no fused multiply-add, every processor rounds alike.
FLAGS = "-O3 -std=gnu11 -Wall -ffp-contract=off -fno-math-errno -fno-trapping-math -fvisibility=hidden -fPIC"
LINKING = "-bundle -undefined dynamic_lookup" if sys.platform == "darwin" else "-shared"


def compile_extension(folder: Path, target: Path) -> None:
    sources = sorted(folder.glob("*.c"))
    digest = runpy.run_path(str(folder / "__init__.py"))["digest_of_sources"]()
    tables = " ".join(f"TABLE({path.stem})" for path in sources if path.stem != "call")
    command = [
        *shlex.split(f"{os.environ.get('CC', 'cc')} {FLAGS} {LINKING} {os.environ.get('CFLAGS', '')}"),
        *(f"-I{sysconfig.get_path('include')}", f'-DSOURCES="{digest}"', f"-DTABLES={tables}"),
        *(*map(str, sources), "-lm", "-o", str(target)),
    ]
    subprocess.run(command, check=True)


class Extension(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        folder = Path(self.root, "src/vicinal/native")
        editable = version == "editable"
        self._scratch = tempfile.TemporaryDirectory(dir=folder if editable else None)
        built = Path(self._scratch.name, LIBRARY)
        try:
            compile_extension(folder, built)
        except (OSError, subprocess.CalledProcessError) as error:
            self.app.display_warning(f"Vicinal will run without its C extension: {error}")
            return
        if editable:
            built.replace(folder / LIBRARY)  # Running processes keep the file that they have mapped.
        else:
            build_data["force_include"][str(built)] = f"vicinal/native/{LIBRARY}"
            build_data.update(pure_python=False, infer_tag=True)

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._scratch.cleanup()
