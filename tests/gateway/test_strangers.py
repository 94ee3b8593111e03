"""How long the messages of unknown sensors are held."""

import pytest

from tests.gateway.pole import START, Pole
from tests.gateway.storing import store_a_report
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import strangers
from vicinal.gateway.inputs.readings import Message


@pytest.mark.parametrize(
    ("answered", "after_s", "held"), [(False, 86_400, True), (True, 25, True), (True, 35, False)]
)
def test_they_are_let_go_once_a_node_has_stored_a_report_half_a_minute_later(
    tmp_path, monkeypatch, answered, after_s, held
):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 10))
    holder = strangers.Strangers(pole.core, "mqtt")
    holder.hold(Message(b"[]", START), "old list")
    pole.true_s += after_s
    if answered:
        store_a_report(pole.core)
    assert holder.take("old list") is None
    assert bool(holder.take("new list")) == held
