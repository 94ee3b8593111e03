"""A receiver on a gateway that has one device of several kinds, and what it makes of a message."""

import json

import msgspec

from tests.gateway.devices import ID, NOW
from tests.gateway.street import TIMING, make_file
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.roster import Roster
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool


def receiver_of(folder, kinds="temperature", protocol="mqtt", timing=TIMING, **settings):
    codes = tuple(sorted(DEFAULT_KINDS.named(each).code for each in kinds.split()))
    roster = Roster("g", (ID,) * len(codes), codes, (50.0,) * len(codes), (4.0,) * len(codes))
    notices = Notices("g")
    core = GatewayCore(make_file(roster, timing), Spool(folder, notices), notices, NOW)
    settings = msgspec.convert({"format": "json", "id": "topic[1]"} | settings, PayloadSettings)
    return Receiver(Intake(core, lambda: None), settings, protocol)


def parse(receiver, document, topic=f"city/{ID}/up", received_s=NOW, replayed=False):
    return receiver.parse(Message(json.dumps(document).encode(), received_s, topic, replayed))


def values_in(parsed):
    """By kind, each value and its age in seconds."""
    return {each.kind: (round(each.value, 2), round(NOW - each.time_s)) for each in parsed.readings}
