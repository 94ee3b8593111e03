"""A node acts only once it is sure that it has missed no change, and `apply` leaves enough copies."""

import asyncio
import itertools
import os
import shutil
from contextlib import suppress
from unittest.mock import patch

import pytest

from tests.admin.editing import decide
from tests.node import starting
from tests.node.changing import city_of, rows_of
from tests.node.starting import now_s
from vicinal.admin import apply, write_off
from vicinal.admin.imposing import propose_or_impose
from vicinal.admin.request import Request
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import Quorum, read_quorum, write_quorum
from vicinal.core.reports.report import Batch, ChainProof
from vicinal.core.settings.configuration import Mute
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.ingest.routing_table import Routes
from vicinal.replication.reconfiguration.messages import AcceptorState, Standing
from vicinal.site import paths
from vicinal.site.auth import credentials
from vicinal.site.auth.tokens import Role
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import Contents
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.schedules import Changes
from vicinal.site.site import Site
from vicinal.storage.datadir import Stamp, write_stamp
from vicinal.storage.maintenance.restoration import restored_s

RULE = '[[rules]]\nname = "loud"\nkind = "noise"\nthreshold = {}\n'
ALL = ("n1", "n2", "n3")


@pytest.fixture
def play(tmp_path, monkeypatch):
    async def at_once(work, *given, **named):
        return work(*given, **named)

    monkeypatch.setattr(asyncio, "to_thread", at_once)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    return lambda story, count=3: starting.play(tmp_path, story, count)


async def edited(site):
    """The site has run, its disks were copied, and then it made edit 2."""
    await site.start()
    site.report()
    site.copy_disks()
    await site.calibrate()


async def mute(site):
    await site.apply(mute=lambda *_: (Mute("gateway", "g1", "broken", now_s(), now_s() + 600),))


@pytest.mark.parametrize(("count", "read", "write"), [(1, 1, 1), (3, 2, 3), (4, 3, 3), (5, 3, 4), (6, 4, 4)])
def test_readers_and_writers_share_two_registrars(count, read, write):
    quorum = Quorum.of_registrars(tuple(map(str, range(count))))
    assert (read_quorum(count), write_quorum(count)) == (quorum.readers, quorum.writers) == (read, write)
    assert quorum.sound_readers + write > count


@pytest.mark.parametrize("first", list(itertools.combinations(ALL, 2)))
def test_a_new_site_starts_on_any_two_nodes_with_no_command_and_no_gateway(play, first):
    async def story(site):
        await site.start(first[0])
        assert not site.acting()
        await site.start(first[1])
        assert site.acting() == dict.fromkeys(first, 1)
        site.report()
        await site.start(*set(ALL).difference(first))
        site.report(knows=1)
        assert site.acting() == dict.fromkeys(ALL, 1) and not any(map(site.problems, ALL))

    play(story)


@pytest.mark.parametrize("changed", [False, True])
def test_so_does_one_that_an_earlier_release_ran(play, changed):
    """Its data folders have a stamp, and no mark. The third node has never started."""

    async def story(site):
        for name in "n1", "n2":
            site.data(name).mkdir()
            write_stamp(site.data(name), Stamp(site.site.id, name))
        if changed:
            decide(site.site, 5, folder=site.data("n1") / "site")
        await site.start("n1", "n2")
        site.report(knows=1)
        assert site.acting() == dict.fromkeys(("n1", "n2"), 1 + changed)
        await site.stop("n1")
        await site.start("n3")
        site.report(knows=1)
        assert site.acting() == dict.fromkeys(("n2", "n3"), 1 + changed)

    play(story)


@pytest.mark.parametrize("shown", [{"schedule": 1}, {"acknowledged": (5, 60.0)}])
def test_empty_disks_on_the_first_bundles_give_running_gateways_time_to_call(play, shown):
    async def story(site):
        await edited(site)
        await site.lose("empty")
        await site.start(wait_s=0.1)
        for second in range(70):
            assert not site.acting()
            for node in site.nodes.values() if second == 3 else ():
                node.witnesses.hear_gateway(Batch("g0", now_s(), [], plan=1, **shown))
            await asyncio.sleep(1)

    play(story)


def test_empty_disks_that_took_themselves_for_a_new_site_stop_when_a_gateway_calls_and_get_their_edit(play):
    async def story(site):
        await edited(site)
        await site.lose("empty")
        await site.start(wait_s=600)
        site.report(knows=2)
        for pause_s, problem in (0, "empty or restored disk"), (600, "knows of change 2"):
            await asyncio.sleep(pause_s)
            assert not site.acting() and all(problem in site.problems(name) for name in ALL)
        await site.apply()
        assert site.acting() == dict.fromkeys(ALL, 2)

    play(story)


def test_a_gateway_that_one_node_has_answered_does_not_stop_the_others_first_start(play):
    async def story(site):
        await site.start()
        others = {name: site.nodes.pop(name) for name in ("n2", "n3")}
        site.report()
        site.nodes |= others
        await asyncio.sleep(0.05)
        await site.stop("n1")
        site.report(knows=1)
        assert site.acting() == {"n2": 1, "n3": 1}

    play(story)


@pytest.mark.parametrize("away", ["down", "cut off"])
def test_an_edit_is_refused_while_a_registrar_is_away_but_a_mute_and_a_rule_are_not(play, away):
    async def story(site):
        await site.start()
        await site.stop("n3") if away == "down" else site.cut_off.add("n3")
        with pytest.raises(Unavailable, match=r"unchanged.* needs all of n1, n2, n3.* no answer from n3"):
            await site.calibrate()
        assert site.acting()["n1"] == 1
        await mute(site)
        (site.site.path / "alerts.toml").write_text(RULE.format(70))
        await site.apply()
        assert site.acting()["n1"] == site.acting()["n2"] == 3

    play(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mute needs only a majority")
def test_no_node_runs_without_a_confirmed_mute_after_one_lost_disk(play):
    async def story(site):
        await site.start()
        site.report()
        await site.stop("n3")
        await mute(site)
        await site.lose("empty", "n2")
        await site.stop("n1")
        await site.start("n2", "n3", wait_s=20)
        assert 1 not in site.acting().values()

    play(story)


def test_an_edit_that_misses_a_registrar_fails_and_is_a_problem_until_that_has_it(play):
    async def story(site):
        await site.start()
        site.nodes["n1"].chain._on_vote = lambda: site.cut_off.add("n3")
        for again in site.calibrate, site.calibrate, site.apply:
            with pytest.raises(Unavailable, match=r"change 2 is made, but is not safe.* not reached n3"):
                await again()
        await mute(site)
        await asyncio.sleep(6)
        assert "change 2 is not yet on n3" in site.problems()
        site.cut_off.clear()
        await asyncio.sleep(60)
        await site.apply()
        assert "Edit 2 applies from" in site.said[-1] and "It was due at" in site.said[-1]
        assert not site.problems()
        await site.stop("n3")
        await site.apply()

    play(story)


def test_a_node_that_restarts_between_its_two_answers_does_not_confirm_an_edit(play):
    async def story(site):
        await site.start()
        handle, boots = site.nodes["n3"].handle, itertools.count()

        async def restarting(request):
            answer = await handle(request)
            return (
                AcceptorState(answer.attempt, boot=next(boots))
                if isinstance(answer, AcceptorState)
                else answer
            )

        site.nodes["n3"].handle = restarting
        with pytest.raises(Unavailable, match="not reached n3"):
            await site.calibrate()

    play(story)


def test_a_read_counts_only_peers_that_all_ran_at_one_moment_between_two_answers(play):
    async def story(site):
        async def hear(peer, boot):
            asked_s = monotonic_s()
            await asyncio.sleep(1)
            read.hear_peer(peer, asked_s, AcceptorState((1, 0), boot=boot, standing=read.standing()))
            await asyncio.sleep(1)
            return read.is_done()

        read = StartRead(Site.open(site.root / "n4"), "n4", site.data("n4"))
        answers = [("n1", 1), ("n2", 1), ("n1", 2), ("n2", 2), ("n2", 2), ("n1", 3), ("n1", 3), ("n2", 2)]
        assert [await hear(*each) for each in answers] == [False] * 7 + [True]

    play(story, 6)


@pytest.mark.parametrize("disk", ["empty", "restored", "copied"])
@pytest.mark.parametrize(("lost", "down"), list(itertools.permutations(ALL, 2)))
def test_one_lost_disk_with_a_peer_down_acts_at_once_and_has_the_edit(play, disk, lost, down):
    """No gateway is heard."""

    async def story(site):
        await edited(site)
        await site.stop(down)
        await site.lose(disk, lost)
        await site.start(lost)
        assert site.acting() == dict.fromkeys(set(ALL) - {down}, 2)

    play(story)


@pytest.mark.parametrize("disk", ["empty", "restored"])
@pytest.mark.parametrize("known", [[2], [1], [1, 2]], ids=["the edit", "less", "less, and later the edit"])
def test_nodes_that_all_lost_their_disks_wait_for_the_operator_whatever_gateways_say(play, disk, known):
    async def story(site):
        await edited(site)
        await site.lose(disk)
        await site.start()
        for number in known:
            for gateway in site.site.newest.city.gateway_ids:
                site.report(number, gateway)
            await asyncio.sleep(70)
            assert not site.acting() and "`vicinal apply`" in site.problems()
        await site.stop()
        await site.start()
        assert not site.acting()
        await site.apply()
        assert site.acting() == dict.fromkeys(ALL, 2)
        await site.stop()
        await site.start()
        site.report(2)
        assert site.acting() == dict.fromkeys(ALL, 2) and not site.problems()

    play(story)


@pytest.mark.parametrize("disk", ["restored", "empty"])
def test_they_need_no_gateway_to_know_it_after_a_restore_or_on_later_bundles(play, disk):
    async def story(site):
        await edited(site)
        for name in ALL if disk == "empty" else ():
            site.renew(name)
        await site.calibrate(3)
        await site.lose(disk, "n1", "n2")
        await site.stop("n3")
        await site.start("n1", "n2")
        await asyncio.sleep(70)
        assert not site.acting()
        await site.start("n3")
        assert site.acting() == dict.fromkeys(ALL, 3)

    play(story)


def test_nodes_in_the_operators_own_folder_never_wait_for_apply(play):
    async def story(site):
        await edited(site)
        await site.lose("restored")
        for name in ALL:
            shutil.copytree(site.site.path, site.root / name, dirs_exist_ok=True)
        await site.start()
        assert site.acting() == dict.fromkeys(ALL, 2)

    play(story)


def test_registrars_on_empty_disks_do_not_release_a_restored_cell(play):
    async def story(site):
        await edited(site)
        await site.lose("empty", *ALL)
        await site.lose("restored", "n4", "n5", "n6")
        await site.start()
        await asyncio.sleep(70)
        assert site.acting().keys() <= set(ALL)

    play(story, 6)


def test_another_cell_starts_with_most_registrars_or_else_with_all_its_own_nodes(play):
    async def story(site):
        await edited(site)
        await site.stop()
        await site.start("n1", "n4", "n5")
        assert not site.acting() and "until it has heard 2 of n1, n2, n3" in site.problems("n4")
        await site.start("n6")
        assert site.acting().keys() == {"n4", "n5", "n6"}
        await site.stop()
        await site.start("n1", "n3", "n4", "n5")
        assert site.acting().keys() == {"n1", "n3", "n4", "n5"}

    play(story, 6)


def test_an_empty_disk_beside_an_old_copy_stops_on_a_gateways_word_until_the_third_node_is_back(play):
    async def story(site):
        await edited(site)
        await site.stop("n3")
        await site.lose("copied", "n1")
        await site.lose("empty", "n2")
        await site.start("n1")
        for _ in range(2):
            await site.start("n2")
            site.report(2)
            await asyncio.sleep(70)
            assert "n2" not in site.acting() and "knows of change 2" in site.problems("n2")
            await site.stop("n2")
        await site.start("n2", "n3")
        assert site.acting() == dict.fromkeys(ALL, 2)

    play(story)


def test_a_gateway_that_names_a_false_edit_stops_no_node_that_has_heard_its_peers_but_is_named(play):
    async def story(site):
        await edited(site)
        site.report(9, "g7")
        await site.lose("empty", "n1")
        await site.start("n1")
        await site.stop("n2")
        site.report(9, "g7")
        await asyncio.sleep(6)
        assert site.acting() == {"n1": 2, "n3": 2}
        assert "gateway 'g7' knows of change 9" in site.problems()

    play(story)


@pytest.mark.parametrize("down", [(), ("n3",)])
def test_one_gateways_word_holds_up_no_mute(play, down):
    async def story(site):
        await site.start()
        site.report()
        await site.stop()
        await site.start()
        for name in down:
            await site.stop(name)
        site.report(99, "g7")
        await asyncio.sleep(6)
        await mute(site)
        assert site.acting() == dict.fromkeys(set(ALL).difference(down), 2)

    play(story)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("signed", [None, 1, 99])
def test_one_gateways_made_up_change_stops_no_node_and_holds_up_no_edit(play, count, restarted, signed):
    async def story(site):
        await site.start()
        site.report()
        if restarted:
            await site.stop()
            await site.start()
        proof = signed and ChainProof(99, signed, site.site.newest.proof)
        for node in site.nodes.values():
            node.witnesses.hear_gateway(Batch("g7", now_s(), [], plan=99, proof=proof))
        site.report(1)
        await asyncio.sleep(6)
        assert len(site.acting()) == count and "'g7' knows of change 99" in site.problems()
        await site.calibrate()
        assert site.acting() == dict.fromkeys(site.names, 2)

    play(story, count)


def test_a_gateway_that_knows_a_lost_edit_only_by_its_bundle_stops_a_lone_node(play, tmp_path):
    async def story(site):
        await site.start()
        site.report()
        site.copy_disks()
        rows = rows_of(site.site.newest.city)
        rows["added"] = next(iter(rows.values()))
        await site.apply(sensors=lambda _: Contents(city_of(rows)))
        bundle(site.site, Role.GATEWAY, name := rows["added"][0], tmp_path / "pole")
        file, notices = GatewayFile.load(tmp_path / "pole", name), Notices(name)
        core = GatewayCore(file, Spool(tmp_path / "spool", notices), notices, now_s())
        await site.lose("copied")
        await site.start()
        site.report(1)
        batch = Batch(name, now_s(), [], plan=file.plan, proof=core.outbox.proof_to_show(core.file))
        site.nodes["n1"].witnesses.hear_gateway(batch)
        assert not site.acting()

    play(story, 1)


def test_a_lone_node_on_an_old_copy_is_not_released_by_gateways_that_cannot_prove_its_lost_edit(play):
    async def story(site):
        await edited(site)
        await site.lose("copied")
        await site.start()
        for gateway, knows in ("g0", 2), ("g1", 2), ("g2", 1):
            site.report(knows, gateway, signed=False)
            assert not site.acting()

    play(story, 1)


@pytest.mark.parametrize("count", [1, 3])
def test_a_gateways_word_ends_with_its_token_and_no_others_does(play, count):
    async def story(site):
        await site.start()
        site.report()
        await site.stop()
        await site.start()
        for gateway, number in ("g7", 99), ("g8", 9):
            site.report(number, gateway)
        for gateway in "g7", "g8":
            await asyncio.sleep(6)
            assert f"{gateway!r} knows of change" in site.problems()
            credentials.revoke(site.site, Role.GATEWAY, gateway)
            await site.send_credentials()
        assert len(site.acting()) == count and "knows of" not in site.problems()
        await site.calibrate()

    play(story, count)


def test_gateways_that_know_of_a_mute_stop_no_node_that_kept_its_disk_while_a_registrar_is_away(play):
    async def story(site):
        await site.start()
        site.report()
        site.cut_off.add("n3")
        await mute(site)
        for gateway in "g0", "g1":
            site.report(2, gateway)
        await asyncio.sleep(70)
        assert site.acting() == {"n1": 2, "n2": 2, "n3": 1}

    play(story)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("disk", ["empty", "restored", "copied"])
@pytest.mark.parametrize("newest_copy", ["found", "gone"])
def test_an_old_copy_of_the_folder_cannot_give_a_lost_edits_number_to_another(play, count, disk, newest_copy):
    async def story(site):
        old = shutil.copytree(site.site.path, site.root / "old")
        await edited(site)
        await site.lose(disk)
        await site.start()
        site.report(2)
        present, site.site = site.site, Site.open(old)
        for command in site.apply(), site.calibrate(5):
            with pytest.raises(InputError, match=r"gateway 'g0' knows of change 2.*--accept-loss"):
                await command
        if (count, disk) == (3, "copied"):
            site.report(2, "g1")
            await asyncio.sleep(2)
        with pytest.raises(InputError, match=r"knows of change 2.*--accept-loss"):
            await mute(site)
        assert {node.chain.newest_configuration() for node in site.nodes.values()} == {1}
        assert not site.acting()
        site.site = present if newest_copy == "found" else site.site
        await site.apply(accept_loss=newest_copy == "gone")
        await site.stop()
        await site.start()
        site.report(2)
        await asyncio.sleep(6)
        assert site.acting() == dict.fromkeys(site.names, site.site.newest.number) and not site.problems()

    play(story, count)


@pytest.mark.parametrize("killed_after", [None, 2, 4])
def test_changes_that_are_written_off_keep_their_numbers_and_gateways_get_higher_ones(play, killed_after):
    async def story(site):
        async def until_killed(*arguments):
            if site.site.newest.number == killed_after:
                raise InterruptedError
            return await propose_or_impose(*arguments)

        await site.start()
        site.report()
        site.copy_disks()
        await site.lose("restored")
        await site.start()
        site.report(4)
        with patch.object(write_off, "propose_or_impose", until_killed), suppress(InterruptedError):
            await site.apply(accept_loss=True)
        await site.apply(accept_loss=True)
        assert Changes.of(site.site).number > 4 and site.site.last_to_concern([]) > 4
        assert site.acting() == dict.fromkeys(ALL, site.site.newest.number) and not site.problems()

    play(story)


def test_a_loss_that_is_accepted_before_any_gateway_is_heard_covers_all_earlier_changes(play):
    async def story(site):
        await site.start()
        site.report()
        lost_s = now_s()
        await asyncio.sleep(60)
        await apply._dry_run(site, Request(accept_loss=True, dry_run=True), site.said.append)
        assert "written off, in edit 2" in site.said[0] and site.site.newest.number == 1
        await site.apply(accept_loss=True)
        routes, made_s = Routes(site.site, Background(), now_s), site.site.newest.made_s
        assert site.site.listing.number == 2
        assert routes.has_given_up(2, lost_s) and routes.has_given_up(7, lost_s)
        assert not (routes.has_given_up(2, made_s) or routes.has_given_up(3, made_s + 1))

    play(story)


def test_a_lost_mute_is_noticed_though_it_concerns_no_gateway(play):
    async def story(site):
        old = shutil.copytree(site.site.path, site.root / "old")
        await site.start()
        site.report()
        site.copy_disks()
        await mute(site)
        await site.lose("restored")
        await site.start()
        for node in site.nodes.values():
            node.witnesses.hear_gateway(Batch("g0", now_s(), [], plan=1, schedule=1, newest=2))
        site.site = Site.open(old)
        with pytest.raises(InputError, match="knows of change 2"):
            await site.apply()

    play(story)


@pytest.mark.parametrize("emptied", [False, True])
def test_nodes_that_were_all_emptied_count_as_restored_so_that_receivers_are_told(play, emptied):
    async def story(site):
        await edited(site)
        if emptied:
            await site.lose("empty")
            await site.start()
            site.report(2)
        await site.apply()
        assert [restored_s(site.data(name)) > 0 for name in ALL] == [emptied] * 3

    play(story)


@pytest.mark.parametrize("has_changed", [False, True])
@pytest.mark.parametrize("emptied", [(), ("n4", "n5", "n6")])
def test_emptied_nodes_remember_it_though_others_make_them_sound(play, emptied, has_changed):
    async def story(site):
        await site.start()
        site.report()
        if has_changed:
            await site.calibrate()
        for _ in range(2):  # The second time, every node has only its disk to go by.
            await site.stop()
            await site.start()
            if emptied and not site.nodes["n4"].restored_s():
                await site.lose("empty", *emptied)
                await site.stop()
                await site.start()
        assert len(site.acting()) == 6
        assert {name for name, node in site.nodes.items() if node.restored_s()} == set(emptied)

    play(story, 6)


def test_emptied_nodes_remember_it_beside_nodes_of_a_release_that_names_nobody(play, monkeypatch):
    emptied, standing = ("n4", "n5", "n6"), StartRead.standing

    def as_released(self):
        now = standing(self)
        return now if self._name in emptied else Standing(now.disk, now.founding)

    async def story(site):
        await site.start()
        site.report()
        await site.lose("empty", *emptied)
        await site.start(*emptied)
        assert len(site.acting()) == 6 and all(site.nodes[name].restored_s() for name in emptied)

    monkeypatch.setattr(StartRead, "standing", as_released)
    play(story, 6)


def test_emptied_nodes_learn_it_from_the_one_that_apply_released_before_they_started(play):
    async def story(site):
        await site.start()
        site.report()
        await site.lose("empty")
        await site.start("n1")
        site.report(1)
        with suppress(Unavailable):
            await site.apply()
        await site.start("n2", "n3")
        assert len(site.acting()) == 3 and all(node.restored_s() for node in site.nodes.values())

    play(story)


@pytest.mark.parametrize("disk", ["kept", "empty", "restored", "copied"])
def test_a_gateway_is_enough_for_a_lone_node_on_a_bundle_only_if_it_kept_its_disk(play, disk):
    async def story(site):
        await site.start()
        assert not site.acting() and "until a gateway" in site.problems()
        site.report()
        assert site.acting()
        site.copy_disks()
        await site.calibrate()
        await (site.stop() if disk == "kept" else site.lose(disk))
        await site.start()
        assert not site.acting()
        site.report(2 if disk == "copied" else 1)
        await asyncio.sleep(70)
        assert bool(site.acting()) == (disk == "kept")
        await site.apply()
        site.report(9)
        assert site.acting() == {"n1": 2}

    play(story, 1)


def rules_of(site, name):
    return {rule.name: rule.threshold for rule in Site.open(site.root / name, site.data(name)).shared.rules}


@pytest.mark.parametrize("odd", ALL)
@pytest.mark.parametrize("late", ALL)
def test_nodes_whose_first_files_differ_judge_by_the_same_rules(play, odd, late):
    async def story(site):
        for name in ALL:
            (site.root / name / "alerts.toml").write_text(RULE.format(90 if name == odd else 70))
        await site.start(*set(ALL) - {late})
        assert len(site.acting()) == 2 * (odd == late)
        assert odd == late or "different rules" in site.problems(odd)
        await site.start(late, wait_s=10)
        assert len(site.acting()) == 3
        assert [rules_of(site, name)["loud"] for name in ALL] == [70] * 3
        await asyncio.sleep(6)
        assert "are not those in force" in " ".join(site.nodes[odd].warnings())

    play(story)


def test_if_all_their_first_files_differ_they_wait_for_the_operator(play):
    async def story(site):
        for threshold, name in enumerate((*ALL, "site"), 70):
            (site.root / name / "alerts.toml").write_text(RULE.format(threshold))
        await site.start()
        await asyncio.sleep(70)
        assert not site.acting()
        await site.apply()
        assert len(site.acting()) == 3
        assert [rules_of(site, name)["loud"] for name in ALL] == [73] * 3
        assert len({Site.open(site.root / name, site.data(name)).founding for name in ALL}) == 1

    play(story)


def test_a_replaced_node_takes_the_first_rules_of_its_one_running_peer(play):
    async def story(site):
        await site.start()
        site.report()
        await site.stop("n2")
        await site.lose("empty", "n1")
        (site.root / "n1" / "alerts.toml").write_text(RULE.format(70))
        await site.start("n1")
        assert site.acting().keys() == {"n1", "n3"} and "loud" not in rules_of(site, "n1")

    play(story)


def test_apply_says_that_a_calibration_dated_in_the_past_rewrites_nothing(play):
    async def story(site):
        await site.start()
        for from_s, told in (0, False), (now_s() + 600, False), (now_s() - 600, True):
            await site.calibrate(len(site.said), from_s)
            assert any("dated in the past" in line for line in site.said) == told

    play(story)


def test_a_new_site_whose_spare_is_late_still_begins_with_no_command(tmp_path):
    async def story(site):
        await site.start("n1", "n2", "n3", wait_s=60)
        site.report()
        assert site.acting() == dict.fromkeys(("n1", "n2", "n3"), 1)
        await asyncio.sleep(10)
        assert len(site.acting()) == 3 and site.nodes["n1"].node.site.newest.pool.out == ("n4",)

    starting.play(tmp_path, story, 4, spares=1, replace_after_s=10)


def test_an_edit_that_a_dead_registrar_missed_is_confirmed_once_a_new_node_has_its_place(tmp_path):
    async def story(site):
        await site.start()
        site.report()
        site.nodes["n1"].chain._on_vote = lambda: site.cut_off.add("n3")
        with pytest.raises(Unavailable, match="has not reached n3"):
            await site.calibrate()
        with pytest.raises(Unavailable, match="cannot finish moving"):  # These nodes run no replicas.
            await site.apply(retire_nodes=("n3",))
        assert not (site.site.path / paths.UNCONFIRMED).exists()

    starting.play(tmp_path, story, 4)


def test_a_dead_one_of_three_registrars_is_given_up_after_another_has_restarted(tmp_path):
    async def story(site):
        await site.start()
        site.report()
        await site.stop("n1", "n2")
        await site.start("n2")
        site.report()
        with pytest.raises(Unavailable, match="--lost"):
            await site.apply(retire_nodes=("n1",))
        await site.apply(lost=("n1",))
        assert "n1" not in site.nodes["n2"].node.site.registrars

    starting.play(tmp_path, story, 4)


@pytest.mark.parametrize("restart", [False, True])
def test_status_warns_for_as_long_as_a_mute_is_on_only_two_nodes(play, restart):
    async def story(site):
        await site.start()
        site.report()
        await site.stop("n3")
        await asyncio.sleep(5)
        assert not site.warnings()
        await mute(site)
        if restart:
            await site.stop("n1")
            await site.start("n1", wait_s=6)
        for pause_s in 0, 600:
            await asyncio.sleep(pause_s)
            assert all("2 is known to be only on n1 and n2" in site.warnings(name) for name in ("n1", "n2"))
        await site.start("n3")
        assert not any(map(site.warnings, ALL))

    play(story)


def test_status_never_warns_of_a_mute_that_reaches_every_node_or_of_a_node_that_stops_with_it(play):
    async def story(site):
        await site.start()
        site.report()
        muting = asyncio.create_task(mute(site))
        for tenth in range(200):
            await asyncio.sleep(0.1)
            await (site.stop("n3") if tenth == 100 else asyncio.sleep(0))
            assert not any(map(site.warnings, site.nodes))
        await muting

    play(story)


@pytest.mark.parametrize("disk", ["empty", "copied"])
@pytest.mark.parametrize("cure", ["n1", "apply"])
def test_they_stop_once_a_gateway_proves_that_mute_and_go_on_when_they_have_it(play, disk, cure):
    async def story(site):
        await site.start()
        site.report()
        site.copy_disks()
        await site.stop("n3")
        await mute(site)
        await site.stop("n1")
        await site.lose(disk, "n2")
        await site.start("n2", "n3")
        site.report(knows=2)
        for pause_s in 0.01, 600:
            await asyncio.sleep(pause_s)
            assert not site.acting() and "knows of change 2" in site.problems("n3")
        await (site.start("n1") if cure == "n1" else site.apply())
        await asyncio.sleep(2)
        assert site.acting() == dict.fromkeys(site.nodes, 2)

    play(story)


@pytest.mark.parametrize("word", ["unsigned", "early"])
def test_with_a_registrar_down_no_gateway_stops_nodes_that_have_lost_nothing(play, word):
    async def story(site):
        await site.start()
        site.report()
        await site.stop("n3")
        await mute(site) if word == "early" else None
        await site.stop("n1")
        await site.start("n3", wait_s=0.0001 if word == "early" else 5)
        site.report(knows=2, signed=word == "early")
        await asyncio.sleep(5)
        assert site.acting() == dict.fromkeys(("n2", "n3"), 1 + (word == "early"))

    play(story)


@pytest.mark.parametrize("disk", ["empty", "copied"])
def test_a_folder_that_lacks_that_mute_too_does_not_release_them(play, disk):
    async def story(site):
        await site.start()
        site.report()
        site.copy_disks()
        old = shutil.copytree(site.site.path, site.root / "old")
        await site.stop("n3")
        await mute(site)
        await site.stop("n1")
        await site.lose(disk, "n2")
        await site.start("n2", "n3")
        site.report(knows=2)
        await asyncio.sleep(1)
        site.site = Site.open(old)
        for command in site.apply, lambda: mute(site):
            with pytest.raises(InputError, match="knows of change 2"):
                await command()
        assert not site.acting()

    play(story)


@pytest.mark.parametrize("disk", ["empty", "copied"])
@pytest.mark.parametrize("cure", ["n1", "empty n1", "--lost"])
def test_nor_does_an_accept_loss_that_fails(play, disk, cure):
    async def story(site):
        await site.start()
        site.report()
        site.copy_disks()
        old = shutil.copytree(site.site.path, site.root / "old")
        await site.stop("n3")
        await mute(site)
        await (site.lose("empty", "n1") if cure == "empty n1" else site.stop("n1"))
        await site.lose(disk, "n2")
        await site.start("n2", "n3")
        site.report(knows=2)
        await asyncio.sleep(1)
        site.site = Site.open(old)
        with pytest.raises(Unavailable, match="--lost n1"):
            await site.apply(accept_loss=True)
        assert not site.acting()
        with pytest.raises(InputError, match="--add-node"):
            await site.apply(accept_loss=True, lost=("n1",))
        assert not site.acting() and site.site.newest.number == 1
        if cure == "--lost":
            with patch.object(apply.moves, "follow"):
                await site.apply(accept_loss=True, lost=("n1",), add_nodes=("host3.invalid:8400",))
        else:
            await site.start("n1")
            await site.apply(accept_loss=True)
        await asyncio.sleep(5)
        assert site.acting() == dict.fromkeys(site.nodes, site.site.newest.number)
        assert bool(site.site.shared.mutes) == (cure == "n1")

    play(story)
