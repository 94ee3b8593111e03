"""What a node tells a gateway of its sensors and nodes, and the operator of its release."""

import asyncio
import time
from contextlib import suppress

from msgspec.structs import replace

from tests.admin.editing import decide, proposed
from tests.node.changing import city_of, rows_of
from tests.site import cities
from tests.site.cities import grid_city
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import FORMAT, Batch, Report
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.groups import hub_sender
from vicinal.node.ingest.routing_table import ListRoutes, Routes
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.enrolment import update_gateways


def test_only_an_old_gateway_with_a_new_kind_is_told_to_upgrade_and_is_not_sent_it(tmp_path):
    site = create_site(tmp_path / "site", grid_city())
    listed, ozone = rows_of(site.newest.city), proposed(site).settings.kinds.named("ozone").code
    decide(site, 1, city_of(listed | {"new": ["g0", listed["s0"][1], ozone, 50.0, 4.0]}))
    routes = Routes(site, Background(), time.time)
    old, upgraded, other = (
        Batch(gateway, 0.0, [], plan=1, format=version)
        for gateway, version in (("g0", 1), ("g0", FORMAT), ("g1", 1))
    )
    assert "upgrade this gateway" in routes.trouble(old) and routes.assignment(old) is None
    assert not routes.trouble(upgraded) and "new" in routes.assignment(upgraded).roster.sensors
    assert not routes.trouble(other)


def test_a_route_says_if_the_list_has_no_cell_for_one_of_the_reports_sensors(tmp_path):
    site = create_site(tmp_path / "site", grid_city())
    routes, listed = Routes(site, Background(), time.time), rows_of(site.newest.city)
    report = Report(FORMAT, "g0", 5, site.newest.city.roster(0).digest(), b"", b"", b"")
    del listed[site.newest.city.roster(0).sensors[0]]
    decide(site, 5, city_of(listed), recut=True)
    routes._routes[2] = ListRoutes(site.newest)
    batch = Batch("g0", 0.0, [], plan=1)
    assert not routes.of(batch, report).whole and routes.of(batch, replace(report, window=4)).whole


def test_gateways_keep_the_present_nodes_until_a_recut_is_near(tmp_path):
    site = create_site(tmp_path / "site", grid_city(), [f"c{at}.invalid:8400" for at in range(6)])
    present, first = site.plans[0].cells[0].replicas, int(time.time()) // 10 + 8640
    decide(site, first, retire_nodes=present, recut=True)
    routes, batch = Routes(site, Background(), time.time), Batch("g0", 0.0, [], plan=1, format=FORMAT)
    before, after = (routes.assignment(batch, 10 * window).links for window in (first - 13, first - 12))
    assert before[:3] == after and tuple(name for name, _, _ in before[3:]) == present
    update_gateways(site)
    assert [link.name for link in GatewayFile.read(site.path, "g0").links] == [name for name, _, _ in before]


def test_a_gateway_that_has_left_a_cell_on_other_nodes_is_still_told_of_their_outages(tmp_path):
    site = create_site(tmp_path / "site", grid_city(), [f"c{at}.invalid:8400" for at in range(6)])
    former, routes = site.plans[0].cells[0].replicas, Routes(site, Background(), time.time)
    decide(site, int(time.time()) // 10 - 100, retire_nodes=former, recut=True)
    node = site.newest.cells[0].replicas[0]
    assert routes.holders_apart(node).get("g0") == former
    assert not Routes(site, Background(), lambda: time.time() + 40 * 86_400).holders_apart(node).get("g0")


def test_reports_under_many_past_lists_are_all_routed_at_their_second_try(tmp_path):
    site = create_site(tmp_path / "site", grid_city())
    listed, reports = rows_of(site.newest.city), []
    for window in range(10, 150, 10):
        listed[f"new{window}"] = listed["s0"]
        decide(site, window, city_of(listed))
        reports.append(Report(FORMAT, "g0", window, site.newest.sensors.roster("g0").digest(), b"", b"", b""))
    reports += [
        replace(later, roster=earlier.roster) for earlier, later in zip(reports, reports[5:], strict=False)
    ]
    check_routed_at_second_try(site, Batch("g0", 0.0, [], plan=1), reports)


def test_a_hubs_reports_under_many_past_lists_are_all_routed_at_their_second_try(tmp_path):
    rows, reports = cities.country(devices=20, districts=1), []
    site = create_site(tmp_path / "site", grouped(cities.city_of(rows)), hubs=["a.example:8443"])
    (group,) = site.newest.city.gateway_ids
    for window in range(10, 150, 10):
        rows.append((f"new{window}", *rows[0][1:]))
        decide(site, window, grouped(cities.city_of(rows)))
        digest = site.newest.sensors.roster(group).digest()
        reports.append(Report(FORMAT, group, window, digest, b"", b"", b""))
    check_routed_at_second_try(site, Batch(hub_sender("h1"), 0.0, [], plan=site.newest.number), reports)


def check_routed_at_second_try(site, batch, reports):
    async def story():
        async with Background() as background:
            routes = Routes(site, background, time.time)
            for _ in range(2):
                routed = []
                for report in reports:
                    with suppress(Unavailable):
                        routed.append(routes.of(batch, report).facts.digest)
                    await asyncio.sleep(0.5)
            assert routed == [report.roster for report in reports]

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())
