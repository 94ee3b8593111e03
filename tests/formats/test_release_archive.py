"""Real nodes and SQL read a release's archive as it did. `released/make_archive.py` says what that holds."""

import itertools
import json
import shutil
from pathlib import Path

import pytest

from tests.formats.resuming import same
from tests.formats.running import NODES, Running, to_rows, with_store

pytestmark = [pytest.mark.live, pytest.mark.skipif(not shutil.which("minio"), reason="needs minio")]


@pytest.mark.parametrize("restored", [False, True])
@pytest.mark.parametrize("release", ["4dece0a", "ec1130d2", "2aa65bc0"])
def test_its_hot_evicted_and_expired_hours_read_the_same(tmp_path, release, restored):
    shutil.unpack_archive(Path(__file__).parent / "released" / f"{release}-archive.tar.xz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with with_store(tmp_path), Running(tmp_path, expected["now_s"]) as site:
        assert {query: site.run("sql", query) for query in expected["sql"]} == expected["sql"]
        if restored:
            shutil.rmtree(site.site / "data")
            for node in NODES:
                site.run("restore", tmp_path / "backup", "--node", node)
        site.start(*NODES)
        if restored:
            for node in NODES:
                site.get("/healthz", node)
            site.run("apply")
        for (path, columns), node in zip(expected["results"].items(), itertools.cycle(NODES)):
            old, new = to_rows(columns), site.rows(path, node)
            if restored and release == "2aa65bc0":  # From level 4, a restore raises earlier versions.
                assert all(was.pop("version") < now["version"] for was, now in zip(old, new, strict=True))
            assert same(old, new), path
        assert {query: site.run("sql", query) for query in expected["sql"]} == expected["sql"]
