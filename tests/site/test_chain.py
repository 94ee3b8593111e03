"""What a process keeps of a long chain, and where a scheduled recut sends gateways meanwhile."""

from dataclasses import replace

from tests.admin.editing import decide
from tests.memory import kept_bytes
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import read_configurations
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

HOSTS = tuple(f"host{number}.invalid:8400" for number in range(6))


def test_configurations_share_what_they_leave_alone(tmp_path):
    def opened():
        chain = Site.open(site.path).configurations
        for each in chain:
            each.districts_of("")
        return chain

    site = create_site(tmp_path / "site", grid_city(400), HOSTS, sensors_max=1300)
    decide(site, 1)
    before = kept_bytes(opened)
    for window in range(2, 22):
        decide(site, window)
    assert (kept_bytes(opened) - before) / 20 < 10_000

    decide(site, 30, city_of(dict(list(rows_of(site.newest.city).items())[1:])))
    old, new = site.configurations[-2:]
    assert old.cells != new.cells
    assert all(a.gateways is b.gateways for a, b in zip(old.cells, new.cells, strict=True))


def test_a_process_keeps_nothing_for_each_sensor_of_each_edit(tmp_path):
    def followed(edits):
        node = Site(site.path, site.settings, (chain := read_configurations(site.path))[:1])
        for each in chain[1 : edits + 1]:
            node.extend([each])
            each.districts_of("")
        return node

    site = create_site(tmp_path / "site", city := grid_city(8, 100), HOSTS)
    for edit in range(1, 13):
        ids = [name if at % 4 else f"{name}-{edit % 2}" for at, name in enumerate(city.sensor_ids)]
        decide(site, edit, replace(city, sensor_ids=ids))
    assert (kept_bytes(lambda: followed(12)) - kept_bytes(lambda: followed(6))) / 6 < 10 * len(city)


def test_until_a_scheduled_recut_a_gateway_keeps_the_nodes_of_its_own_cell(tmp_path):
    site = create_site(tmp_path / "site", grid_city(16), HOSTS, sensors_max=60)
    second = site.newest.cells[1]
    decide(site, 400_000_000, retire_nodes=second.replicas, recut=True)
    enrolment.update_gateways(site)
    for gateway in second.gateways:
        assert {link.name for link in GatewayFile.load(site.path, gateway).links} >= set(second.replicas)
