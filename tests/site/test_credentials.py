import asyncio
import ssl
import time
from datetime import UTC, datetime
from random import Random

import pytest
import uvloop

from tests.site.cities import files_in, grid_city, vicinal
from vicinal.core.errors import InputError
from vicinal.site.auth import ca, credentials, tls
from vicinal.site.auth import tokens as access_module
from vicinal.site.auth.tokens import Access, Role, node_token, reader_token
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.bundle import bundle, bundle_gateways
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

HOSTS = ["a.invalid:8400", "192.0.2.7:8400", "[2001:db8::1]:8400"]


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(access_module, "RELOAD_S", 0.0)
    return create_site(tmp_path / "site", grid_city(4), HOSTS)


def header_of(site, gateway):
    return f"Bearer {GatewayFile.load(site.path, gateway).token}"


def handshake(server_context, client_context, hostname, run=uvloop.run):
    """The certificates that the server and the client saw, over loopback."""

    async def main():
        seen = []

        async def greet(_, writer):
            seen.append(writer.get_extra_info("peercert"))
            writer.write(b"!")
            writer.close()

        async with await asyncio.start_server(greet, "127.0.0.1", 0, ssl=server_context) as server:
            address = server.sockets[0].getsockname()
            reader, writer = await asyncio.open_connection(
                *address, ssl=client_context, server_hostname=hostname
            )
            served = writer.get_extra_info("peercert")
            try:
                await reader.readexactly(1)
            finally:
                writer.close()
            return seen[0], served

    return run(main())


def test_a_token_proves_only_its_own_role(site):
    access = Access(site.path)
    gateway, reader = header_of(site, "g1"), f"bearer {reader_token(site.path)}"
    node = f"Bearer {node_token(site.path, 'n1')}"
    verdicts = [(access.gateway(h), access.reader(h), access.node(h)) for h in (gateway, reader, node)]
    assert verdicts == [("g1", False, False), (None, True, False), (None, False, True)]
    for bad in (None, "", "Bearer", "Bearer ", gateway[7:], gateway + "0", "Basic é\udcff", "Bearer \udcff"):
        assert (access.gateway(bad), access.reader(bad), access.node(bad)) == (None, False, False)


def test_a_public_site_opens_reading_and_nothing_else(tmp_path):
    access = Access(create_site(tmp_path, grid_city(4)).path)
    assert (access.gateway(None), access.reader(None), access.node(None)) == (None, True, False)


def test_an_old_token_works_until_the_overlap_ends(site, monkeypatch):
    access, old = Access(site.path), header_of(site, "g1")
    credentials.rotate(site, Role.GATEWAY, "g1", 100)
    middle = header_of(site, "g1")
    credentials.rotate(site, Role.GATEWAY, "g1", 1000)
    new, now_s = header_of(site, "g1"), time.time()
    assert [access.gateway(header) for header in (old, middle, new)] == ["g1"] * 3
    monkeypatch.setattr(time, "time", lambda: now_s + 101)
    assert [access.gateway(header) for header in (old, middle, new)] == [None, "g1", "g1"]
    credentials.revoke(site, Role.GATEWAY, "g1", only_old=True)
    assert [access.gateway(header) for header in (old, middle, new)] == [None, None, "g1"]


def test_commands_reach_a_node_that_runs_from_the_same_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(access_module, "RELOAD_S", 0.0)
    site = create_site(tmp_path / "site", grid_city(4))
    access, old = Access(site.path), header_of(site, "g1")
    assert "No node answered" in vicinal("credentials", "revoke", site.path, "--gateway", "g1", code=1)
    assert (access.gateway(old), access.gateway(header_of(site, "g2"))) == (None, "g2")
    vicinal("credentials", "rotate", site.path, "--gateway", "g1")
    assert (access.gateway(old), access.gateway(header_of(site, "g1"))) == (None, "g1")
    vicinal("credentials", "add", site.path, "--reader", "desk")
    assert access.reader(f"Bearer {(site.path / 'readers/desk.token').read_text()}")
    assert "reader\tdesk\tcurrent" in vicinal("credentials", "list", site.path)
    assert "exactly one" in vicinal("credentials", "revoke", site.path, code=2)


def test_mistakes_change_nothing(site):
    before = (site.path / "credentials.json").read_bytes()
    for role in Role:
        with pytest.raises(InputError, match="nobody"):
            credentials.rotate(site, role, "nobody", 0)
        with pytest.raises(InputError, match="nobody"):
            credentials.revoke(site, role, "nobody")
    with pytest.raises(InputError, match="already"):
        credentials.add_reader(site, "default")
    with pytest.raises(InputError, match="overlap"):
        credentials.rotate(site, Role.GATEWAY, "g1", float("nan"))
    assert (site.path / "credentials.json").read_bytes() == before


def test_half_copied_files_leave_the_last_good_ones_in_force(site):
    access, server = Access(site.path), tls.link_server_context(site, "n1")
    for name in ("credentials.json", "nodes/n1.pem"):
        (site.path / name).write_bytes((site.path / name).read_bytes()[:400])
    assert access.gateway(header_of(site, "g1")) == "g1"
    assert access.peer(handshake(server, tls.peer_context(site, "n2"), "n1")[0]) == "n2"


def test_the_link_tells_peers_from_gateways_and_strangers(site, tmp_path):
    access, server = Access(site.path), tls.link_server_context(site, "n1")
    caller, callee = handshake(server, tls.peer_context(site, "n2"), "n1")
    assert (access.peer(caller), tls.peer_name(caller), access.peer(callee)) == ("n2", "n2", "n1")
    gateway = GatewayFile.load(site.path, "g0").ssl_context()
    assert access.peer(handshake(server, gateway, "n1")[0]) is None
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(server, gateway, "n2")

    other = create_site(tmp_path / "other", grid_city(4), HOSTS)
    stranger = tls.peer_context(other, "n2")
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(server, stranger, "n1")
    stranger.load_verify_locations(site.path / "ca.pem")
    with pytest.raises((OSError, asyncio.IncompleteReadError)):
        handshake(server, stranger, "n1")


def test_readers_verify_a_node_by_its_host_whatever_their_clock(site):
    for node in site.settings.nodes:
        served = handshake(
            tls.reader_server_context(site, node.name), tls.client_context(site.path), node.host
        )[1]
        assert ssl.cert_time_to_seconds(served["notBefore"]) == 0
        assert ssl.cert_time_to_seconds(served["notAfter"]) > 2**33


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_a_rotated_certificate_is_used_without_a_restart(site, run):
    access, server, client = (
        Access(site.path),
        tls.link_server_context(site, "n1"),
        tls.peer_context(site, "n2"),
    )
    old = handshake(server, client, "n1", run)
    for name in ("n1", "n2"):
        credentials.rotate(site, Role.NODE, name, 100)
    new = handshake(server, client, "n1", run)
    assert [access.peer(each) for each in (*old, *new)] == ["n2", "n1", "n2", "n1"]
    credentials.revoke(site, Role.NODE, "n1", only_old=True)
    credentials.revoke(site, Role.NODE, "n2")
    assert [access.peer(each) for each in (*old, *new)] == [None, None, None, "n1"]


def test_each_bundle_works_alone_and_holds_no_other_secret(site, tmp_path):
    vicinal("bundle", site.path, "--node", "n2", "--out", tmp_path / "node")
    bundle(site, Role.GATEWAY, "g1", tmp_path / "gateway")
    bundle(site, Role.READER, "default", tmp_path / "reader")
    assert files_in(tmp_path / "gateway") == {"gateways/g1.json"}
    assert files_in(tmp_path / "reader") == {"site.toml", "ca.pem", "readers/default.token"}
    assert {name for name in files_in(tmp_path / "node") if not name.startswith("plans/")} == {
        *("site.toml", "ca.pem", "credentials.json", "nodes/n2.pem", "nodes/n2.token")
    }
    assert (tmp_path / "node/nodes/n2.pem").stat().st_mode & 0o777 == 0o600

    node, file = Site.open(tmp_path / "node"), GatewayFile.load(tmp_path / "gateway", "g1")
    assert node.layout("p1-c1", None).owned == 24
    assert tls.peer_name(handshake(tls.link_server_context(node, "n2"), file.ssl_context(), "n2")[1]) == "n2"
    assert Access(node.path).gateway(f"Bearer {file.token}") == "g1"
    assert Access(node.path).reader(f"Bearer {reader_token(tmp_path / 'reader')}")
    with pytest.raises(InputError, match=r"ca\.key"):
        credentials.revoke(node, Role.GATEWAY, "g1")


def test_a_bundle_that_could_not_work_is_refused(site, tmp_path):
    credentials.revoke(site, Role.GATEWAY, "g1")
    with pytest.raises(InputError, match="no credential"):
        bundle(site, Role.GATEWAY, "g1", tmp_path / "out")
    assert bundle_gateways(site, tmp_path / "all") == 3

    settings = site.path / "site.toml"
    settings.write_text(settings.read_text().replace("a.invalid", "new.invalid"))
    moved = Site.open(site.path)
    with pytest.raises(InputError, match="rotate"):
        bundle(moved, Role.NODE, "n1", tmp_path / "out")
    credentials.rotate(moved, Role.NODE, "n1", 0)
    bundle(moved, Role.NODE, "n1", tmp_path / "out")
    bundle(moved, Role.GATEWAY, "g2", tmp_path / "g2")
    assert "new.invalid" in [link.host for link in GatewayFile.load(tmp_path / "g2", "g2").links]


def test_no_flipped_bit_changes_who_is_admitted(site, tmp_path):
    bundle(site, Role.NODE, "n1", tmp_path / "node")
    data, revoked = tmp_path / "data", header_of(site, "g1")
    credentials.revoke(site, Role.GATEWAY, "g1")
    good = (site.path / "credentials.json").read_bytes()
    running = Access(tmp_path / "node", data)
    running.adopt(good)
    running.keep()
    running.reload()
    learned, random = data / "site/credentials.json", Random(1)
    for at in [good.index(b'"revision":') + 11, *random.sample(range(len(good) - 1), 60)]:
        learned.unlink()
        learned.write_bytes(good[:at] + bytes([good[at] ^ 1 << random.randrange(8)]) + good[at + 1 :])
        running.reload()
        assert (running.data, running.gateway(revoked)) in [(good, None), (learned.read_bytes(), None)]
        restarted = Access(tmp_path / "node", data)
        restarted.adopt(good)
        restarted.keep()
        restarted.reload()
        assert (restarted.gateway(revoked), restarted.damage) == (None, {})


def test_a_node_mends_its_copy_from_the_credentials_in_force(site, tmp_path):
    bundle(site, Role.NODE, "n1", tmp_path / "node")
    access = Access(tmp_path / "node", tmp_path / "data")
    (tmp_path / "node/credentials.json").write_bytes(access.data.replace(b'"g1"', b'"g3"'))
    access.reload()
    assert not access.is_kept()
    access.keep()
    access.reload()
    assert access.is_kept()
    assert Access(tmp_path / "node", tmp_path / "data").gateway(header_of(site, "g1")) == "g1"


def test_the_operator_never_signs_a_damaged_list(site):
    path = site.path / "credentials.json"
    path.write_bytes(path.read_bytes().replace(b'"g1"', b'"g3"'))
    with pytest.raises(InputError, match="signature does not match"):
        credentials.add_reader(site, "desk")


def test_rotating_a_node_redates_a_site_from_1969_and_old_copies_still_work(tmp_path, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(ca, "VALID_FROM", datetime(1969, 12, 1, tzinfo=UTC))
        site = create_site(tmp_path / "site", grid_city(4), HOSTS)
    old_gateway = GatewayFile.load(site.path, "g1").ssl_context()
    assert ca.is_too_old(site.path / "nodes/n1.pem")
    assert site.path / "ca.pem" in credentials.rotate(site, Role.NODE, "n1", 100)
    assert not ca.is_too_old(site.path / "nodes/n1.pem")
    assert not ca.is_too_old(site.path / "ca.pem")
    for node in ("n1", "n2"):
        for client in (old_gateway, tls.client_context(site.path)):
            handshake(tls.link_server_context(site, node), client, node)


def test_rules_that_would_stop_a_node_stop_its_bundle(site, tmp_path):
    rule = "[[rules]]\nname = 'warm'\nkind = 'temperature'\nthreshold = 30\ndistricts = ['nowhere']\n"
    (site.path / "alerts.toml").write_text(rule)
    with pytest.raises(InputError, match="no district 'nowhere'"):
        bundle(site, Role.NODE, "n1", tmp_path / "node")


@pytest.mark.parametrize("seed", range(20))
def test_a_damaged_authority_is_named_and_stops_no_running_node(site, tmp_path, seed):
    access, path = Access(site.path, tmp_path / "data"), site.path / "ca.pem"
    credentials.revoke(site, Role.GATEWAY, "g0")
    data = bytearray(path.read_bytes())
    data[Random(seed).randrange(30, len(data) - 60)] ^= 2
    path.write_bytes(data)
    access.adopt(newer := (site.path / "credentials.json").read_bytes())
    assert access.data == newer
    (tmp_path / "ca.pem").write_bytes(data)
    with pytest.raises(InputError, match=r"ca\.pem is damaged"):
        ca.is_signed(tmp_path, b"", b"")
