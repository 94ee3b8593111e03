"""How long the messages of unknown sensors are held."""

from types import SimpleNamespace

import pytest

from tests.gateway.pole import START, Pole
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import strangers
from vicinal.gateway.inputs.readings import Message


@pytest.mark.parametrize(
    ("answered", "after_s", "held"), [(False, 86_400, True), (True, 25, True), (True, 35, False)]
)
def test_they_are_let_go_half_a_minute_after_a_node_has_stored_a_report(
    tmp_path, monkeypatch, answered, after_s, held
):
    pole, clock = Pole(tmp_path, monkeypatch, Timing(10, 10)), SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(strangers, "time", clock)
    holder = strangers.Strangers(pole.core, "mqtt")
    holder.hold(Message(b"[]", START), "old list")
    pole.core.counters["stored"] += answered
    for now_s in (1, 1 + after_s):
        clock.monotonic = lambda now_s=now_s: now_s
        assert holder.take("old list", START + now_s) is None
    assert bool(holder.take("new list", START + now_s)) == held
