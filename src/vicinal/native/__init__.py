"""The optional C extension. Each of its functions has a twin in Python, which is its fallback and its test.

`hatch_build.py` compiles every C file of this folder into it. `call.h` says how to add a function.
"""

import hashlib
import importlib
import os
from pathlib import Path
from types import ModuleType

FOLDER = Path(__file__).parent


def digest_of_sources() -> str:
    sources = b"".join(path.read_bytes() for path in sorted(FOLDER.glob("*.[ch]")))
    return hashlib.sha256(sources).hexdigest()


def _load() -> ModuleType | None:
    if os.environ.get("VICINAL_NO_EXTENSIONS"):
        return None
    try:
        module = importlib.import_module("vicinal.native._compiled")
    except ImportError:
        return None
    # In a checkout, the sources can change after the build.
    return module if digest_of_sources() == module.SOURCES else None


compiled = _load()
"""None without the extension. Read it as `native.compiled` at each use, so that tests can take it away."""
