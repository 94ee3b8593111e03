"""Resumes a released site, and checks what it answers."""

import itertools
import math
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from tests.formats.running import NODES, key, to_rows
from vicinal.gateway.spool.records import UNNAMED_MAGIC

FIXTURE = Path(__file__).parent / "released" / "08ca50a.tar.xz"


def same(old, new):
    """New fields are allowed. Numbers may differ only as two machines' arithmetic does."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(name in new and same(old[name], new[name]) for name in old)
    if isinstance(old, list):
        return isinstance(new, list) and len(old) == len(new) and all(map(same, old, new))
    if isinstance(old, float):
        return isinstance(new, int | float) and math.isclose(old, new, rel_tol=1e-9, abs_tol=1e-7)
    return old == new


def as_now(old, new):
    """What an old row should be today: an hour's version has the formula's number on top.

    A sum no longer fills in the windows that lack its row, but its bound must still hold the old one.
    """
    start, end = (datetime.fromisoformat(old[name]) for name in ("window_start", "window_end"))
    if end - start < timedelta(hours=1):
        return old
    old = old | {"version": old["version"] % 2**40 + 2**40}
    if (old["stat"], old["status"]) == ("sum", "partial") and new["mean"] < old["mean"] * 0.999:
        assert new["lo"] <= new["mean"] and new["lo"] <= old["lo"] and same(old["hi"], new["hi"]), (old, new)
        return old | {"mean": new["mean"], "lo": new["lo"]}
    return old


def check_results(site, expected, *stages):
    """Windows and hours over HTTP, from each node in turn, and every sensor through `vicinal export`."""

    def check(path, node):
        wanted = {key(row): row for stage in stages for row in to_rows(expected[stage][path])}
        rows = site.exported(expected["end_s"]) if path == "export" else site.rows(path, node)
        assert sorted(map(key, rows)) == sorted(wanted), path
        changed = [(wanted[key(row)], row) for row in rows if not same(as_now(wanted[key(row)], row), row)]
        assert not changed, f"{path}: {len(changed)} rows differ. The first was, and is: {changed[0]}"

    paths = sorted(expected["before"], key=lambda path: path != "export")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check, paths, itertools.cycle(NODES)))


def check_late_readings_count(site, late):
    site.wait_until_exact(late)
    for sensor, start_s, mean in late:
        [row] = site.rows(f"/v1/sensors/{sensor}?stat=avg&at={start_s}")
        assert (row["version"], row["observed"]) == (2, 1)
        assert row["lo"] == row["mean"] == row["hi"] == pytest.approx(mean, abs=0.01)


def resume(site, gateway):
    """A spool of release 0.1.0 names no site, so its upgrade step is to vouch for it."""
    files = (site.site / "data" / "gateways" / gateway).glob("spool/*.spool")
    unnamed = any(path.read_bytes().startswith(UNNAMED_MAGIC) for path in files)
    site.run("gateway", "--id", gateway, "--resume", *["--trust-clock"] * unnamed)
    site.start(gateway)
