"""Stores that lose or spoil objects, or do not answer."""

import os
import random
import signal
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.api.rig import until
from tests.archive.past import MIDNIGHT_S, Past, replayed, sql, value_at, vicinal
from vicinal.archive import store
from vicinal.archive.archive import Archive, cells_of
from vicinal.archive.sql.contents import Contents
from vicinal.archive.sql.query import connected
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.core.timing import SPAN

FEW = 40
EVERYTHING = "SELECT count(*), bit_xor(hash(each)) FROM (FROM windows UNION ALL FROM hours) each"


def history(step):
    sensor = replayed()[0].sensor_ids[5]
    return f"/v1/sensors/{sensor}/history?from={MIDNIGHT_S}&to={MIDNIGHT_S + 3600}&step={step}"


def flip(path, chance):
    data = bytearray(path.read_bytes())
    data[chance.randrange(4, len(data))] ^= 1 << chance.randrange(8)
    path.write_bytes(data)


def spoilings(path, other, chance):
    """Spoils a file in each way in turn, and then puts it back."""
    sound = path.read_bytes()
    for spoil in (
        lambda: flip(path, chance),
        lambda: path.write_bytes(sound[: len(sound) // 2]),
        lambda: path.write_bytes(other.read_bytes()),
        path.unlink,
    ):
        spoil()
        yield
        path.write_bytes(sound)


def objects(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file())


def test_a_spoilt_or_lost_object_gives_an_error_and_never_another_answer(tmp_path):
    def everything():
        contents = Contents(Archive.of(past.site), cells_of(past.site))
        with connected(contents, past.site) as database:
            return database.sql(EVERYTHING).fetchall()

    with Past(tmp_path, FEW) as past:
        ((span, pointer),), chance, refused = past.upload().items(), random.Random(1), set()
        right, files = everything(), objects(past.store)
        for path, other in zip(files, files[1:] + files[:1], strict=True):
            for _ in spoilings(path, other, chance):
                try:
                    assert everything() == right
                except Damaged:
                    refused.add(path.name.partition(".")[2])
                if path.parent.name not in ("store", "progress"):
                    with pytest.raises(Damaged):
                        past.jobs().stub(span, pointer, False, False)
        assert refused >= {"json", "manifest.json", "sensors.parquet", "curves.parquet", "districts.parquet"}


def test_a_replica_mends_objects_from_its_blocks_or_from_the_mirror(tmp_path):
    with Past(tmp_path, SPAN + 1, mirror_url=str(tmp_path / "mirror")) as past:
        span, chance = past.spans[0], random.Random(2)
        rows, pointer = past.rows(history("window")), past.upload()[span]
        sound = {path: path.read_bytes() for path in objects(past.store)}
        for path in sound:
            flip(path, chance)
        past.evict()
        assert {path: path.read_bytes() for path in objects(past.store)} == sound

        lost = [path for path in sound if pointer.generation in path.name]
        for path in lost:
            path.unlink()
        past.forget()
        assert past.rows(history("window")) == rows
        past.jobs().stub(span, pointer, False, False)
        assert {path: path.read_bytes() for path in objects(past.store)} == sound


def test_a_read_that_meets_damage_is_refused_and_reported(tmp_path):
    with Past(tmp_path, SPAN + 1) as past:
        past.evict()
        for path in [*past.store.rglob("*.sensors.parquet"), *past.store.rglob("*.sensor.tallies")]:
            path.write_bytes(path.read_bytes()[::-1])
        for path in history("window"), history("hour"), f"/v1/windows/{MIDNIGHT_S}":
            assert past.raw(path)[0] == 503
        assert {window // SPAN for _, window in until(lambda: past.protocols["n1"].damage)} == {past.spans[0]}
        done = vicinal("sql", past.site.path, "FROM windows")
        assert (done.returncode, done.stdout, "fails its checksum" in done.stderr) == (2, "", True)


def test_an_upload_that_the_store_spoils_gets_no_manifest(tmp_path, monkeypatch):
    put = store.Folder.put
    monkeypatch.setattr(
        store.Folder,
        "put",
        lambda self, name, data: put(self, name, data[: -1 if "curves" in name else None]),
    )
    with Past(tmp_path, FEW) as past:
        with pytest.raises(Unavailable, match="did not keep"):
            past.upload()
        assert not list(past.store.rglob("*manifest*"))


def test_objects_with_the_same_serials_but_other_blocks_are_not_taken_for_a_replicas_own(tmp_path):
    with Past(tmp_path, FEW) as past:
        window, other = past.windows.stop, value_at(past.windows.stop, shift=9)
        past.run(past.commit(past.cell, [value_at(window)], ["n1"]))
        past.run(
            past.commit(
                past.cell,
                [type(other)(window, value_at(window).serial, other.used, other.summary, other.detail)],
                ["n2"],
            )
        )
        first, second = (past.jobs(node).upload(past.claim(past.spans[0])) for node in ("n1", "n2"))
        assert first.digest == second.digest
        assert first.generation != second.generation


@pytest.mark.parametrize("lost", [[], ["site.json"], ["site.json", "progress/p1-c1.json"]])
def test_another_sites_archive_is_left_alone(tmp_path, lost):
    with Past(tmp_path, FEW) as first, Past(tmp_path / "other", FEW, url=str(first.store)) as second:
        first.upload()
        for name in lost:
            (first.store / name).unlink()
        before = objects(first.store)
        with pytest.raises(InputError, match="another site"):
            second.upload()
        with pytest.raises(InputError, match="another site"):
            second.jobs().delete_before(second.spans.stop)
        assert objects(first.store) == before
        first.jobs().delete_before(first.spans.start)
        assert objects(first.store) == sorted({*before, first.store / "site.json"})
        first.jobs().delete_before(first.spans.stop)
        assert not objects(first.store / "spans")


@pytest.mark.parametrize(
    ("settings", "safe"),
    [
        ({"url": "a", "durable": True}, False),
        ({"url": "a", "mirror_url": "b"}, False),
        ({"url": "s3://a"}, False),
        ({"url": "s3://a", "mirror_url": "b"}, False),
        ({"url": "s3://a", "durable": True}, True),
        ({"url": "s3://a", "mirror_url": "s3://b"}, True),
    ],
)
def test_eviction_needs_two_stores_or_a_durable_one_and_no_folder_on_this_disk(tmp_path, settings, safe):
    with Past(tmp_path, 1, endpoint="http://127.0.0.1:1", **settings) as past:
        for name in "ab":
            (past.site.path / name).mkdir()
        assert past.jobs().is_safe() == safe


def test_the_s3_client_is_told_everything_even_if_the_operator_gave_nothing(tmp_path, monkeypatch):
    for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "REGION", "DEFAULT_REGION", "ENDPOINT_URL"):
        monkeypatch.delenv(f"AWS_{name}", raising=False)
    monkeypatch.setattr(store.pyarrow.fs, "S3FileSystem", dict)
    given = store.Bucket("s3://a", "", "", tmp_path / "none", "default")._files
    assert all(given[name] for name in ("anonymous", "region", "endpoint_override"))
    (tmp_path / "keys").write_text("aws_secret_access_key = hidden")
    with pytest.raises(Unavailable, match=r"\[default\]") as refusal:
        store.Bucket("s3://a", "", "", tmp_path / "keys", "default").list("")
    assert "hidden" not in str(refusal.value)


def test_keys_are_taken_up_as_they_come_and_are_renewed(tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    monkeypatch.setattr(store.pyarrow.fs, "S3FileSystem", dict)
    bucket = store.Bucket("s3://a", "", "", tmp_path / "keys", "default")
    assert bucket._files["anonymous"]
    for secret in ("old", "new"):
        (tmp_path / "keys").write_text(f"[default]\naws_access_key_id = k\naws_secret_access_key = {secret}")
        assert bucket._files["secret_key"] == secret


def test_the_mirror_takes_its_own_keys_whole_or_else_the_default_ones(tmp_path, monkeypatch):
    def given(more):
        default = "[default]\naws_access_key_id = k\naws_secret_access_key = s\naws_session_token = t\n"
        (tmp_path / "keys").write_text(default + more)
        files = store.Bucket("s3://a", "", "", tmp_path / "keys", "mirror")._files
        return files["access_key"], files["secret_key"], files["session_token"]

    monkeypatch.setattr(store.pyarrow.fs, "S3FileSystem", dict)
    assert given("") == ("k", "s", "t")
    assert given("[mirror]\naws_access_key_id = m\naws_secret_access_key = n") == ("m", "n", None)
    with pytest.raises(OSError, match=r"\[mirror\], and under it"):
        given("[mirror]\naws_access_key_id = m")


@pytest.mark.parametrize(
    ("root", "folders", "file"), [(0o700, 0o700, 0o600), (0o770, 0o770, 0o640), (0o1777, 0o775, 0o644)]
)
def test_whoever_may_read_a_shared_folder_may_read_its_objects(tmp_path, root, folders, file):
    tmp_path.chmod(root)
    umask = os.umask(0o077)
    try:
        store.Folder(tmp_path).put("spans/cell/object", b"a")
    finally:
        os.umask(umask)
    assert [path.stat().st_mode & 0o7777 for path in sorted(tmp_path.rglob("*"))] == [folders, folders, file]


def test_on_s3_a_stopped_server_refuses_evicted_reads_and_holds_up_no_other(tmp_path, minio):
    with Past(tmp_path, SPAN + 9, url=minio.url, endpoint=minio.endpoint) as past:
        minio.write_keys(past.site.path)
        rows = {step: past.rows(history(step)) for step in ("window", "hour")}
        past.evict()
        assert int(sql(past.site, "SELECT count(*) AS n FROM hours")[0]["n"]) > len(replayed()[0])
        past.forget()
        minio.process.send_signal(signal.SIGSTOP)
        assert past.raw(history("window"))[0] == 503
        assert past.rows(history("window").replace(f"{MIDNIGHT_S}&to=", ""))
        minio.kill()
        assert past.raw(history("hour"))[0] == 503
        with pytest.raises(Unavailable):
            past.upload()
        minio.start()
        until(lambda: all(past.raw(history(step))[0] == 200 for step in rows))
        assert {step: past.rows(history(step)) for step in rows} == rows


class HoursAhead(BaseHTTPRequestHandler):
    """An S3 server whose clock is two hours ahead, and whose every object is the byte `a`."""

    def date_time_string(self, timestamp=None):
        return super().date_time_string(time.time() + 7200)

    def do_HEAD(self):
        dated_s = datetime.fromisoformat(self.headers["X-Amz-Date"]).timestamp()
        self.send_response(200 if abs(dated_s - time.time() - 7200) < 900 else 403)
        self.send_header("Content-Length", "1")
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(b"a")


def test_a_nodes_first_read_succeeds_though_its_clock_is_hours_from_the_stores(tmp_path):
    (keys := tmp_path / "keys").write_text("[default]\naws_access_key_id = k\naws_secret_access_key = s")
    with ThreadingHTTPServer(("127.0.0.1", 0), HoursAhead) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint, once = f"http://127.0.0.1:{server.server_port}", store.HASTY._replace(silence_s=60)
        try:
            assert store.Bucket("s3://history", endpoint, "", keys, "default", once).get("a") == b"a"
        finally:
            server.shutdown()
