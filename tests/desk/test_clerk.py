"""The clerk, beside real nodes."""

import itertools
import shutil
import time

import msgspec
import pytest

from tests.desk.office import ANA, FIELD, killed_at, open_desk, plain_rows
from tests.node.tier import status_of, until
from tests.site.cities import vicinal
from vicinal.admin.batches import MuteChange
from vicinal.admin.client import AdminClient
from vicinal.core.timing import DAY_S
from vicinal.desk import clerk
from vicinal.logbook.book import OFFERS, WAITING, name_of
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

pytestmark = pytest.mark.live


def test_each_row_and_mute_gets_its_answer_within_its_authors_districts_and_the_days_limit(office):
    own, far = office.own, next(name for name in office.rows if name not in office.own)
    retire = [{"sensor_id": name, "action": "retire"} for name in own[4:16]]
    away = {"sensor_id": own[3], "district_id": office.rows[far][1]}
    keys = [
        office.edit(office.add("new"), office.move(own[1]), {"sensor_id": own[2], "lat": 91}, user=FIELD),
        office.mute(sensor_id="new"),
        office.edit(office.move(far), away, user=FIELD),
        office.mute(FIELD, sensor_id=far),
        office.edit(*retire),
        office.edit(*retire[:8]),
        office.edit(office.add("other") | {"gateway_id": "unheard-of"}),
        office.mute(gateway_id=office.rows[far][0]),
    ]
    lines = office.finish(*keys)
    states = "partly_applied applied refused refused needs_operator applied needs_operator needs_operator"
    assert [line.state for line in lines] == states.split()
    assert [row.outcome for row in lines[0].rows] == ["added", "changed", "refused"]
    assert all("no such right" in each.detail for each in (*lines[2].rows, lines[3]))
    after = plain_rows(office.site.newest.city)
    assert after.keys() == {*office.rows, "new"} - set(own[4:12])
    assert [name for name in [*own[:4], far] if after[name] != office.rows[name]] == [own[1]]
    assert [mute.id for mute in office.site.shared.mutes] == ["new"]
    assert all(lines[at].applies_from > lines[at].time for at in (0, 1))
    assert lines[0].configuration == lines[5].configuration < lines[1].configuration

    assert [line.state for line in office.finish(office.edit(*retire[8:10]))] == ["needs_operator"]
    office.ahead_s = DAY_S
    assert [line.state for line in office.finish(office.edit(*retire[8:10]))] == ["applied"]


@pytest.mark.parametrize("is_mute", [False, True])
def test_a_request_takes_effect_once_whenever_the_clerk_is_killed(office, is_mute):
    """Whatever the dead clerk has done, the operator undoes. The next must not do it again."""
    for step in itertools.count():
        sensor, first = office.own[step], office.site.newest.number
        key = office.mute(sensor_id=sensor) if is_mute else office.edit(office.move(sensor))
        mortal = office.clerk()
        mortal._survey_s = float("inf")
        with killed_at(mortal._book.store, step) as deaths:
            office.finish(key, clerk=mortal)
        if not deaths:
            break
        if has_landed := office.site.newest.number > first:
            if is_mute:
                office.by_hand(mutes=[MuteChange("sensor", sensor)])
            else:
                office.by_hand(office.move(sensor, -1))
        [line] = office.finish(key, clerk=(heir := office.clerk()))
        heir.step()
        assert (line.state, line.configuration) == ("applied", first + 1)
        assert office.site.newest.number == first + 1 + has_landed
        assert not office.desk.book.names(WAITING) | office.desk.book.names(OFFERS)
        for name in office.desk.book.names("log/changes"):  # Or the day's limit would be reached.
            office.desk.book.store.delete(f"log/changes/{name}.json")
        shutil.rmtree(office.path / "desks/log/changes")
    assert step >= 10


def test_an_edit_that_the_nodes_finish_after_the_clerks_death_is_not_made_again(office, monkeypatch):
    key, first, sensor = office.edit(office.move(office.own[0])), office.site.newest.number, office.own[0]
    older, call = shutil.copytree(office.path, office.root / "older"), AdminClient.call

    async def dying(self, name, request, *rest, **options):
        answer = await call(self, name, request, *rest, **options)
        if type(request).__name__ == "Propose":
            raise KeyboardInterrupt
        return answer

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(AdminClient, "call", dying)
        office.finish(key)
    assert office.site.newest.number == first
    office.by_hand(office.move(sensor, -1))
    [line] = office.finish(key, clerk=office.clerk(older))
    assert (line.configuration, Site.open(older).newest.number) == (first + 1, first + 2)
    authors = [(each.author, each.configuration) for each in office.desk.log(10, float("inf"))]
    assert authors[:2] == [("ca.key", first + 2), (ANA.name, first + 1)]


def test_with_a_node_down_mutes_pass_and_rows_wait_through_a_recut_with_the_reason(office):
    (alerts := office.path / "alerts.toml").write_text("[[rules]]\nname = 'half edited")
    office.tier.kill("n3")
    row, mute = office.edit(office.move(office.own[0])), office.mute(sensor_id=office.own[1])
    assert office.finish(mute)[0].state == "applied"
    line = office.desk.line(row)
    assert line.state == "waiting" and "n3" in line.detail
    office.tier.start("n3")
    alerts.unlink()
    until(
        lambda: (
            "is a recut" in (said := vicinal("apply", office.path, "--recut", code=None))
            and "applies" in said
        )
    )
    assert office.finish(row)[0].state == "applied"
    assert len(office.site.plans) == 2


def test_rules_and_settings_that_the_operator_has_yet_to_apply_are_not_signed(office):
    before = office.site.shared
    (office.path / "alerts.toml").write_text("[[rules]]\nname = 'draft'\nkind = 'pm25'\nthreshold = 1\n")
    write_settings(office.path, msgspec.structs.replace(office.site.settings, lateness_days=2))
    lines = office.finish(office.edit(office.move(office.own[0])), office.mute(sensor_id=office.own[1]))
    assert [line.state for line in lines] == ["applied", "applied"]
    assert msgspec.structs.replace(office.site.shared, mutes=before.mutes) == before
    vicinal("apply", office.path)
    assert (office.site.shared.rules[-1].name, office.site.shared.lateness_days) == ("draft", 2)


def test_a_revoked_desk_a_forged_entry_and_an_unknown_key_change_nothing(office):
    first, older = office.site.newest.number, shutil.copytree(office.path, office.root / "older")
    forged, waiting = office.edit(office.move(office.own[0])), office.mute(sensor_id=office.own[1])
    book = office.desk.book
    signed = book.signed(name_of(forged))
    altered = msgspec.Raw(bytes(signed.entry).replace(office.own[0].encode(), office.own[2].encode()))
    book.add(forged, msgspec.structs.replace(signed, entry=altered))
    vicinal("credentials", "revoke", office.path, "--desk", "main")
    details = [line.detail for line in office.finish(forged, waiting, clerk=office.clerk(older))]
    assert details == ["no desk has signed it", "the desk that took it has been revoked"]

    vicinal("bundle", office.path, "--desk", "main", "--out", office.root / "again")
    office.desk = open_desk(office.root / "again")
    key = office.mute(sensor_id=office.own[1])
    office.clerk(older).step()
    assert "old copy" in office.desk.line(key).detail and Site.open(older).newest.number == first
    assert office.finish(key)[0].state == "applied"


def test_after_a_restore_of_every_node_the_clerk_waits_for_a_person(office):
    tier, nodes = office.tier, office.root / "nodes"
    older = shutil.copytree(office.path, office.root / "older", ignore=shutil.ignore_patterns("data"))
    vicinal("bundle", office.path, "--all-nodes", "--out", nodes)
    until(lambda: tier.has_published("n1", tier.site.newest.cells[0].id, 1))
    vicinal("backup", office.path, "--node", "n1", "--out", office.root / "backup")
    office.by_hand(office.move(office.own[1]))
    tier.kill()
    for node in tier.site.settings.nodes:
        vicinal("restore", nodes, office.root / "backup", "--node", node.name)
    tier.folders = lambda _: [nodes]
    tier.start()
    keys = [office.edit(office.move(office.own[0])), office.mute(sensor_id=office.own[0])]
    waiting = office.clerk(older)

    def refusals():
        waiting.step()
        return all("lost its disk, or a change" in office.desk.line(key).detail for key in keys)

    until(refusals)
    for _ in range(3):  # Neither another try nor a survey of the chain may release the nodes.
        office.ahead_s += clerk.SURVEY_S
        assert refusals()
        time.sleep(0.5)
    for url in tier.site.reader_urls():  # A node that is still starting gives no answer, which is 0.
        assert until(lambda url=url: status_of(f"{url}/readyz")[0]) == 503
    vicinal("apply", office.path)
    assert [line.state for line in office.finish(*keys, clerk=waiting)] == ["applied", "applied"]
    assert plain_rows(Site.open(older).newest.city)[office.own[1]] != office.rows[office.own[1]]


def test_many_requests_come_to_share_edits(office, monkeypatch):
    monkeypatch.setattr(clerk, "PROMPT_EDITS", 1)
    monkeypatch.setattr(clerk, "GAP_S", 600)
    busy = office.clerk()
    office.finish(office.edit(office.move(office.own[0])), clerk=busy)
    keys = [office.edit(office.move(name)) for name in office.own[1:3]]
    busy.step()
    assert all("batched" in office.desk.line(key).detail for key in keys)
    office.ahead_s = 600
    assert len({line.configuration for line in office.finish(*keys, clerk=busy)}) == 1
