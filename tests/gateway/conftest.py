import pytest

from tests.gateway.broker import Mosquitto, RabbitMQ, needs_mosquitto, needs_rabbitmq
from tests.gateway.refusing import receiver  # noqa: F401
from vicinal.gateway.inputs.queue_watch import QueueWatch
from vicinal.gateway.inputs.receiver import Receiver


@pytest.fixture(scope="session")
def rabbitmq(tmp_path_factory):
    with RabbitMQ(tmp_path_factory.mktemp("rabbitmq")) as broker:
        yield broker


@pytest.fixture(
    params=[
        pytest.param("mosquitto", marks=needs_mosquitto),
        pytest.param("rabbitmq", marks=[needs_rabbitmq, pytest.mark.xdist_group("rabbitmq")]),
    ]
)
def broker(request, tmp_path):
    """Each real broker in turn. RabbitMQ is slow to start, so all tests share one. Their sessions differ."""
    if request.param == "mosquitto":
        with Mosquitto(tmp_path) as own:
            yield own
    else:
        yield (shared := request.getfixturevalue("rabbitmq"))
        shared.clear_retained()


class Values(dict):
    """All that gateways have read, by time."""

    subscribed = 0
    """How often a source's present session has subscribed."""


@pytest.fixture
def values(monkeypatch):
    found, take, subscribed = Values(), Receiver.take, QueueWatch.subscribed

    def taking(self, parsed, *rest, **named):
        for each in parsed.readings:
            found.setdefault(each.time_s, []).append(each.value)
        return take(self, parsed, *rest, **named)

    def counting(self, connection):
        found.subscribed += not self._former
        subscribed(self, connection)

    monkeypatch.setattr(Receiver, "take", taking)
    monkeypatch.setattr(QueueWatch, "subscribed", counting)
    return found
