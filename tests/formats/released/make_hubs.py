"""Wrote a release's fixture of a site whose hubs are in the state of `hubs.leave`. It needs Mosquitto.

From this repository's root: `python -m tests.formats.released.make_hubs COMMIT THAT_RELEASES_VICINAL`.
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.formats import hubs
from tests.formats.running import HUBS, NODES, Running, pack

NOW_S = 1_798_761_600

if __name__ == "__main__":
    commit, *vicinal = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        hubs.create(root := Path(folder), vicinal)
        with Running(root, NOW_S) as site:
            site.releases = dict.fromkeys(NODES + HUBS, vicinal)
            left = hubs.leave(site)
        (root / "expected.json").write_text(json.dumps(left))
        pack(root, Path(__file__).with_name(f"{commit}-hubs.tar.xz"), left["now_s"])
