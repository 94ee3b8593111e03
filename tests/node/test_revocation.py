"""Real nodes, each on its own bundle, and a reader whose token has been revoked."""

import shutil
import time
import urllib.error
import urllib.request
from contextlib import suppress
from unittest import mock

import psutil
import pytest
from msgspec.structs import replace

from tests.node.tier import Tier, status_of, until
from tests.site.cities import vicinal
from vicinal.cli.commands import credentials
from vicinal.client import Client
from vicinal.client.survey import survey
from vicinal.site.auth.credentials import revoke as revoke_in_folder
from vicinal.site.auth.grants import read_signed
from vicinal.site.auth.tokens import Role, node_token, reader_token
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

pytestmark = pytest.mark.live


class Guarded(Tier):
    def __init__(self, root):
        super().__init__(root / "site", gateways=4)
        write_settings(self.site.path, replace(self.site.settings, public_reads=False))
        self.root, self.site = root, Site.open(self.site.path)
        vicinal("credentials", "add", self.site.path, "--reader", "leaver")
        self.leaver = (self.site.path / "readers/leaver.token").read_text().strip()
        for node in self.site.settings.nodes:
            bundle(self.site, Role.NODE, node.name, root / node.name)

    def folders(self, name):
        return [self.root / name, "--data", self.root / name / "data"]

    def answer(self, node, token):
        url = f"http://127.0.0.1:{self.site.node(node).port}/v1/cells"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.urlopen(request, timeout=20) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None


@pytest.fixture
def tier(tmp_path):
    tier = Guarded(tmp_path)
    tier.start("n1", "n2")
    try:
        until(lambda: tier.answer("n1", tier.leaver) == tier.answer("n2", tier.leaver) == 200)
        yield tier
    finally:
        tier.kill()


def revoke(tier):
    """It fails, since n3 is down."""
    vicinal("credentials", "revoke", tier.site.path, "--reader", "leaver", code=1)
    assert tier.answer("n1", tier.leaver) == 401


def test_a_node_that_cannot_save_a_revocation_obeys_it(tier):
    saved = tier.root / "n2/data/site/credentials.json"
    until(saved.exists)
    saved.unlink()
    saved.mkdir()
    revoke(tier)
    until(lambda: tier.answer("n2", tier.leaver) == 401, 30)


def test_a_node_that_missed_a_revocation_admits_only_itself_until_it_hears_a_peer(tier):
    revoke(tier)
    tier.kill()
    tier.start("n3")
    until(lambda: tier.answer("n3", node_token(tier.site.path, "n3")) == 200)
    assert tier.answer("n3", tier.leaver) == 503
    tier.start("n1")
    until(lambda: tier.answer("n3", tier.leaver) == 401)


def test_an_old_copy_of_the_folder_neither_revives_a_token_nor_misses_a_new_one(tier):
    old = shutil.copytree(tier.site.path, tier.root / "old")
    revoke(tier)
    vicinal("credentials", "rotate", tier.site.path, "--reader", "default")
    token = reader_token(tier.site.path)
    until(lambda: tier.answer("n1", token) == 200)
    vicinal("credentials", "revoke", old, "--reader", "default", code=1)
    until(lambda: tier.answer("n1", token) == 401, 30)
    assert tier.answer("n1", tier.leaver) == 401


def test_two_nodes_that_missed_a_revocation_admit_its_holder_until_the_command_succeeds(tier):
    """Their disks are those of a site with no revocation, so all that can be done is to say so."""
    command = "credentials", "revoke", tier.site.path, "--reader", "leaver"
    tier.kill("n2")
    assert "n2, n3 may admit" in vicinal(*command, code=1)
    tier.kill("n1")
    tier.start("n2", "n3")
    until(lambda: tier.answer("n2", tier.leaver) == tier.answer("n3", tier.leaver) == 200)
    assert "n2: it still admits a credential" in vicinal("status", tier.site.path, code=1)
    tier.start("n1")
    until(lambda: tier.answer("n1", tier.leaver) == 401)
    assert "In force on n1, n2, n3" in vicinal(*command)
    until(lambda: tier.answer("n2", tier.leaver) == tier.answer("n3", tier.leaver) == 401)
    with Client.for_site(tier.site.path) as client:
        found = survey(client.transport, ["n1", "n2", "n3"], read_signed(tier.site.path).merged.endings())
    assert not any("admits" in text for node in found.nodes for text in node.status.problems)


def test_an_old_copy_of_the_folder_does_not_list_a_revoked_holder(tier):
    copy = shutil.copytree(tier.site.path, tier.root / "copy")
    revoke(tier)
    assert "leaver" not in vicinal("credentials", "list", copy)


def test_a_node_confirms_no_revocation_that_its_read_process_lacks(tier):
    children = psutil.Process(tier.processes["n2"].pid).children(recursive=True)
    for process in children:
        process.suspend()
    try:
        said = vicinal("credentials", "revoke", tier.site.path, "--reader", "leaver", code=1)
    finally:  # One that was still starting has yet to tie its life to its parent's.
        for process in children:
            with suppress(psutil.NoSuchProcess):
                process.resume()
    assert "In force on n1. " in said


def test_an_old_copy_of_the_folder_misses_no_added_node(tier):
    old = shutil.copytree(tier.site.path, tier.root / "old")
    tier.start("n3")
    until(lambda: status_of(f"{tier.site.reader_urls()[2]}/safe-to-stop")[0] == 200)
    vicinal("apply", tier.site.path, "--add-spare", *loopback_addresses(1))
    assert "n4 may admit" in vicinal("credentials", "revoke", old, "--reader", "leaver", code=1)


def test_an_overlap_is_dated_by_the_nodes_time(tier):
    with Client.for_site(tier.site.path) as client:
        until(lambda: client.status()["clock_agreed"])
    before_s = time.time()
    with mock.patch("time.time", return_value=before_s + 30 * 86_400):
        credentials.rotate(tier.site.path, reader="leaver", overlap_hours=1)
    (until_s,) = filter(None, (grant.until_s for grant in read_signed(tier.site.path).merged.held))
    assert before_s - 2 < until_s - 3600 < time.time() + 2


def test_status_finds_an_undelivered_revocation_although_the_nodes_know_of_more(tier):
    old = Site.open(shutil.copytree(tier.site.path, tier.root / "old"))
    for gateway in list(tier.files)[:2]:
        vicinal("credentials", "revoke", tier.site.path, "--gateway", gateway, code=1)
    revoke_in_folder(old, Role.READER, "leaver")
    assert "n1: it still admits a credential" in vicinal("status", old.path, code=1)


@pytest.mark.parametrize("both", [False, True])
def test_a_node_with_a_slow_clock_admits_no_token_whose_overlap_has_ended(tier, monkeypatch, both):
    def has_run():
        tier.post("n2", next(iter(tier.files)), [])
        return (tier.root / "n2/data/timeline").exists()

    until(has_run)
    vicinal("credentials", "rotate", tier.site.path, "--reader", "leaver", "--overlap-hours", 1e-6)
    tier.kill()
    if not both:
        tier.start("n1")
    (tier.root / "sitecustomize.py").write_text("import time\ntime.time = lambda t=time.time: t() - 7200\n")
    monkeypatch.setenv("PYTHONPATH", str(tier.root), prepend=":")
    tier.start("n2", *["n1"] * both)
    until(lambda: tier.answer("n2", (tier.site.path / "readers/leaver.token").read_text().strip()) == 200)
    assert tier.answer("n2", tier.leaver) in (401, 503)
