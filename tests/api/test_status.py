import asyncio
from datetime import datetime

import pytest

from tests.api.rig import DARK, W, until
from vicinal import native
from vicinal.api.routes import status
from vicinal.api.workers import Workers
from vicinal.client.display import display
from vicinal.client.survey import survey


def test_the_status_does_not_wait_for_a_queue_of_heavy_reads(rig, monkeypatch):
    async def never(*_):
        await asyncio.Event().wait()

    rig.publish(W)
    monkeypatch.setattr(status, "SILENCE_WAIT_S", 3600)
    monkeypatch.setattr(Workers, "run", never)
    monkeypatch.setattr(Workers, "queued", property(lambda _: 1, lambda *_: None), raising=False)
    answer = rig.get("/v1/status")
    assert answer["silent_gateways"] is None
    assert answer["cells"]


def test_a_long_silence_is_dated_to_its_first_window(rig):
    rig.publish(range(W, W + 30))
    rig.publish(range(W + 30, W + 900), silent=[DARK])
    [silent] = until(lambda: rig.get("/v1/status")["silent_gateways"])
    assert datetime.fromisoformat(silent["since"]).timestamp() == 10 * (W + 30)


@pytest.mark.parametrize(("compiled", "said"), [(object(), "in use"), (None, "not on n1, n2, n3.")])
def test_the_status_says_whether_nodes_have_the_c_extension(rig, monkeypatch, compiled, said):
    rig.publish(W)
    monkeypatch.setattr(native, "compiled", compiled)
    lines = display(survey(rig.client().transport, rig.names))
    assert any(str(line).startswith(f"C extension: {said}") for line in lines)
