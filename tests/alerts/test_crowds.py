"""Thousands of alerts at once, and receivers that limit the size of a request, on a virtual clock."""

import asyncio
from datetime import UTC, datetime

import msgspec
import pytest
from msgspec.structs import replace as edit

from tests.alerts.asking import ask
from tests.alerts.senders import Nodes, play
from tests.alerts.site import Reader, just_after, make_site
from tests.alerts.town import HEAT
from vicinal.aio import monotonic_s
from vicinal.alerts.notify import cap, dispatcher, webhook
from vicinal.alerts.notify.alertmanager import post_of, post_to
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.receiver import Receiver
from vicinal.alerts.notify.webhook import Message, post_message
from vicinal.alerts.views import Views
from vicinal.api.http import admission
from vicinal.api.query.alerts import ALERTS_A_PIECE

TOO_LARGE = "it answered 413"


class Proxy:
    """Stands before every receiver. It takes `answer_s` for each request, and refuses those over `limit`."""

    def __init__(self):
        self.limit, self.refusal, self.answer_s, self.requests = 10**6, TOO_LARGE, 0.05, 0
        self.a_second, self._begun_s = 10**6, []
        """It answers 429 once it has taken so many requests in a second."""
        self.accepted = []
        """Each message or alert, with the time."""

    async def post(self, session, body, key=None):
        self.requests += 1
        self._begun_s = [at_s for at_s in self._begun_s if at_s > monotonic_s() - 1]
        if len(self._begun_s) >= self.a_second:
            return "it answered 429"
        self._begun_s.append(monotonic_s())
        await asyncio.sleep(self.answer_s)
        if len(msgspec.json.encode(body)) > self.limit:
            return self.refusal
        self.accepted += ((monotonic_s(), each) for each in (body if isinstance(body, list) else [body]))
        return None


@pytest.fixture
def proxy(monkeypatch):
    async def at_once(work, *arguments):
        work(*arguments)

    monkeypatch.setattr(Receiver, "post", (made := Proxy()).post)
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    return made


def hazard_everywhere(tmp_path, rules, wait_s, errors=None, **receivers):
    """Opens an alert for each rule in each of 100 districts. Returns the time of that.

    `errors` is given what the first receiver's status says in each second.
    """
    nodes, began_s = Nodes(tmp_path, districts=[f"d{at}" for at in range(100)], **receivers), []
    cell, nodes.intervals = nodes.cell, Intervals()
    cell.evaluator = cell.replica([edit(HEAT, name=f"heat-{at}", duration_s=0) for at in range(rules)])

    async def story():
        cell.run(3)
        nodes.start(0)
        await asyncio.sleep(1)
        began_s.append(monotonic_s())
        cell.run(1, mean=40, only=None)
        for _ in range(wait_s):
            await asyncio.sleep(1)
            if errors is not None:
                errors.append(nodes.running[0][0].receivers[0].error)
        await nodes.stop()

    play(story())
    return began_s[0]


def firing(proxy, since_s):
    posts = (post for at_s, post in proxy.accepted if at_s > since_s)
    return {(post.labels["alertname"], post.labels.get("district")) for post in posts}


@pytest.mark.parametrize(
    ("limit", "refusal"),
    [(10**6, TOO_LARGE), (4096, TOO_LARGE), (8192, "it cannot be reached"), (8192, "it answered 503")],
)
def test_alertmanager_gets_3200_alerts_and_the_watchdog_within_15_s(tmp_path, proxy, limit, refusal):
    proxy.limit, proxy.refusal = limit, refusal
    began_s = hazard_everywhere(tmp_path, 32, 15, alertmanagers=("http://manager",))
    assert len(found := firing(proxy, began_s)) == 3201 and ("watchdog", None) in found


def test_an_alertmanager_that_is_too_slow_for_one_round_gets_the_rest_in_the_next(tmp_path, proxy):
    proxy.limit, proxy.answer_s = 4096, 0.5
    assert len(firing(proxy, hazard_everywhere(tmp_path, 16, 30, alertmanagers=("http://manager",)))) == 1601


def test_an_alertmanager_that_limits_the_rate_gets_every_alert_and_is_then_called_sound(tmp_path, proxy):
    proxy.a_second, errors = 4, []
    began_s = hazard_everywhere(tmp_path, 8, 8, errors, alertmanagers=("http://manager",))
    assert len(firing(proxy, began_s)) == 801 and errors[-1] is None


@pytest.mark.parametrize(("limit", "a_second"), [(8192, 10**6), (10**6, 4)], ids=["size", "rate"])
def test_a_limit_that_comes_after_large_requests_have_passed_keeps_out_no_alert(proxy, limit, a_second):
    receiver, errors = Receiver("alertmanager", "http://manager"), []
    posts = [post_of({"alertname": f"heat-{at}"}, {"summary": "hot " * 100}, 0, 1, "") for at in range(400)]

    async def story():
        assert await post_to(receiver, None, posts) is None
        proxy.limit, proxy.a_second, proxy.refusal = limit, a_second, "it answered 503"
        for _ in range(30):
            await asyncio.sleep(10)
            errors.append(await post_to(receiver, None, posts))

    play(story())
    assert errors[9:] == [None] * 21


def test_a_webhook_gets_3200_openings_within_15_s_and_each_once(tmp_path, proxy):
    began_s = hazard_everywhere(tmp_path, 32, 15, webhooks=("http://hook",))
    keys = [message.key for at_s, message in proxy.accepted if at_s > began_s]
    assert len(keys) == len(set(keys)) == 3200


def test_ten_times_the_alerts_are_not_worked_out_more_often_for_a_webhook(tmp_path, proxy, monkeypatch):
    rounds, items = [], webhook._items
    monkeypatch.setattr(webhook, "_items", lambda *given: (rounds.append(rules), items(*given))[1])
    for rules in 2, 20:
        hazard_everywhere(tmp_path / str(rules), rules, 10, webhooks=("http://hook",))
    assert len(proxy.accepted) == 2200 and rounds.count(20) == rounds.count(2)


def test_a_webhook_that_limits_the_rate_is_not_offered_the_whole_crowd_each_time(tmp_path, proxy):
    proxy.a_second = 100
    hazard_everywhere(tmp_path, 20, 5, webhooks=("http://hook",))
    assert proxy.accepted and proxy.requests < 2000


@pytest.mark.parametrize(
    ("path", "owner", "method"),
    [
        ("/v1/alerts/cap", cap.Writer, "entry"),
        ("/v1/alerts", Views, "present"),
        ("/v1/alerts/verdicts", Views, "verdict"),
    ],
)
def test_other_reads_have_turns_while_an_answer_with_many_alerts_is_made(
    tmp_path, monkeypatch, path, owner, method
):
    rules = [edit(HEAT, name=f"heat-{at}", duration_s=0) for at in range(3)]
    site, cells = make_site(tmp_path, [f"d{at}" for at in range(100)], rules=rules, windows_ago=3)
    next(iter(cells.values())).run(3, mean=40, only=None)
    made_by_turn, make = [0], getattr(owner, method)

    def counted(*given):
        made_by_turn[-1] += 1
        return make(*given)

    async def count_turns():
        while True:
            made_by_turn.append(0)
            await asyncio.sleep(0)

    async def story(get):
        counting = asyncio.create_task(count_turns())
        await get(path)
        counting.cancel()

    monkeypatch.setattr(owner, method, counted)
    ask((site, cells, None), story)
    assert sum(made_by_turn) == 300 and max(made_by_turn) <= ALERTS_A_PIECE


@pytest.mark.parametrize("path", ["/v1/alerts/cap", "/v1/alerts", "/v1/alerts/verdicts"])
def test_alerts_are_read_while_the_node_has_no_room_for_large_answers(tmp_path, monkeypatch, path):
    site, cells = make_site(tmp_path, windows_ago=4)
    next(iter(cells.values())).run(4, mean=40)
    monkeypatch.setattr(admission, "RENDERS_MAX", 0)

    async def story(get):
        assert HEAT.name in str(await get(path))

    ask((site, cells, None), story)


def test_a_crowd_that_reads_a_block_after_a_gap_shares_one_edition(tmp_path):
    site, cells = make_site(tmp_path)
    [cell] = cells.values()
    cell.run(20, mean=40)
    cell.window += 3
    cell.run(1, mean=40)
    reader = Reader(site, cells)
    windows = reader.reads.windows

    async def from_a_peer(*given):
        await asyncio.sleep(0)
        return await windows(*given)

    async def crowd():
        return await asyncio.gather(*(reader.statuses.status(just_after(cell)) for _ in range(5)))

    reader.reads.windows = from_a_peer
    statuses = asyncio.run(crowd())
    assert not statuses[0].heads["north"].is_checkpoint
    assert len({each.edition for each in statuses}) == 1


def test_the_next_blocks_feed_renders_only_its_new_messages(tmp_path, monkeypatch):
    site, cells = make_site(tmp_path, windows_ago=8)
    [cell], rendered, entry = cells.values(), [], cap.Writer.entry
    monkeypatch.setattr(cap.Writer, "entry", lambda self, link: (rendered.append(link), entry(self, link))[1])
    cell.run(4, mean=40)

    async def story(get):
        assert (await get("/v1/alerts/cap")).count(b"<entry>") == 1
        cell.run(4, mean=40, only=None)
        assert (await get("/v1/alerts/cap")).count(b"<entry>") == 2 == len(rendered)

    ask((site, cells, None), story)


def test_a_slow_webhooks_heartbeat_does_not_wait_behind_a_crowd_of_alerts(tmp_path, proxy, monkeypatch):
    monkeypatch.setattr(webhook, "CONNECTIONS_MAX", 4)
    proxy.answer_s = 0.5
    began_s = hazard_everywhere(tmp_path, 1, 15, webhooks=("http://hook",), webhook_watchdog_s=10)
    events = [message.event for at_s, message in proxy.accepted if at_s > began_s]
    assert events.count("opened") == 100 and "watchdog" in events[:10]


def test_a_webhook_that_was_down_gets_every_alert_however_many_have_ended_since(tmp_path, proxy, monkeypatch):
    monkeypatch.setattr(dispatcher, "RECENT_MAX", 2)
    nodes, proxy.limit = Nodes(tmp_path, webhooks=("http://hook",)), 0

    async def story():
        nodes.start(0)
        for mean in [40, 20] * 5:
            await asyncio.sleep(5)
            nodes.cell.run(5 if mean == 40 else 90, mean=mean)
        await asyncio.sleep(5)
        proxy.limit = 10**6
        await asyncio.sleep(30)
        await nodes.stop()

    play(story())
    assert [message.event for _, message in proxy.accepted] == ["opened", "cleared"] * 5


def post_all(notes):
    errors, posts = [], [post_of({"n": str(at)}, each, 0, 1, "") for at, each in enumerate(notes)]

    async def story():
        errors.append(await post_to(Receiver("alertmanager", "http://manager"), None, posts))

    play(story())
    return errors[0]


def test_an_alertmanager_that_is_down_is_not_tried_with_ever_smaller_batches(proxy):
    proxy.limit, proxy.refusal = 0, "it answered 502"
    assert post_all([{}] * 20_000) == proxy.refusal and proxy.requests <= 32


@pytest.mark.parametrize("refusal", [TOO_LARGE, "it answered 400"])
def test_an_alert_that_is_refused_by_itself_keeps_no_other_back(proxy, refusal):
    proxy.limit, proxy.refusal = 1000, refusal
    assert post_all([{"summary": "long" * 500}, *[{}] * 100]) == refusal and len(proxy.accepted) == 100


def test_an_alert_that_is_too_large_for_alertmanager_goes_without_its_advice(proxy):
    proxy.limit = 1000
    assert post_all([{"summary": "Hot.", "advice": "Drink. " * 200}]) is None
    assert [post.annotations for _, post in proxy.accepted] == [{"summary": "Hot."}]


def test_a_message_that_is_too_large_for_a_webhook_goes_without_advice_or_with_short_lists(tmp_path, proxy):
    cell, proxy.limit = Nodes(tmp_path).cell, 3000
    [track] = (each for each in cell.run(5, mean=40).tracks if each.alert)
    alert = edit(Views(cell.layout.timing, "http://map").alert(track.alert), advice="Drink. " * 280)
    outage = {"id": "cut", "complete": True, "gateways": [f"gateway-{at}" for at in range(5000)]}
    message = Message("key", "opened", "town", False, datetime.now(UTC), "Text.", "")
    for each in edit(message, alert=alert, text=alert.advice), edit(message, outage=outage):
        play(post_message(Receiver("webhook", "http://hook"), None, each))
    hot, cut = (each for _, each in proxy.accepted)
    assert (hot.alert.id, hot.alert.advice) == (alert.id, msgspec.UNSET) and hot.text.startswith(alert.text)
    assert cut.outage == outage | {"gateways": outage["gateways"][:10], "complete": False}
