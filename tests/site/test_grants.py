"""Credentials that are edited in several copies of the site's folder merge, and no revoked one returns."""

import shutil
from random import Random
from unittest import mock

import msgspec
import pytest

from tests.admin.editing import decide
from tests.site.cities import grid_city
from vicinal.core.errors import InputError
from vicinal.site.auth import credentials, grants
from vicinal.site.auth.ca import Authority
from vicinal.site.auth.tokens import Access, Role, new_token
from vicinal.site.provisioning.bundle import bundle, holders
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.enrolment import update_gateways
from vicinal.site.site import Site


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(2), ["a.invalid:1", "b.invalid:1", "c.invalid:1"])


def copy_of(site, name):
    return Site.open(shutil.copytree(site.path, site.path.with_name(name)))


def node_of(site, name):
    bundle(site, Role.NODE, name, path := site.path.with_name(name))
    return Access(path, path / "data")


def file_of(site):
    return (site.path / "credentials.json").read_bytes()


def add(site, name):
    return f"Bearer {credentials.add_reader(site, name).read_text().strip()}"


def write_format_2(site, held, revision):
    line = grants._Line(2, msgspec.Raw(msgspec.json.encode(held)), revision, b"")
    line.signature = Authority.load(site.path).sign(line.message())
    (site.path / "credentials.json").write_bytes(msgspec.json.encode(line) + b"\n")


@pytest.mark.parametrize("seed", range(20))
def test_nodes_admit_the_same_holders_whatever_order_the_copies_reach_them_in(site, seed):
    random, nodes = Random(seed), [node_of(site, name) for name in ("n1", "n2")]
    folders, tokens, revoked, files = [site], {}, set(), []
    for step in range(15):
        folder = random.choice(folders)
        readers = sorted({grant.name for grant in grants.read_grants(folder.path)} & tokens.keys())
        if random.random() < 0.25:
            folders.append(copy_of(folder, f"copy{step}"))
        elif readers and random.random() < 0.5:
            revoked.add(name := random.choice(readers))
            credentials.revoke(folder, Role.READER, name)
        else:
            tokens[f"r{step}"] = add(folder, f"r{step}")
        files.append(file_of(folder))
    for data in random.sample(files, len(files)):
        random.choice(nodes).adopt(data)
    for _ in range(2):
        nodes[0].adopt(nodes[1].data)
        nodes[1].adopt(nodes[0].data)
    nodes[0].keep()
    assert nodes[0].revision == nodes[1].revision
    for access in (*nodes, Access(site.path.with_name("n1"), site.path.with_name("n1") / "data")):
        assert {name for name, token in tokens.items() if access.reader(token)} == tokens.keys() - revoked


def test_the_operators_next_list_replaces_those_that_it_merged(site):
    node, old = node_of(site, "n1"), copy_of(site, "old")
    for folder, name in (site, "one"), (old, "other"):
        add(folder, name)
        node.adopt(file_of(folder))
    (site.path / "credentials.json").write_bytes(node.data)
    add(site, "third")
    node.adopt(file_of(site))
    assert node.data == file_of(site) and node.data.count(b"\n") == 1


def test_an_old_copy_of_format_2_undoes_nothing_that_a_later_list_of_format_2_did(site):
    (leaver, left), (joiner, joined) = (new_token(Role.READER, name) for name in ("leaver", "joiner"))
    held = grants.read_grants(site.path)
    write_format_2(site, [*held, left], 1000)
    old = copy_of(site, "old")
    write_format_2(site, [*held, joined], 2000)
    node, newcomer = node_of(site, "n1"), add(old, "newcomer")
    node.adopt(file_of(old))
    assert [node.reader(each) for each in (f"Bearer {leaver}", f"Bearer {joiner}", newcomer)] == [
        *(False, True, True)
    ]


def test_an_overlap_ends_by_the_clock_that_the_node_is_given(site):
    token = add(site, "press")
    credentials.rotate(site, Role.READER, "press", 3600)
    node = node_of(site, "n1")
    assert node.reader(token)
    node.now_s = lambda: 4e9
    assert not node.reader(token)


def test_a_rotation_readmits_a_revoked_reader(site):
    add(site, "press")
    credentials.revoke(site, Role.READER, "press")
    [path] = credentials.rotate(site, Role.READER, "press", 0)
    assert node_of(site, "n1").reader(f"Bearer {path.read_text().strip()}")


def test_a_gateways_bundle_has_the_subfolders_of_inputs(site, tmp_path):
    (site.path / "inputs/tls").mkdir(parents=True)
    (site.path / "inputs/tls/broker.pem").write_text("pem")
    bundle(site, Role.GATEWAY, "g0", tmp_path / "g0")
    assert (tmp_path / "g0/inputs/tls/broker.pem").read_text() == "pem"


def test_an_old_copy_enrols_no_revoked_gateway(site):
    old, city = copy_of(site, "old"), grid_city(3)
    for each in (site, old):
        decide(each, 9, city)
    assert update_gateways(site) == ["g2"]
    credentials.revoke(site, Role.GATEWAY, "g2")
    shutil.copy(site.path / "credentials.json", old.path)
    assert update_gateways(old) == [] and "g2" not in holders(old, Role.GATEWAY)
    credentials.rotate(old, Role.GATEWAY, "g2", 0)
    bundle(old, Role.GATEWAY, "g2", old.path.with_name("g2"))


@pytest.mark.parametrize(
    ("role", "name"), [(Role.GATEWAY, "g0"), (Role.NODE, "n1"), (Role.READER, "default")]
)
def test_an_old_copy_bundles_no_replaced_token(site, role, name):
    old = copy_of(site, "old")
    credentials.rotate(site, role, name, 3600)
    shutil.copy(site.path / "credentials.json", old.path)
    with pytest.raises(InputError, match=f"lacks the present token of {role} {name};"):
        bundle(old, role, name, old.path.with_name("out"))


@pytest.mark.parametrize("readmitted", [False, True])
def test_a_revocation_ends_a_token_that_its_copy_of_the_folder_did_not_know(site, readmitted):
    add(site, "press")
    if readmitted:
        credentials.revoke(site, Role.READER, "press")
    old = copy_of(site, "old")
    [path] = credentials.rotate(site, Role.READER, "press", 3600)
    node, newer = node_of(site, "n1"), f"Bearer {path.read_text().strip()}"
    credentials.revoke(old, Role.READER, "press")
    node.adopt(file_of(old))
    assert not node.reader(newer)
    [path] = credentials.rotate(old, Role.READER, "press", 0)
    node.adopt(file_of(old))
    assert node.reader(f"Bearer {path.read_text().strip()}") and not node.reader(newer)


def test_a_fast_clock_on_the_operators_machine_ends_nobodys_overlap(site):
    token = add(site, "press")
    credentials.rotate(site, Role.READER, "press", 3600)
    with mock.patch("time.time", return_value=4e9):
        add(site, "other")
    assert node_of(site, "n1").reader(token)
