"""A run that is killed after any write leaves a true data package, and the next run mends the rest."""

import csv
import io
import json
import os
import shutil
from itertools import count

import pytest

from tests.api.rig import START_S, small_city
from tests.opendata.made_up import publish, row
from tests.opendata.sites import contents, resources
from vicinal.core.timing import DAY_S
from vicinal.site.provisioning.create import create_site

BEFORE = (
    "",
    [row(START_S + DAY_S * day, "s", 10.0) for day in (0, 1, 2)]
    + [row(START_S + 2 * DAY_S, "t", 1.0, kind="no2")],
)
AFTER = 'labels = ["street"]', [row(START_S + DAY_S * day, "s", 10.0 * day) for day in (1, 2, 3)]
"""A day goes, one stays, one changes and keeps its size, and one comes. So do a kind and a label."""


class Killed(BaseException):
    pass


def killed_after(writes):
    def altered(store):
        def dying(write):
            def checked(*given):
                nonlocal writes
                if (writes := writes - 1) < 0:
                    raise Killed
                write(*given)

            return checked

        store.put, store.delete = dying(store.put), dying(store.delete)
        return store

    return altered


def check_package(out):
    for each in resources(out) if (out / "datapackage.json").exists() else ():
        data = (out / each["path"]).read_bytes()
        if schema := each.get("schema"):
            schema = json.loads((out / schema).read_bytes()) if isinstance(schema, str) else schema
            head = next(csv.reader(io.StringIO(data.decode("utf-8-sig"))))
            assert head == [field["name"] for field in schema["fields"]]


@pytest.mark.parametrize(
    ("first", "then"),
    [(None, AFTER), (None, BEFORE), (BEFORE, AFTER), (BEFORE, BEFORE)],
    ids=["first run", "first run, then restored", "later run", "later run, then restored"],
)
def test_a_kill_after_any_write(tmp_path, monkeypatch, first, then):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    folder = create_site(tmp_path / "site", small_city(), listening=False).path

    def run(state, out, *altered):
        (folder / "publish.toml").write_text(state[0])
        publish(folder, state[1], out, *altered)

    (start := tmp_path / "start").mkdir()
    if first:
        run(first, start)
    run(then, clean := tmp_path / "clean")
    for writes in count():
        out = shutil.copytree(start, tmp_path / str(writes))
        try:
            run(AFTER, out, killed_after(writes))
            break
        except Killed:
            check_package(out)
        run(then, out)
        assert contents(out) == contents(clean), writes
    assert writes > 10
