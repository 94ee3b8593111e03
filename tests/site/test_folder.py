import socket
import subprocess
import sys
from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.site.cities import files_in, grid_city, vicinal
from vicinal.core.errors import Damaged, InputError
from vicinal.recording.sensors import write_sensors
from vicinal.replication.store import FOREVER
from vicinal.site.cells import cut_cells
from vicinal.site.files import new_folder, safe_name, unwrap, wrap
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import Header, write_configuration
from vicinal.site.provisioning import create, port_allocation
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import Hub, Node, append_nodes, read_settings, write_settings
from vicinal.site.site import Site

HOSTS = ["a.invalid:8400", "b.invalid:8400", "c.invalid:8400"]


def test_init_writes_a_site_that_holds_the_same_city(tmp_path):
    city = grid_city()
    write_sensors(city, tmp_path / "sensors.csv")
    assert "vicinal up" in vicinal("init", tmp_path / "site", "--sensors", tmp_path / "sensors.csv")
    site = Site.open(tmp_path / "site")
    stored = site.plan_at(12345).city
    assert (stored.sensor_ids, stored.district_ids) == (city.sensor_ids, city.district_ids)
    assert np.array_equal(stored.gateway, city.gateway)
    assert np.allclose(stored.lon, city.lon)
    assert site.settings.public_reads
    assert all(url.startswith("http://127.0.0.1:") for url in site.reader_urls())

    before = files_in(site.path), (site.path / "ca.key").read_bytes()
    assert "already exists" in vicinal("init", site.path, "--sensors", tmp_path / "sensors.csv", code=2)
    assert (files_in(site.path), (site.path / "ca.key").read_bytes()) == before


def test_a_site_off_loopback_is_private_and_so_are_its_secrets(tmp_path):
    site = create_site(tmp_path, grid_city(), HOSTS)
    assert site.settings.reader_tls
    assert not site.settings.public_reads
    for name in files_in(tmp_path):
        data = (tmp_path / name).read_bytes()
        if b"PRIVATE KEY" in data or b"vicinal_" in data:
            assert (tmp_path / name).stat().st_mode & 0o777 == 0o600, name
    assert b"vicinal_" not in (tmp_path / "credentials.json").read_bytes()


@pytest.mark.parametrize("exists", [False, True])
def test_a_failure_leaves_nothing(tmp_path, monkeypatch, exists):
    def refuse(*_):
        raise OSError("no space")

    monkeypatch.setattr(create, "write_settings", refuse)
    with pytest.raises(OSError, match="no space"):
        create_site(tmp_path if exists else tmp_path / "site", grid_city())
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        (HOSTS[:2], "three nodes"),
        ([], "three nodes"),
        ([HOSTS[0]] * 3, "same address"),
        (["a.invalid"], "HOST:PORT"),
        (["http://a.invalid:80"], "HOST:PORT"),
        (["a.invalid:70000"], "HOST:PORT"),
        (["0.0.0.0:8400"], "not a host"),
        (['a"b:8400'], "not a host"),
    ],
)
def test_bad_nodes_are_named(tmp_path, nodes, message):
    with pytest.raises(InputError, match=message):
        create_site(tmp_path, grid_city(), nodes)


def test_an_oversized_gateway_is_refused(tmp_path):
    with pytest.raises(InputError, match="'g0' has 1,300"):
        create_site(tmp_path, grid_city(1, 1300))


def test_link_ports_avoid_each_other_and_stay_in_their_band():
    given = [80, 8400, 9400, 9401, 16_383, 15_383, 32_767, 65_535]
    nodes = port_allocation.name_nodes([f"a.invalid:{port}" for port in given])
    assert len({port for node in nodes for port in (node.port, node.link_port)}) == 16
    for node in nodes:
        assert (node.link_port < 16_384, node.link_port < 32_768) == (node.port < 16_384, node.port < 32_768)


def test_a_busy_port_is_passed_over():
    with socket.create_server(("127.0.0.1", 0)) as busy:
        port = busy.getsockname()[1]
        (node,) = port_allocation.name_nodes([f"127.0.0.1:{port - port_allocation.LINK_OFFSET}"])
        assert node.link_port != port


def test_gateways_with_awkward_ids_get_their_own_files_and_ports(tmp_path):
    city = grid_city(18, name="../Ünï/ {}\n.")
    site = create_site(tmp_path / "site", city)
    files = [GatewayFile.load(site.path, name) for name in city.gateway_ids]
    assert [file.roster for file in files] == [city.roster(index) for index in range(18)]
    assert len({file.udp_port for file in files}) == len({file.token for file in files}) == 18
    assert {(file.udp_host, file.udp_port < 32_768) for file in files} == {("127.0.0.1", True)}
    assert Counter(file.links[0].name for file in files) == {"n1": 6, "n2": 6, "n3": 6}
    assert site.gateway_data_dir(city.gateway_ids[0]).resolve().is_relative_to(site.path)
    with pytest.raises(InputError, match="no gateway"):
        GatewayFile.load(site.path, "other")


@settings(derandomize=True, deadline=None)
@given(st.text(), st.text())
def test_safe_names_are_plain_and_distinct(one, other):
    assert safe_name(one).isascii()
    assert not set(safe_name(one)) & set("/\\. \0")
    assert len(safe_name(one)) <= 64
    for rival in (other, one.swapcase(), safe_name(one)):
        assert rival == one or safe_name(rival).lower() != safe_name(one).lower()


def test_gateways_follow_a_changed_host(tmp_path):
    site = create_site(tmp_path, grid_city(), HOSTS)
    assert read_settings(tmp_path) == site.settings
    moved = msgspec.structs.replace(site.settings.nodes[0], host="fd00::1", link_port=7000)
    write_settings(tmp_path, msgspec.structs.replace(site.settings, nodes=[moved, *site.settings.nodes[1:]]))
    assert "https://[fd00::1]:7000" in [link.url for link in GatewayFile.load(tmp_path, "g0").links]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("format = 1", "format = 2\nnovelty = 1", "upgrade"),
        ("public_reads", "public_read", "unknown field"),
        ("window_s = 10", "window_s = 20", "timing cannot change"),
        ("# retention_days = 400", "retention_days = 30", "more than lateness_days"),
        ('"n3"', '"n4"', "lacks node n3"),
        ('"n3"', '"../n3"', "a node's name"),
        ("[timing]", "[timing", "site.toml"),
    ],
)
def test_mistakes_in_the_settings_are_named(tmp_path, old, new, message):
    create_site(tmp_path, grid_city(), HOSTS)
    path = tmp_path / "site.toml"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=message):
        Site.open(tmp_path)


def test_settings_saved_on_windows_read_the_same(tmp_path):
    site = create_site(tmp_path, grid_city(), HOSTS)
    path = tmp_path / "site.toml"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert Site.open(tmp_path).settings == site.settings


def test_a_sealed_file_notices_any_change(tmp_path):
    sealed = wrap(b"VICITEST", 1, b"body")
    assert unwrap(b"VICITEST", 1, sealed, tmp_path) == b"body"
    for at in range(len(sealed)):
        for changed in (sealed[:at], sealed[:at] + bytes([sealed[at] ^ 2]) + sealed[at + 1 :]):
            with pytest.raises(Damaged):
                unwrap(b"VICITEST", 1, changed, tmp_path)
    with pytest.raises(InputError, match="upgrade"):
        unwrap(b"VICITEST", 1, wrap(b"VICITEST", 2, b"body"), tmp_path)


def test_a_folder_of_very_many_files_arrives_whole(tmp_path):
    with new_folder(tmp_path / "many") as draft:
        for number in range(2100):
            (draft / str(number)).touch()
        assert not (tmp_path / "many").exists()
    assert files_in(tmp_path) == {f"many/{number}" for number in range(2100)}


def test_each_window_belongs_to_one_plan(tmp_path):
    first = create_site(tmp_path, grid_city(), HOSTS)
    city = grid_city(25)
    write_configuration(
        tmp_path, Header(first.id, first.settings.timing, 2, 900, cut_cells(city, ["n1"], 2)), city
    )
    site = Site.open(tmp_path)
    assert [site.plan_at(window).number for window in (-1, 0, 899, 900, FOREVER)] == [1, 1, 1, 2, 2]
    assert (site.span("p1-c1"), site.span("p2-c1")) == ((0, 900), (900, FOREVER))
    assert (site.layout("p1-c1", None).owned, site.layout("p2-c1", None).owned) == (96, 150)
    assert [cell.id for cell in site.cells_of("n2")] == ["p1-c1"]


def test_a_gateway_loads_its_file_without_heavy_libraries():
    script = "import sys, vicinal.site.gateway_file; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert not {"cryptography", "scipy", "pyarrow", "rich", "numpy"} & set(loaded.split())


def test_old_plans_are_searched_and_read_without_staying_in_memory(tmp_path):
    first = create_site(tmp_path, grid_city(), HOSTS)
    for number in range(2, 12):
        city = grid_city(number)
        cells = cut_cells(city, ["n1"], number)
        write_configuration(
            tmp_path, Header(first.id, first.settings.timing, number, 100 * number, cells), city
        )
    site = Site.open(tmp_path)
    for plan in site.plans * 2:
        city = site.layout(plan.cells[0].id, None).city
        assert plan.cells[0].sensors == len(city)
        assert list(map(plan.districts_of, city.sensor_ids)) == [
            {city.district_ids[d]} for d in city.district
        ]
        assert plan.districts_of("nobody") == set()
    assert [plan.number for plan in site.plans if plan.sensor_file._opened()] == [8, 9, 10, 11]
    assert [plan.number for plan in site.plans if site.lists.has_loaded(plan.cells[0].id, None)] == [
        7,
        8,
        9,
        10,
        11,
    ]


def test_a_district_too_large_for_a_cell_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("vicinal.site.provisioning.create.CELL_SENSORS", 3)
    with pytest.raises(InputError, match=r"district '.+' has \d+ sensors.* one cell of 3; split it"):
        create_site(tmp_path, grid_city(), HOSTS, sensors_max=2)


@pytest.mark.parametrize(
    "written",
    [
        '[[nodes]]  # Mine.\nname = "n1"\nhost = "a"\nport = 1\nlink_port = 2\n\n[timing]\nwindow_s = 10',
        '\ufeffnodes = [{name = "n1", host = "a", port = 1, link_port = 2}]  # Mine.\r\nhubs = []\r\n',
    ],
)
def test_nodes_and_hubs_are_added_however_the_operator_wrote_the_list(tmp_path, written):
    (tmp_path / "site.toml").write_bytes(written.encode())
    append_nodes(tmp_path, [hub := Hub("h1", "a", 3, 4), node := Node("n2", "b", 1, 2)])
    settings = read_settings(tmp_path)
    assert (settings.nodes, settings.hubs) == ([Node("n1", "a", 1, 2), node], [hub])
    assert "# Mine." in (tmp_path / "site.toml").read_text()
