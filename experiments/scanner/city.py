"""Makes the site and the reports that the other scripts use.

    python city.py DIR [GATEWAYS [SENSORS_EACH [SENSORS_A_CELL]]]

The real gateway logic makes one gateway in a hundred's reports, with 2% of readings lost. Every gateway of the site
then borrows those of one that has the same kinds of sensor.
"""

import pickle
import sys
import time
from collections import defaultdict
from pathlib import Path

import msgspec
from vicinal.core.reports.report import decode_report
from vicinal.live.harness import prepare
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site
from vicinal.testing.bench import tape

NODES = [f"127.0.0.1:{port}" for port in (10010, 10020, 10030)]


def main(folder: Path, gateways: int = 50_000, each: int = 8, cell: int = CELL_SENSORS) -> None:
    options = {"sensors_per_gateway": each, "history": 0, "lead_in_s": 0, "light": True, "loss": 0.02}
    story = prepare(folder, gateways, 2, nodes=NODES, cell_sensors=cell, **options).starting(time.time())
    site = Site.open(folder)
    names = list(site.plans[0].city.gateway_ids)
    files = [GatewayFile.load(folder, name, site.settings) for name in names]
    alike, made = defaultdict(list), defaultdict(list)
    for each in files:
        alike[bytes(each.roster.kinds)].append(each)
    lenders = {each.roster.gateway: each for some in alike.values() for each in some[: 1 + len(some) // 100]}
    for window in list(tape._make(story, list(lenders.values())))[-6:]:
        for one in window:
            made[bytes(lenders[one.gateway].roster.kinds)].append(decode_report(one.report))
    rows = [
        (
            f.roster.gateway,
            f.roster.digest(),
            bytes(f.roster.kinds),
            f.token,
            [(l.name, l.port) for l in f.links],
        )
        for f in files
    ]
    cells = [(cell.id, list(cell.gateways), list(cell.halo), cell.replicas) for cell in site.plans[0].cells]
    (folder / "city.pickle").write_bytes(pickle.dumps((site.id, rows, cells, dict(made))))
    sizes = [len(msgspec.msgpack.encode(report)) for some in made.values() for report in some]
    print(f"{len(cells)} cells, reports of {sum(sizes) / len(sizes):.0f} bytes, at most {max(sizes)}")
    print(f"{sum(len(cell[1]) for cell in cells)} owned, {sum(len(cell[2]) for cell in cells)} in halos")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
