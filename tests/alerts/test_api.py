"""The routes, in the real application, over hand-written cells."""

import asyncio
from xml.etree import ElementTree

import pytest
from msgspec.structs import replace as edit

from tests.admin.editing import decide
from tests.alerts.asking import ask
from tests.alerts.site import just_after, make_site
from tests.alerts.town import HEAT, UNKNOWN, WARY, broken
from vicinal.alerts.stoppages import Stoppage
from vicinal.site.settings import write_settings
from vicinal.site.site import Site


@pytest.fixture(scope="module")
def city(tmp_path_factory):
    """Three alerts that ended, one corrected window, and an alert in a district that is now dark."""
    site, cells = make_site(tmp_path_factory.mktemp("alerts"), windows_ago=40)
    [cell] = cells.values()
    for _ in range(3):
        cell.run(3, mean=36)
        cell.run(3)
    corrected = cell.run(1, mean=30, sd=1, observed=0.5).window
    cell.revise(corrected, mean=38)
    cell.run(10, mean=36)
    cell.run(11, **UNKNOWN)
    return site, cells, corrected


@pytest.mark.parametrize(("windows_ago", "late_s"), [(40, 0), (4, 300), (20_000, 0)])
def test_what_is_stale_or_recent_goes_by_the_agreed_time_and_not_the_nodes_clock(
    tmp_path, windows_ago, late_s
):
    site, cells = make_site(tmp_path, windows_ago=windows_ago + 7)
    [cell] = cells.values()
    cell.run(3, mean=36)
    cell.run(4)

    async def story(get):
        answer = await get("/v1/alerts")
        assert (answer["clear"], answer["stale"]) == ((False, ["north", "south"]) if late_s else (True, []))
        assert (b"AllClear" in await get("/v1/alerts/cap")) == (not late_s)

    ask((site, cells, None), story, now_s=lambda: just_after(cell) + late_s)


@pytest.mark.parametrize(("back", "status"), [(1, 503), (3, 200)])
def test_past_verdicts_are_refused_only_while_a_window_that_they_rest_on_cannot_be_confirmed(
    city, back, status
):
    site, _, corrected = city

    async def story(get):
        await get("/v1/alerts/verdicts", status, at=site.settings.timing.close_s(corrected))

    ask(city, story, trusted_from=corrected - back)


def test_no_answer_is_clear_while_it_names_a_district_whose_past_cannot_be_read(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(5, mean=36)
    cell.run(60)

    async def story(get):
        for asked, unavailable in ({}, ["north"]), ({"state": "open"}, []), ({"district": "south"}, []):
            answer = await get("/v1/alerts", **asked)
            assert (answer["clear"], answer["unavailable"]) == (not unavailable, unavailable)

    ask((site, cells, None), story, now_s=lambda: just_after(cell), trusted_from=cell.window - 40)


def test_open_and_past_alerts_are_listed_and_filtered(city):
    async def story(get):
        answer = await get("/v1/alerts")
        dark, heat = answer["open"]
        assert (dark["rule"], heat["rule"], heat["lacking_data"]) == ("dark", "heat", True)
        assert (heat["latest"]["verdict"], heat["latest"]["mean"]) == ("undecided", None)
        assert heat["steps"][0]["mean"] == 36
        assert [each["type"] for each in answer["past"]] == ["correction", "alert", "alert", "alert"]
        assert (await get("/v1/alerts", state="open", rule="dark"))["open"] == [dark]
        south = await get("/v1/alerts", district="south")
        assert south["open"] == south["past"] == []

    ask(city, story)


def test_the_past_is_paged_and_cut_by_time(city):
    async def story(get):
        past = (await get("/v1/alerts"))["past"]
        first = await get("/v1/alerts", limit=2)
        second = await get("/v1/alerts", limit=2, to=first["next"])
        assert (first["past"] + second["past"], second["next"]) == (past, None)
        between = await get("/v1/alerts", **{"from": past[2]["closed"], "to": past[1]["closed"]})
        assert between["past"] == [past[2]]

    ask(city, story)


def test_verdicts_show_what_was_known_beside_its_correction(city):
    async def story(get):
        north, south = (await get("/v1/alerts/verdicts", at=(city[2] + 1) * 10 + 5))["verdicts"]
        assert (north["verdict"], north["mean"], north["observed"]) == ("under", 30, 0.5)
        assert (north["corrected"]["verdict"], north["corrected"]["mean"]) == ("over", 38)
        assert (south["probability"], south["corrected"]) == (0, None)
        [now] = (await get("/v1/alerts/verdicts", district="north"))["verdicts"]
        assert (now["verdict"], now["probability"]) == ("undecided", None)

    ask(city, story)


def test_every_cap_message_of_the_feed_and_its_references_can_be_fetched(city):
    async def story(get):
        entries = ElementTree.fromstring(await get("/v1/alerts/cap")).findall("{*}entry")
        assert len(entries) == 3, "the all-clears of a district that is over again are left out"
        for entry in entries:
            message = ElementTree.fromstring(await get(entry.find("{*}link").get("href")))
            assert ElementTree.tostring(message) == ElementTree.tostring(entry.find("{*}content")[0])
            for reference in message.findtext("{*}references", "").split():
                _, identifier, sent = reference.split(",")
                assert ElementTree.fromstring(await get(f"/v1/alerts/cap/{identifier}"))[2].text == sent

    ask(city, story)


def test_an_empty_list_is_an_all_clear_only_if_the_answer_says_so(city):
    async def story(get):
        south, north = [await get("/v1/alerts", district=name, rule="smoke") for name in ("south", "north")]
        assert (south["clear"], south["undecided"]) == (False, ["south"]), "no such rule watches it"
        assert (await get("/v1/alerts", district="south"))["clear"]
        assert not (await get("/v1/alerts", state="past"))["clear"] and not north["clear"]
        for path in ("/v1/alerts", "/v1/alerts/verdicts"):
            assert "heat" in str(await get(path, 404, rule="Heat"))

    ask(city, story)


@pytest.mark.parametrize("change", [{"name": "warm"}, {"threshold": 50}])
def test_a_rule_that_has_gone_or_eased_is_no_all_clear_and_brings_back_none(tmp_path, change):
    site, cells = make_site(tmp_path, windows_ago=12)
    [cell] = cells.values()
    for mean in (36, 20, 36):
        cell.run(3, mean=mean)
    cell.evaluator = cell.replica(rules=[edit(HEAT, **change)])
    cell.run(3, mean=36)

    async def story(get):
        assert (await get("/v1/alerts", rule="heat"))["clear"] == ("threshold" in change)
        feed = await get("/v1/alerts/cap")
        assert b"Cancel" in feed and b"AllClear" not in feed

    ask((site, cells, None), story)


@pytest.mark.parametrize("trial", [False, True])
def test_made_up_readings_are_an_all_clear_only_on_a_simulated_site(tmp_path, trial):
    site, cells = make_site(tmp_path, windows_ago=4, simulated=trial)
    next(iter(cells.values())).run(4, simulated=True)

    async def story(get):
        assert (await get("/v1/alerts"))["clear"] == trial
        assert [each["simulated"] for each in (await get("/v1/alerts/verdicts"))["verdicts"]] == [True, False]

    ask((site, cells, None), story)


def test_a_rule_that_is_named_suspect_has_its_all_clear_in_the_feed(tmp_path):
    site, cells = make_site(tmp_path, rules=(edit(HEAT, name="suspect"),), windows_ago=8)
    for mean in (36, 20):
        next(iter(cells.values())).run(4, mean=mean)

    async def story(get):
        assert b"AllClear" in await get("/v1/alerts/cap")

    ask((site, cells, None), story)


@pytest.mark.parametrize("trial", [False, True])
def test_made_up_readings_bear_out_an_unmarked_all_clear_only_on_a_simulated_site(tmp_path, trial):
    site, cells = make_site(tmp_path, windows_ago=7, simulated=trial)
    [cell] = cells.values()
    for mean in (36, 20):
        cell.run(3, mean=mean)
    cell.run(1, simulated=True)

    async def story(get):
        assert (b"AllClear" in await get("/v1/alerts/cap")) == trial

    ask((site, cells, None), story)


def test_a_real_alert_shows_no_made_up_value(tmp_path):
    site, cells = make_site(tmp_path, windows_ago=9)
    [cell] = cells.values()
    cell.run(3, mean=36)
    cell.run(6, mean=21, simulated=True)

    async def story(get):
        [alert] = (await get("/v1/alerts"))["open"]
        assert (alert["simulated"], alert["lacking_data"], alert["latest"]) == (False, True, None)
        assert "21.0" not in alert["detail"]

    ask((site, cells, None), story)


def test_warnings_notices_and_undecided_districts_are_listed_apart(tmp_path):
    site, cells = make_site(tmp_path, rules=(WARY,), windows_ago=4)
    [cell] = cells.values()
    cell.run(1, only="south", suspects=[broken(900, 0)])
    cell.run(1, mean=35, sd=1, observed=0.5)
    cell.run(1, only=None, mean=34, sd=1, observed=0.5, suspects=[broken(900, 0)])

    async def story(get):
        answer = await get("/v1/alerts")
        assert (answer["open"], answer["undecided"], answer["clear"]) == ([], ["north", "south"], False)
        assert [(each["type"], each["district"]) for each in answer["warnings"]] == [("warning", "north")]
        assert "16% chance" in answer["warnings"][0]["detail"] and len(answer["notices"]) == 2
        north, _ = (await get("/v1/alerts/verdicts"))["verdicts"]
        assert (north["level"], north["suspects"], north["as_read"]) == ("warning", ["north-0-0"], 250.5)
        assert len(ElementTree.fromstring(await get("/v1/alerts/cap")).findall("{*}entry")) == 1

    ask((site, cells, None), story)


@pytest.mark.parametrize(("mean", "clear"), [(32.8, False), (32.2, True)])
def test_an_all_clear_needs_99_percent_where_a_verdict_needs_95(tmp_path, mean, clear):
    site, cells = make_site(tmp_path, rules=(WARY,), windows_ago=2)
    [cell] = cells.values()
    cell.run(1, mean=mean, sd=1, observed=0.5)

    async def story(get):
        answer, (north, _) = await get("/v1/alerts"), (await get("/v1/alerts/verdicts"))["verdicts"]
        assert (north["verdict"], north["clear"], answer["clear"]) == ("under", clear, clear)
        assert answer["undecided"] == ["north"] * (not clear)

    ask((site, cells, None), story)


def test_bad_requests_are_refused(city):
    async def story(get):
        for params in ({"limit": 0}, {"limit": "x"}, {"state": "shut"}, {"from": "noon"}):
            await get("/v1/alerts", 400, **params)
        await get("/v1/alerts", 404, district="atlantis")
        await get("/v1/alerts/verdicts", 404, at=0)
        for identifier in ("x", "heat.1", "heat.²", "heat." + "9" * 50):
            await get(f"/v1/alerts/cap/{identifier}", 404)
        assert "/v1/alerts/cap/{identifier}" in (await get("/openapi.json"))["paths"]

    ask(city, story)


def test_without_a_majority_there_is_no_answer_that_could_pass_for_an_all_clear(city):
    async def story(get):
        for path in ("/v1/alerts", "/v1/alerts/verdicts", "/v1/alerts/cap"):
            await get(path, 503)

    ask(city, story, down=True)


@pytest.mark.parametrize("is_back", [False, True])
def test_a_stopped_cells_districts_are_dark_and_the_others_alerts_are_still_in_cap(tmp_path, is_back):
    site, cells = make_site(tmp_path, windows_ago=9, sensors_max=1)
    (lost, quiet), (_, hot) = cells.items()
    quiet.run(9)
    hot.run(9, mean=36, only=None)
    names, window = site.cell(lost).districts, quiet.window
    known = [Stoppage(lost, 0, names, window - 3, (window - 1) * is_back)]

    async def story(get):
        answer = await get("/v1/alerts", district=names[0])
        [dark] = answer["past" if is_back else "open"]
        assert (dark["rule"], dark["state"]) == ("dark", "cleared" if is_back else "open")
        assert (answer["clear"], answer["unavailable"]) == (is_back, [] if is_back else list(names))
        assert (await get("/v1/alerts", rule=HEAT.name, district=names[0]))["open"] == []
        feed = ElementTree.fromstring(await get("/v1/alerts/cap"))
        said = {
            info.findtext("{*}event"): info.findtext("{*}responseType") for info in feed.findall(".//{*}info")
        }
        assert said == {
            "High air temperature": "Monitor",
            "District without readings": "AllClear" if is_back else "Monitor",
        }
        assert [each.get("term") for each in feed.findall("{*}entry/{*}category")] == answer["unavailable"]
        for link in feed.findall("{*}entry/{*}link"):
            await get(link.get("href"))
        await get("/v1/alerts/cap", 200 if is_back else 503, partial="false")

    ask(
        (site, cells, None),
        story,
        down=() if is_back else [lost],
        now_s=lambda: just_after(hot),
        stoppages=known,
    )


def test_a_district_that_is_dark_when_its_cell_stops_keeps_its_one_alert(tmp_path):
    site, cells = make_site(tmp_path, windows_ago=40)
    [(name, cell)] = cells.items()
    last = cell.run(10, **UNKNOWN).window
    known, seen = [Stoppage(name, last, ("north", "south"), raised=last + 7)], []

    async def story(get):
        assert not (await get("/v1/alerts/verdicts", at=str(10 * (last - 8))))["open"]
        answer = await get("/v1/alerts")
        seen.append({each["id"]: each for each in answer["open"] + answer["past"] if each["rule"] == "dark"})

    def look():
        ask((site, cells, None), story, now_s=lambda: just_after(cell), stoppages=known)

    cell.window += 8
    look()
    cell.run(1, **UNKNOWN)
    known[0] = edit(known[0], ended=cell.window - 1)
    look()
    cell.run(20)
    look()
    [own], (north, south) = (
        seen[0].keys() - {each.id for each in known[0].alerts(site.id)},
        known[0].alerts(site.id),
    )
    stories = {key: [(at[key]["state"], at[key]["replaced_by"]) for at in seen] for key in seen[-1]}
    assert stories == {
        own: [("open", None), ("open", None), ("cleared", None)],
        north.id: [("open", own), ("replaced", own), ("replaced", own)],
        south.id: [("open", None), ("cleared", None), ("cleared", None)],
    }
    assert seen[0][north.id]["version"] < seen[1][north.id]["version"] == seen[2][north.id]["version"]


def test_stoppages_are_asked_for_while_a_cell_is_overdue_and_not_in_calm_times(tmp_path, monkeypatch):
    monkeypatch.setattr("vicinal.api.query.stoppages.SETTLE_S", 0)
    site, cells = make_site(tmp_path, windows_ago=9)
    [(name, cell)], known, late_s = cells.items(), [], [0]
    cell.run(9)

    async def story(get):
        for _ in range(2):
            await asyncio.sleep(0.01)
            await get("/v1/alerts")
        known.append(Stoppage(name, 0, ("north",), cell.window))
        assert (await get("/v1/alerts"))["open"] == []
        late_s[0] = 30
        assert [each["rule"] for each in (await get("/v1/alerts"))["open"]] == ["dark"]

    ask((site, cells, None), story, now_s=lambda: just_after(cell) + late_s[0], stoppages=known)


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_lost_cell_keeps_only_the_alerts_that_were_open_just_before(tmp_path, monkeypatch, has_ended):
    monkeypatch.setattr("vicinal.api.query.alerts.FOLLOW_S", 0)
    site, cells = make_site(tmp_path, windows_ago=12, sensors_max=1)
    (name, lost), (_, other), down = *cells.items(), set()
    lost.run(4, mean=36, only=None)
    other.run(12)

    async def story(get):
        [alert] = (await get("/v1/alerts"))["open"]
        assert "unconfirmed" not in alert
        lost.run(8, mean=20 if has_ended else 36, only=None)
        for _ in range(100):
            await asyncio.sleep(0)
        down.add(name)
        listed = [(each["id"], each["unconfirmed"]) for each in (await get("/v1/alerts"))["open"]]
        assert listed == ([] if has_ended else [(alert["id"], True)])

    ask((site, cells, None), story, down=down, now_s=lambda: just_after(other))


@pytest.mark.parametrize(("mean", "sd", "clear"), [(20, 0, True), (33, 0.9, False), (40, 0, False)])
def test_the_list_and_the_feed_say_clear_by_one_test_once_a_rules_hours_have_ended(tmp_path, mean, sd, clear):
    site, cells = make_site(
        tmp_path, rules=[edit(HEAT, hours="07:00-07:59", time_zone="UTC")], windows_ago=20
    )
    [cell] = cells.values()
    cell.run(5, mean=36)
    cell.run(10)
    assert cell.run(3, mean=mean, sd=sd).label(0) == "off"

    async def story(get):
        assert (await get("/v1/alerts"))["clear"] == clear == (b"AllClear" in await get("/v1/alerts/cap"))

    ask((site, cells, None), story, now_s=lambda: just_after(cell))


@pytest.mark.parametrize(("sd", "clear"), [(0, True), (0.9, False)])
def test_a_corrected_verdict_is_clear_by_the_same_test_as_any_other(tmp_path, sd, clear):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.revise(window := cell.run(5, mean=34, sd=2, observed=0.5).window, mean=33, sd=sd)

    async def story(get):
        answer = await get("/v1/alerts/verdicts", at=site.timing.close_s(window), district="north")
        corrected = answer["verdicts"][0]["corrected"]
        assert (corrected["verdict"], corrected["clear"]) == ("under", clear)

    ask((site, cells, None), story)


def test_a_node_whose_clock_is_far_behind_its_newest_window_gives_no_all_clear(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(5)

    async def story(get):
        answer = await get("/v1/alerts")
        assert (answer["clear"], answer["stale"]) == (False, ["north", "south"])

    ask((site, cells, None), story, now_s=lambda: just_after(cell) - 86_400)


def test_the_feed_cancels_an_ended_alert_whose_rule_has_since_been_eased(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(5, mean=36)
    cell.run(6)
    cell.evaluator = cell.replica(rules=[edit(HEAT, threshold=40)])
    cell.run(2)

    async def story(get):
        feed = ElementTree.fromstring(await get("/v1/alerts/cap"))
        assert [each.text for each in feed.iterfind(".//{*}msgType")] == ["Cancel"]
        assert b"Cancel" in await get(feed.find(".//{*}link").get("href"))

    ask((site, cells, None), story, now_s=lambda: just_after(cell))


def test_the_list_says_that_it_may_lack_something_until_missed_windows_have_been_looked_at(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(5, mean=36)
    missed, cell.window = range(cell.window, cell.window + 9), cell.window + 9
    cell.run(5, mean=36)

    async def story(get):
        answer = await get("/v1/alerts")
        assert answer["incomplete"] == ["north", "south"] and answer["open"][0]["unconfirmed"]
        for window in missed:
            cell.commit(cell.build(window, mean=36))
        cell.run(2, mean=36)
        answer = await get("/v1/alerts")
        assert answer["incomplete"] == [] and "unconfirmed" not in answer["open"][0]

    ask((site, cells, None), story, now_s=lambda: just_after(cell))


def test_made_up_readings_give_no_all_clear_before_a_scheduled_trial_begins(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(5, simulated=True)
    decide(site, cell.window - 1)  # It records the settings that the site began with.
    write_settings(site.path, edit(site.settings, simulated=True))
    decide(site := Site.open(site.path), cell.window + 1000)
    assert site.shared.simulated

    async def story(get):
        assert not (await get("/v1/alerts"))["clear"]

    ask((site, cells, None), story, now_s=lambda: just_after(cell))


def test_one_version_of_an_open_alert_has_one_value_with_its_latest_verdict_and_its_words(tmp_path):
    site, cells = make_site(tmp_path, windows_ago=9)
    [cell], listed = cells.values(), []

    async def story(get):
        listed.append((await get("/v1/alerts"))["open"][0])

    for windows, mean in (8, 36), (1, 37), (1, 20):
        cell.run(windows, mean=mean)
        for _ in range(2):
            ask((site, cells, None), story)
    assert listed[::2] == listed[1::2] and [each["latest"]["mean"] for each in listed[::2]] == [36, 37, 20]
    assert listed[0]["version"] < listed[2]["version"] < listed[4]["version"]
