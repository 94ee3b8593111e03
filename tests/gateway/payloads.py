"""Devices' sample messages, and a way to read them."""

import json

from vicinal.core.sensors.roster import Roster
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver

NOW = 1_800_000_000
EUI = "70B3D57ED0001234"
ROSTER = Roster(
    "g", (EUI, EUI, "pier:air", "pier:dust", "pier:mic"), (0, 1, 0, 1, 2), (50.0,) * 5, (4.0,) * 5
)
STAMP = "2027-01-15T07:59:58.500000007Z"
CHIRP = {"time": STAMP, "deviceInfo": {"devEui": EUI.lower()}, "fPort": 1, "fCnt": 9, "data": "AQI="}
THINGS = {"end_device_ids": {"device_id": "lamp", "dev_eui": EUI}, "received_at": "2027-01-15T08:00:01Z"}


class Taker(Receiver):
    def receive(self, message, shared=False):
        if (parsed := self.parse(message, shared)).readings:
            self.take(parsed, message.received_s, kept=False)
        return parsed


def read(receiver, document, topic="city/pier:air/up", replayed=False, received_s=NOW):
    parsed = receiver.receive(Message(json.dumps(document).encode(), received_s, topic, replayed))
    found = [(r.sensor, r.kind, round(r.time_s - NOW, 3), round(r.value, 6)) for r in parsed.readings]
    return found, " ".join(parsed.problems)
