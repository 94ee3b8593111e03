"""`apply` against the real protocol of six nodes in two cells, which cannot reach each other."""

import re
import shutil
import time
from datetime import datetime

import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.admin import apply
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.site.plan import Contents
from vicinal.site.settings import write_settings
from vicinal.site.site import Site


def test_it_brings_an_edit_to_a_cell_that_is_cut_off_from_the_registrars(run):
    async def story(site):
        await site.add_sensor_to(site.second)
        assert site.holders() == site.nodes.keys()

    run(story)


def test_it_refuses_a_change_of_sensors_only_in_a_cell_that_it_cannot_reach(run):
    async def story(site):
        site.away = set(site.second.replicas[1:])
        with pytest.raises(Unavailable, match="needs a majority of n4, n5, n6"):
            await site.add_sensor_to(site.second)
        assert not site.holders()
        await site.add_sensor_to(site.first)
        assert site.holders() >= site.nodes.keys() - site.away

    run(story)


def test_the_first_change_may_rename_a_district_and_name_it_in_a_rule(run):
    async def story(site):
        old, rows = site.first.districts[0], rows_of(site.site.newest.city)
        renamed = {name: ["north" if cell == old else cell for cell in row] for name, row in rows.items()}
        rule = "[[rules]]\nname = 'warm'\nkind = 'temperature'\nthreshold = 30\ndistricts = ['north']\n"
        (site.site.path / "alerts.toml").write_text(rule)
        await apply._apply(site, Request(lambda _: Contents(city_of(renamed))), print)
        assert site.holders() == site.nodes.keys()
        assert ("north",) in [rule.districts for rule in site.site.shared.rules]

    run(story)


def test_it_fails_if_the_cell_is_lost_while_the_edit_is_decided_and_ends_the_job_when_run_again(run):
    async def story(site):
        site.nodes[site.first.replicas[0]].chain._on_vote = lambda: site.away.update(site.second.replicas)
        with pytest.raises(Unavailable, match="not safe until a majority of n4, n5, n6 have it"):
            await site.add_sensor_to(site.second)
        site.away.clear()
        await apply._apply(site, Request(), print)
        assert site.holders() == site.nodes.keys()

    run(story)


def test_only_a_node_that_hears_a_majority_of_the_registrars_is_sure_to_lack_nothing(run):
    async def story(site):
        await site.meet()
        assert {name for name, node in site.nodes.items() if node.is_current()} == set(site.first.replicas)

    run(story)


def test_an_edit_whose_registrar_stalls_past_its_date_is_dated_anew(run):
    async def story(site):
        site.nodes[site.first.replicas[0]].chain._on_vote = lambda: setattr(site, "held_up_s", 90.0)
        await site.add_sensor_to(site.first)
        assert site.site.settings.timing.start_s(site.site.newest.first_window) > time.time() + 90

    run(story)


def test_an_edit_whose_registrar_stalls_as_it_accepts_it_is_not_said_to_apply_from_the_past(run, capsys):
    async def story(site):
        def stall():
            if registrar.chain.protocol.state.vote.value:
                site.held_up_s = 90.0

        registrar = site.nodes[site.first.replicas[0]]
        registrar.chain._on_vote = stall
        await site.add_sensor_to(site.first)
        printed = re.search(r"applies from (\S+)\. It was due at", capsys.readouterr().out)
        assert datetime.fromisoformat(printed[1]).timestamp() + 10 > time.time() + site.held_up_s

    run(story)


def test_a_change_is_not_called_undone_if_the_nodes_die_just_after_it_is_made(run):
    async def story(site):
        fetch = site.fetch_credentials

        async def without_those_that_know(names):
            site.away = site.holders()
            return await fetch(names)

        site.fetch_credentials = without_those_that_know
        with pytest.raises(Unavailable, match="a change was made"):
            await site.add_sensor_to(site.first)

    run(story)


def test_it_sends_the_edits_that_every_node_has_lost(run):
    async def story(site):
        decide(site.site, 9, grid_city(17))
        await apply._dry_run(site, Request(dry_run=True), (said := []).append)
        assert said[0].startswith("The nodes have lost plan 2") and not site.holders()
        await apply._apply(site, Request(), print)
        assert site.holders() == site.nodes.keys()

    run(story)


@pytest.mark.parametrize("by_an_earlier_release", [False, True])
def test_a_replaced_node_knows_the_settings_that_held_before_the_first_apply(
    run, tmp_path, by_an_earlier_release
):
    async def story(site):
        [began_with] = {node.node.site.founding.lateness_days for node in site.nodes.values()}
        site.site.settings = replace(site.site.settings, lateness_days=began_with - 1)
        write_settings(site.site.path, site.site.settings)
        if by_an_earlier_release:
            decide(site.site, 9, lead_s=0)
        site.site = Site.open(site.site.path)
        await apply._apply(site, Request(lead_s=86_400), print)
        replaced = Site.start(site.site.path, tmp_path / "empty")
        assert replaced.shared_settings(replaced.configurations[0]).lateness_days == began_with
        assert replaced.shared.lateness_days == began_with - 1
        await apply._apply(site, Request(), print)
        assert site.site.newest.number == replaced.newest.number

    run(story)


def test_a_change_that_was_offered_is_called_unconfirmed_if_the_nodes_then_die(run):
    async def story(site):
        def die():
            site.away = set(site.nodes)
            raise Unavailable("killed")

        site.nodes[site.first.replicas[0]].chain._on_vote = die
        with pytest.raises(Unavailable, match="not confirmed"):
            await site.add_sensor_to(site.first)

    run(story)


def test_a_folder_whose_edit_is_not_the_nodes_is_refused_until_it_is_taken_out(run, tmp_path):
    async def story(site):
        present = Site.open(shutil.copytree(site.site.path, tmp_path / "present"))
        decide(present, 9, grid_city(17))
        await site.add_sensor_to(site.first)
        site.site = present
        with pytest.raises(InputError, match=r"has lost this folder's plan 2.* move 000002\.\*"):
            await apply._apply(site, Request(), print)
        for path in (present.path / "plans").glob("000002.*"):
            path.unlink()
        site.site = Site.open(present.path)
        await apply._apply(site, Request(), print)
        assert "added" in site.site.newest.city.sensor_ids

    run(story)
