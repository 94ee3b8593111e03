"""The ports that a site on one machine gets."""

import socket
from itertools import chain

import pytest

from tests.ports import SHARE, TURNS
from tests.site.cities import grid_city
from vicinal.core.errors import InputError
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning import port_allocation
from vicinal.site.provisioning.create import create_site


def test_nodes_keep_below_a_low_ephemeral_range(tmp_path, monkeypatch):
    (tmp_path / "range").write_text("16384\t32767\n")
    monkeypatch.setattr(port_allocation, "EPHEMERAL", tmp_path / "range")
    nodes = [
        node for _ in range(20) for node in port_allocation.name_nodes(port_allocation.loopback_addresses(3))
    ]
    assert max(port for node in nodes for port in (node.port, node.link_port)) < 16384


def test_a_gateway_gets_no_port_that_its_http_input_could_not_take(monkeypatch):
    (address,) = port_allocation.loopback_addresses(1)
    with socket.create_server(port_allocation.parse_address(address)) as busy:
        port = busy.getsockname()[1]
        monkeypatch.setattr(port_allocation, "_from_random_start", lambda _: chain([port], TURNS))
        assert port_allocation.radio_ports(1, nodes=[]) != [port]


def test_a_gateway_gets_no_port_of_a_node_that_is_not_running(tmp_path, monkeypatch):
    addresses = port_allocation.loopback_addresses(3)
    ports = [port for node in port_allocation.name_nodes(addresses) for port in (node.port, node.link_port)]
    monkeypatch.setattr(port_allocation, "_from_random_start", lambda _: chain(ports, TURNS))
    city = grid_city(6)
    site = create_site(tmp_path / "site", city, addresses)
    assert {GatewayFile.load(site.path, name).udp_port for name in city.gateway_ids}.isdisjoint(ports)


def test_the_sites_of_these_tests_keep_to_their_workers_share(tmp_path):
    city = grid_city(6)
    sites = [create_site(tmp_path / name, city) for name in "ab"]
    ports = [node.port for site in sites for node in site.settings.nodes]
    ports += [GatewayFile.load(site.path, name).udp_port for site in sites for name in city.gateway_ids]
    assert len(set(ports) & set(SHARE)) == 18


REMOTE = [f"c{number}.invalid:8400" for number in range(3)]


def test_the_operator_chooses_the_ports_and_later_gateways_follow(tmp_path):
    site = create_site(tmp_path, city := grid_city(4), REMOTE, link_ports=[443], gateway_ports=[1700])
    assert [node.link_port for node in site.settings.nodes] == [443] * 3
    files = [GatewayFile.load(site.path, name) for name in city.gateway_ids]
    assert {(file.udp_port, link.port) for file in files for link in file.links} == {(1700, 443)}
    assert port_allocation.radio_ports(2, site.settings.nodes, [1700] * 4) == [1700] * 2


def test_ports_are_read_as_lists_and_ranges():
    assert port_allocation.parse_ports("9400, 9410-9412") == [9400, 9410, 9411, 9412]
    for text in ("", "0", "65536", "9-8", "a", "1,,2", "-5"):
        with pytest.raises(InputError, match="is not a port"):
            port_allocation.parse_ports(text)


@pytest.mark.parametrize(
    ("nodes", "ports", "refusal"),
    [
        (REMOTE, {"link_ports": [1, 2]}, "one for each of the 3 nodes"),
        (REMOTE, {"link_ports": [8400]}, "used twice"),
        (None, {"link_ports": [9400]}, "used twice"),
        (None, {"gateway_ports": [1700]}, "a range"),
    ],
)
def test_ports_that_clash_are_refused(tmp_path, nodes, ports, refusal):
    with pytest.raises(InputError, match=refusal):
        create_site(tmp_path, grid_city(4), nodes, **ports)
    assert not list(tmp_path.iterdir())


def test_a_link_port_that_is_taken_is_replaced_from_this_workers_share():
    (address,) = port_allocation.loopback_addresses(1)
    (first,) = port_allocation.name_nodes([address])
    (second,) = port_allocation.name_nodes([address], reserved=[first.link_port])
    assert first.link_port != second.link_port and second.link_port in SHARE
