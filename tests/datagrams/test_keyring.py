"""To whom a node gives a secret, and how long either end honours it."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.site.cities import grid_city
from vicinal.core.reports.report import Receipt
from vicinal.gateway.uplink import secrets
from vicinal.gateway.uplink.datagrams import Datagrams
from vicinal.gateway.uplink.trust import Trust
from vicinal.node.ingest import keyring as keyring_module
from vicinal.node.ingest.keyring import NodeKeyring
from vicinal.site import paths
from vicinal.site.auth import credentials, tokens
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.gateway_file import GatewayFile, Secret, Secrets
from vicinal.site.provisioning.create import create_site


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(tokens, "RELOAD_S", 0.0)
    return create_site(tmp_path / "site", grid_city(4))


def keyring_of(site, node="n1"):
    return NodeKeyring(paths.node_key(site.path, node), Access(site.path))


def token_of(site, gateway="g1"):
    return GatewayFile.load(site.path, gateway).token


def test_a_secret_is_one_nodes_and_one_tokens_and_outlasts_a_restart(site):
    def all_secrets():
        pairs = [(node, gateway) for node in ("n1", "n2") for gateway in ("g1", "g2")]
        return [keyring_of(site, node).secret_for(name, token_of(site, name)) for node, name in pairs]

    assert all(first := all_secrets()) and len(set(first)) == 4 and first == all_secrets()


def test_no_secret_is_given_for_anothers_token_or_for_a_proof(site):
    keyring = keyring_of(site)
    assert not keyring.secret_for("g1", token_of(site, "g2"))
    assert not keyring.secret_for("g1", token_proof(token_of(site)))


def test_tokens_whose_sender_ids_collide_get_none(site, monkeypatch):
    monkeypatch.setattr(keyring_module, "sender_id", lambda _: b"the one")
    assert not keyring_of(site).secret_for("g1", token_of(site))


def test_a_revoked_token_has_no_secret(site):
    keyring, kid = keyring_of(site), sender_id(token_proof(token := token_of(site)))
    assert [each.value for each in keyring.secrets(kid)[1]] == [keyring.secret_for("g1", token)]
    credentials.revoke(site, Role.GATEWAY, "g1")
    assert keyring.secrets(kid) == ("", []) and not keyring.secret_for("g1", token)


def test_after_a_rotation_the_new_keys_secret_is_given_and_the_old_one_still_taken(site):
    keyring, token = keyring_of(site), token_of(site)
    old = keyring.secret_for("g1", token)
    credentials.rotate(site, Role.NODE, "n1", 3600)
    assert (new := keyring.secret_for("g1", token)) != old
    both = keyring.secrets(sender_id(token_proof(token)))[1]
    assert [each.value for each in both] == [new, old] and keyring.serials() == [each.serial for each in both]
    credentials.revoke(site, Role.NODE, "n1", only_old=True)
    assert keyring.serials() == [both[0].serial]


def test_a_path_that_was_never_used_does_not_hide_a_block(site, tmp_path):
    file = GatewayFile.load(site.path, "g1")
    given = Secrets(sender_id(token_proof(file.token)), {link.name: Secret(b"s", "a") for link in file.links})
    datagrams = Datagrams(replace(file, secrets=given), Trust(file), tmp_path)
    datagrams._paths[0].open = False
    datagrams.probed(0, seems_up=True)
    assert not datagrams.any_open() and secrets.read_secrets(tmp_path).blocked


def test_a_gateway_keeps_secrets_privately_until_its_token_changes_or_their_node_is_revoked(site, tmp_path):
    def kept(file):
        datagrams = Datagrams(file, Trust(file), tmp_path)
        return [datagrams.is_open(replica) and not datagrams.wants_secret(replica) for replica in range(3)]

    async def learn():
        datagrams = Datagrams(file, Trust(file), tmp_path)
        for replica, serial in enumerate("abc"):
            datagrams.hear_https(replica, Receipt(0.0, [], secret=b"s"), serial, asked=True)

    file = GatewayFile.load(site.path, "g1")
    asyncio.run(learn())
    assert (tmp_path / secrets.NAME).stat().st_mode & 0o077 == 0
    assert kept(file) == [True] * 3
    assert kept(replace(file, token="another")) == [False] * 3
    assert kept(replace(file, revoked=("b",))) == kept(file) == [True, False, True]
    (tmp_path / secrets.NAME).write_bytes((tmp_path / secrets.NAME).read_bytes()[:-1])
    assert kept(file) == [False] * 3
