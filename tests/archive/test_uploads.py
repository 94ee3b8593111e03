"""An upload to S3 that fails halfway."""

import http.client
import shutil
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from vicinal.archive.store import HASTY, Bucket
from vicinal.core.errors import Refused
from vicinal.site import paths
from vicinal.testing.minio import Minio

pytestmark = [pytest.mark.live, pytest.mark.skipif(not shutil.which("minio"), reason="needs MinIO")]


@contextmanager
def refusing_once(endpoint, word):
    """Yields the URL of a proxy that answers 503 to the first request whose path has the word."""
    refused = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while self.headers.get("Transfer-Encoding"):
                size = int(line := self.rfile.readline(), 16)
                body += line + self.rfile.read(size + 2)
                if not size:
                    break
            status, headers, data = 503, [], b"<Error><Code>SlowDown</Code></Error>"
            if word in self.path and not refused:
                refused.append(self.path)
            else:
                link = http.client.HTTPConnection(endpoint.removeprefix("http://"), timeout=60)
                link.request(self.command, self.path, body, dict(self.headers))
                answer = link.getresponse()
                status, headers, data = answer.status, answer.getheaders(), answer.read()
                link.close()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("transfer-encoding", "content-length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_PUT = do_POST = do_HEAD = do_DELETE = do_GET = relay

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_failed_part_replaces_nothing_and_a_large_object_keeps_its_headers(tmp_path):
    with Minio(tmp_path / "minio") as minio:
        bucket, large = minio.bucket(), bytes(range(256)) * 90_000
        bucket.put("days/a.csv", b"old")
        for data, part in (b"small", 1), (large, 1), (large, 2), (large, 3):
            with refusing_once(minio.endpoint, f"partNumber={part}") as url, pytest.raises(Refused):
                keys, one_try = tmp_path / paths.ARCHIVE_KEYS, HASTY._replace(silence_s=60)
                Bucket(minio.url, url, "us-east-1", keys, "default", one_try).put("days/a.csv", data)
            assert bucket.get("days/a.csv") == b"old"
        bucket.put("days/a.csv", large, {"Content-Type": "text/csv"})
        assert bucket.sizes("days") == {"a.csv": len(large)} and bucket.get("days/a.csv") == large
        with bucket._files.open_input_stream("history/vicinal/days/a.csv") as file:
            assert file.metadata()["Content-Type"] == b"text/csv"
