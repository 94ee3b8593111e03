"""Wrote a release's fixture of a site whose gateway is in the state of `troubled.leave`.

It is run as `make.py` is, and needs Mosquitto.
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.formats import troubled
from tests.formats.running import VICINAL, Running, pack

NOW_S = 1_798_761_600

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        troubled.create(root := Path(folder), VICINAL)
        with Running(root, NOW_S) as site:
            left = troubled.leave(site)
        (root / "expected.json").write_text(json.dumps(left))
        pack(root, Path(__file__).with_name(f"{sys.argv[1]}-troubled.tar.xz"), left["now_s"])
