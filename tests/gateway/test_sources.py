"""A gateway with several named sources, each with its own broker or token, and its own format."""

import asyncio
import time

import aiohttp
import pytest
import uvloop

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.listening import gateway_of
from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import read_inputs
from vicinal.site import paths
from vicinal.site.provisioning.port_allocation import loopback_addresses


async def publish_until(done, broker, topic, document):
    """The gateway may not have subscribed yet, and a repeat counts once."""
    async with asyncio.timeout(60):
        while not done():
            await asyncio.to_thread(broker.publish, topic, document)
            await asyncio.sleep(0.1)


@needs_mosquitto
def test_each_broker_has_its_format_and_the_loss_of_one_costs_only_its_own(tmp_path):
    (tmp_path / "theirs").mkdir()
    centre, now_s = Centre(tmp_path, Timing(1, 1)), int(time.time())

    async def story(ours, theirs):
        settings = f"""
            [mqtt]
            url = "mqtt://127.0.0.1:{ours.port}/up"
            [sources.purpleair]
            url = "mqtt://127.0.0.1:{theirs.port}/up"
            format = "json"
            time = "time_stamp"
            fields = {{ "pm2.5_cf_1" = "pm25" }}
            [sources.elsewhere]
            url = "mqtt://127.0.0.1:{theirs.port}/other"
            gateways = ["another"]
        """
        async with gateway_of(centre, settings) as core:

            def lost():
                return [
                    text.partition(":")[0]
                    for text in core.notices.current().values()
                    if "MQTT broker" in text
                ]

            await until(lambda: lost() == ["source purpleair"])
            senml = [{"n": "s000", "t": now_s, "v": 20}]
            await publish_until(lambda: core.counters["readings"] == 1, ours, "up", senml)
            assert lost() == ["source purpleair"]
            with theirs:
                theirs_json = {"id": "s001", "time_stamp": now_s, "pm2.5_cf_1": 9}
                await publish_until(lambda: core.counters["readings"] == 2, theirs, "up", theirs_json)
                await until(lambda: not lost())
                assert not core.counters["bad_messages"]

    with Mosquitto(tmp_path) as ours:
        uvloop.run(story(ours, Mosquitto(tmp_path / "theirs")))


def test_each_poster_has_its_path_token_and_format(tmp_path):
    centre, [address] = Centre(tmp_path, Timing(1, 1)), loopback_addresses(1)
    ours, theirs, now_s = "o" * 16, "t" * 16, int(time.time())
    settings = f"""
        [http]
        port = {address.rpartition(":")[2]}
        token = "{ours}"
        [sources.agency]
        protocol = "http"
        token = "{theirs}"
        format = "json"
    """
    senml, plain = [{"n": "s000", "t": now_s, "v": 20}], {"id": "s001", "time": now_s, "pm25": 9}

    async def story():
        async with gateway_of(centre, settings) as core, aiohttp.ClientSession() as session:
            for path, token, body, status in (
                ("", ours, senml, 202),
                ("/agency", theirs, plain, 202),
                ("/agency", ours, plain, 401),
                ("", theirs, senml, 401),
                ("/agency", theirs, senml, 422),
                ("/other", theirs, plain, 404),
            ):
                url, headers = f"http://{address}/v1/readings{path}", {"Authorization": f"Bearer {token}"}
                async with session.post(url, json=body, headers=headers) as answer:
                    assert answer.status == status
            await until(lambda: core.counters["readings"] == 2)
            assert any(text.startswith("source agency: 1 bad") for text in core.notices.current().values())

    uvloop.run(story())


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ('[[mqtt]]\nurl = "mqtt://localhost/a"', r"as in \[sources.purpleair\]"),
        ('[sources]\nurl = "mqtt://localhost/a"', r"as in \[sources.purpleair\]"),
        ('[sources."../up"]', "a source's name is"),
        ("[sources.a]", r"under \[sources.a\]: give the url"),
        ('[sources.a]\nprotocol = "ftp"', "protocol must be"),
        ('[sources.a]\nprotocol = "http"', r"at the address of \[http\]"),
        ('[sources.a]\nurl = "mqtt://localhost/a"\nfromat = "json"', r"\[sources.a\].*`fromat`"),
        ('[sources.a]\nurl = "mqtt://localhost/a"\ngateways = "g"', "must be a list of ids"),
        ("".join(f'[sources.s{n}]\nurl = "mqtt://localhost/a"\n' for n in range(17)), "the most is 16"),
    ],
)
def test_a_source_that_makes_no_sense_is_named(tmp_path, text, problem):
    (tmp_path / paths.INPUTS).write_text(text)
    with pytest.raises(InputError, match=problem):
        read_inputs(tmp_path).of("g")
