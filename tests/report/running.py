"""Runs `vicinal report`."""

import csv

from tests.api.rig import START_S
from tests.archive.past import vicinal


def report(rig, out, hours, *options):
    """Each file's rows."""
    period = "--from", START_S, "--to", START_S + hours * 3600
    done = vicinal("report", rig.site.path, *period, "--out", out, *options)
    assert done.returncode == 0 and not done.stderr, done.stderr
    return {
        path.stem: list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines(keepends=True)))
        for path in out.glob("*.csv")
    }
