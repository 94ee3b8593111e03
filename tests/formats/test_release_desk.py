"""The real desk and clerk take up a release's store, bundle and folder."""

import csv
import json
import re
import shutil
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import pytest

from tests.desk.office import Provider, call
from tests.formats.running import VICINAL, Running, until
from tests.ports import free_ports
from vicinal.logbook.mark import MARK
from vicinal.validated.currency import HEARTBEAT

pytestmark = pytest.mark.live


def test_its_log_and_amendments_stand_and_its_waiting_request_is_applied(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "released" / "2aa65bc0-desk.tar.xz", tmp_path)
    left, [port] = json.loads((tmp_path / "expected.json").read_text()), free_ports(1)
    with Running(tmp_path, left["now_s"]) as site, closing(Provider()) as provider:
        for file in tmp_path.glob("*/desk.toml"):
            text = re.sub(r'store = ".*"', f'store = "{tmp_path / "store"}"', file.read_text())
            file.write_text(re.sub(r'issuer = ".*"', f'issuer = "{provider.url}"', text))
        shutil.copy(site.site / "site.toml", tmp_path / "desk")

        def ask(path, body=None, key=None):
            with suppress(OSError):
                token, method = provider.token(), "POST" if body else "GET"
                return call(f"http://127.0.0.1:{port}{path}", token, method, body, key)[1]

        def outcome(key):
            return until(lambda: (state := ask(f"/v1/log/{key}")["state"]) != "waiting" and state, key)

        def start(name, *command):
            site.processes[name] = subprocess.Popen(command, env=site._environment, start_new_session=True)

        site.start("n1")
        start("desk", *VICINAL, "desk", tmp_path / "desk", "--port", str(port))
        log = until(lambda: ask("/v1/log"), "the desk")["entries"]
        assert log[0] | {"detail": ""} == left["log"][0] | {"detail": ""}
        assert log[1:] == left["log"][1:] and (tmp_path / "store" / MARK).exists()

        start("clerk", *site.command("clerk"))
        assert outcome("waiting") == "applied"
        for sensor in "s10", "s11":  # Sixty devices allow three, and the release has removed two.
            ask("/v1/mutes", {"sensor_id": sensor, "hours": 1, "reason": "r"}, sensor)
        assert [outcome("s10"), outcome("s11")] == ["applied", "needs_operator"]

        until(lambda: (tmp_path / "store" / HEARTBEAT).exists(), "the desk's first round")
        site.stop("desk")
        shutil.rmtree(tmp_path / "store" / "validated")
        start("desk", *VICINAL, "desk", tmp_path / "desk", "--port", str(port))
        until(lambda: any(tmp_path.glob("store/validated/manifest.json")), "the validated files")
        site.run("export", "--validated", "--out", tmp_path / "out.csv", "--to", left["start_s"] + 3 * 3600)
    with (tmp_path / "out.csv").open(encoding="utf-8-sig", newline="") as file:
        hours = list(csv.DictReader(file))
    assert [{name: row[name] for name in left["hours"][0]} for row in hours] == left["hours"]
    assert {row["amended"] for row in hours} == {"", "void", "rescale", "replace", "members"}
