"""The URLs that caches may keep."""

import itertools
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from tests.api.rig import DARK, Rig, W, small_city, until
from tests.ports import free_ports
from vicinal.client import Client, Unavailable

NGINX = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
SETTINGS = """
daemon off; master_process off; pid pid; error_log stderr;
events {{}}
http {{
    log_format cached '$upstream_cache_status $uri';
    access_log access.log cached;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
    uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path cache keys_zone=vicinal:1m;
    server {{
        listen 127.0.0.1:{port};
        location / {{ proxy_pass {node}; proxy_cache vicinal; }}
    }}
}}
"""


def test_a_name_stands_for_one_version_on_every_node(rig):
    rig.publish(W, silent=[DARK])
    (cell,) = rig.get("/v1/latest")["cells"]
    first = rig.get(f"{cell['url']}?scope=sensor,district")
    assert first == rig.get("/v1/windows/latest") == rig.get(f"{cell['url']}?scope=sensor,district", "n2")
    rig.publish(W)
    assert rig.get("/v1/latest")["cells"][0]["url"] != cell["url"]
    assert rig.get(f"{cell['url']}?scope=sensor,district") == first
    with rig.open(cell["url"], "n3") as response:
        assert (response.status, response.getheader("Cache-Control")) == (410, "no-store")


def test_no_shared_cache_may_keep_what_needs_a_token(town):
    with town.open("/v1/latest") as pointer, town.open(town.get("/v1/latest")["cells"][0]["url"]) as block:
        assert pointer.getheader("Cache-Control") == "private, max-age=1"
        assert block.getheader("Cache-Control") == "private, max-age=31536000, immutable"


@pytest.mark.skipif(not NGINX, reason="needs nginx")
def test_behind_two_caches_the_client_never_steps_back(tmp_path):
    def marks(table):
        return {row["id"]: (row["window_start"], row["version"]) for row in table.to_pylist()}

    def answers(url):
        try:
            with Client(url, timeout_s=0) as probe:
                return probe.get("/healthz")
        except Unavailable:
            return False

    def publish():
        for step in itertools.count():
            if done.wait(0.05):
                return
            rig.publish(W + 1 + step // 2)

    with Rig(tmp_path / "site", city=small_city(8), sensors_max=24) as rig, ExitStack() as stack:
        rig.publish(W)
        urls, done = [], threading.Event()
        for node in ("n1", "n2"):
            folder, [port] = tmp_path / node, free_ports(1)
            folder.mkdir()
            (folder / "nginx.conf").write_text(SETTINGS.format(port=port, node=rig.url(node)))
            nginx = stack.enter_context(
                subprocess.Popen([NGINX, "-p", folder, "-c", "nginx.conf", "-e", "stderr"])
            )
            stack.callback(nginx.kill)
            urls.append(f"http://127.0.0.1:{port}")
        until(lambda: all(map(answers, urls)))
        client, other = (stack.enter_context(closing(Client(urls))) for _ in range(2))
        publishing = stack.enter_context(ThreadPoolExecutor()).submit(publish)
        stack.callback(done.set)
        seen, pointed = [], []

        def read_through_each():
            for url in urls:
                client.transport.url = other.transport.url = url
                seen.append(marks(client.latest()))
                other.latest()
                pointed.append(other.get("/v1/latest")["cells"][0]["window_start"])
            return pointed != sorted(pointed) and len({str(each) for each in seen}) > 3

        until(read_through_each, 60)
        assert not publishing.done()
        assert all(old[name] <= new[name] for old, new in itertools.pairwise(seen) for name in old)
    served = (tmp_path / "n1" / "access.log").read_text() + (tmp_path / "n2" / "access.log").read_text()
    assert "HIT /v1/blocks/" in served and "HIT /v1/latest" in served
