"""How a hub takes posts, and when it turns them away."""

import asyncio
from concurrent.futures import Future
from itertools import count
from types import SimpleNamespace

import pytest

from tests.hub.world import HTTP, START_S, STEP_S, inputs_of, message, world_of
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.settings import Inputs, MqttSource
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub import admission, server, service
from vicinal.hub.posting import Post

HEAD = b"POST /v1/readings HTTP/1.1\r\nAuthorization: Bearer %b\r\n" % (b"x" * 16)
OFFER = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n"
BODY = message("d0", pm25=5)


def caller_of(posts, written, arriving=None):
    owner = SimpleNamespace(tally=Tally(), notices=Notices("h1"), take=lambda post, *_: posts.append(post))
    connections = SimpleNamespace(of=lambda _: SimpleNamespace(socket=None))
    caller = server._Caller(
        owner, server._endpoints(inputs_of()), connections, None, arriving or server._Arriving()
    )
    caller.connection_made(
        SimpleNamespace(write=written.append, is_closing=lambda: False, close=lambda: None)
    )
    return caller


@pytest.mark.parametrize("size", [1, 7, 1000])
@pytest.mark.parametrize(
    "rest",
    [
        b"Content-Length: %d\r\n\r\n%b" % (len(BODY), BODY),
        b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(BODY), BODY),
    ],
)
def test_a_post_that_offers_http_2_keeps_its_body(rest, size):
    posts, written, data = [], [], 2 * (HEAD + OFFER + rest)
    caller = caller_of(posts, written)
    for at in range(0, len(data), size):
        caller.data_received(data[at : at + size])
    assert [each.payload for each in posts] == [BODY, BODY] and not written


def test_large_bodies_that_are_still_coming_share_one_limit(monkeypatch):
    async def story():
        monkeypatch.setattr(server, "ARRIVING_BYTES_MAX", 250_000)
        posts, written, arriving = [], [], server._Arriving()
        callers = [caller_of(posts, written, arriving) for _ in range(4)]
        for caller in callers[:3]:
            caller.data_received(HEAD + b"Content-Length: 200000\r\n\r\n{" + b" " * 100_000)
        callers[3].data_received(HEAD + b"Content-Length: %d\r\n\r\n%b" % (len(BODY), BODY))
        assert [each[:12] for each in written] == [b"HTTP/1.1 429"] and len(posts) == 1
        for caller in callers:
            caller.connection_lost(None)
        assert arriving.size == 0

    asyncio.run(story())


def offer(hub, payload, answers):
    hub.core.admission.offer(
        Post(HTTP, payload, hub.now.wall_s, lambda *a: answers.append(a[0])), hub.awake_s
    )


def test_large_posts_get_429_past_a_limit_of_bytes_and_keep_no_small_one_out(monkeypatch):
    monkeypatch.setattr(admission, "LARGE_BYTES_MAX", 15_000)
    world, answers = world_of(hubs=1), []
    large = message("d1", pm25=5, time=START_S, note="x" * 10_000)
    for _ in range(2):
        for payload in large, large, large, BODY:
            offer(world.hubs["h1"], payload, answers)
        assert answers == [429]
        world.run(0.1)
        assert answers == [429, 202, 202, 202]
        answers.clear()


def test_a_post_that_has_waited_too_long_gets_429_and_does_not_count():
    world, answers = world_of(hubs=1), []
    hub = world.hubs["h1"]
    for device in "d0", "d1":
        offer(hub, message(device, pm25=5, time=START_S), answers)
        hub.awake_s += 4
    hub.core.admission.shed(hub.awake_s)
    world.run(3)
    assert answers == [429, 202] and world.means() == {("d1", 0): 5}


class SlowWorker:
    """A thread on the simulation's clock, which needs a second for each job."""

    def __init__(self):
        self.queue, self.running = [], None

    def submit(self, parse, own):
        self.queue.append((future := Future(), parse, own))
        return future

    def step(self, now_s):
        if self.running and now_s >= self.running[0]:
            (_, future, parse, own), self.running = self.running, None
            future.set_result(parse(own))
        while self.queue and not self.running:
            if (job := self.queue.pop(0))[0].set_running_or_notify_cancel():
                self.running = now_s + 1, *job


def test_under_too_many_large_posts_the_worker_finishes_some_and_small_ones_wait_for_none():
    world, worker, large, numbers = world_of(hubs=1), SlowWorker(), [], count()
    hub = world.hubs["h1"]
    hub.core._inputs[HTTP]._worker = worker
    hub.core.follow(world.lists)
    for _ in range(40):
        for _ in range(3):
            offer(hub, message("d1", pm25=5, time=START_S, note=f"{next(numbers)}" + "x" * 20_000), large)
        offer(hub, BODY, small := [])
        for _ in range(round(0.5 / STEP_S)):
            worker.step(hub.awake_s)
            world.run(STEP_S)
        hub.core.admission.shed(hub.awake_s)
        assert small == [202]
    assert large.count(202) >= 17 and large.count(429) >= 60


def service_of(hub, folder):
    own = service.Hub(SimpleNamespace(name="h1", timing=hub.world.timing), Inputs(), folder, "localhost")
    own.running, own._clock = SimpleNamespace(core=hub.core, now=lambda: hub.now), hub
    own._uplink = SimpleNamespace(is_shut_out=False, heard_s=float("inf"), ahead=asyncio.Queue())
    return own


def test_a_hub_whose_commit_hangs_is_not_ready_and_answers_503(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "monotonic_s", lambda: 0.0)
    hub, answers = world_of(hubs=1).hubs["h1"], []
    own, entry = service_of(hub, tmp_path), hub.core.seal(hub.now)
    assert not own.unready()
    hub.awake_s += 6
    own.take(Post(HTTP, BODY, 0, lambda *a: answers.append(a[0])), 0, 0)
    assert "disk has not finished a write" in own.unready() and answers == [503]
    hub.core.committed(entry, hub.disk.head, hub.now)
    assert not own.unready()


@pytest.mark.parametrize(
    ("file", "status"), [("[http]", 200), ("[mqtt]\nurl = 'mqtt://a/b'", 503), ("[", 503)]
)
def test_an_input_that_the_twin_lacks_needs_no_cover_once_it_has_left_inputs_toml(tmp_path, file, status):
    world = world_of()
    first, second = world.hubs.values()
    first.kill()
    first.inputs = Inputs(sources={"water": MqttSource(url="mqtt://broker/water/#", format="json")})
    first.start()
    world.run(8)

    async def lacks_cover():
        return second.core.lacks_cover(second.now)

    own = service_of(second, tmp_path)
    own._inputs, own._file.folder, own.running.lacks_cover = world.inputs, str(tmp_path), lacks_cover
    (tmp_path / "inputs.toml").write_text(file)
    assert asyncio.run(own.page(b"/safe-to-stop"))[0] == status


def test_a_list_that_cannot_be_taken_up_is_named_and_tried_again(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "LISTS_RETRY_S", 0)
    own, troubles, refreshes = service_of(world_of(hubs=1).hubs["h1"], tmp_path), [], [None]

    async def refresh():
        if not refreshes:
            raise asyncio.CancelledError
        refreshes.pop()

    async def take_up():
        troubles.append(own._lists_trouble)
        if len(troubles) == 1:
            raise InputError("two ids clash")

    own._uplink.refresh, own._take_up_lists = refresh, take_up
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(own._follow_lists())
    assert troubles == ["", "it cannot take up the new sensor list: two ids clash"] and not own._lists_trouble
