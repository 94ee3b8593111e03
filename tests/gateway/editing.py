"""A gateway whose list is edited."""

import asyncio
import json
import time
from types import SimpleNamespace

from msgspec.structs import replace

from tests.gateway.pole import ROSTER, START, Pole
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Ranges
from vicinal.core.reports.report import Receipt
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.core.sensors.traits import Traits
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.service import Gateway

TIMING, DUST = Timing(10, 5), "s001"
SAMPLE = Traits()
WITHOUT_DUST = Roster("g", *(each[::2] for each in (ROSTER.sensors, ROSTER.kinds, ROSTER.lat, ROSTER.lon)))


def term(from_s, traits=SAMPLE, high=1000, roster=ROSTER):
    packed = tuple(traits.packed() * (name == DUST) for name in roster.sensors)
    kinds = Ranges(pm25=(0, high)).applied_to(DEFAULT_KINDS)
    return Term(TIMING.window_at(START + from_s), replace(roster, traits=packed), kinds, 35)


class Edited(Pole):
    """The service takes up its schedules."""

    def start(self):
        self.service = Gateway(replace(self.file, schedule=None), self.folder)
        self.file = self.service._file
        super().start()
        self.service._intake, self.service._tasks = self.intake, SimpleNamespace(spawn=asyncio.ensure_future)
        self.intake.save_terms = lambda: self.service._save_terms(self.core)
        self.receiver = Receiver(self.intake, PayloadSettings(stamped_by="sensor"))

    def hear(self, *terms, saves=True):
        self.core.outbox.settle([], Receipt(self.true_s, [], schedule=Schedule(len(terms) + 1, terms)))
        self.service._follow_receipt(self.core)
        self.file = self.core.file
        while saves and (self.intake.take_held(time.time()) or self.receiver.take_held(time.time())):
            pass
        if saves:
            asyncio.run(self.service._save_terms(self.core))

    def publish(self, *records, waited=False):
        """As by MQTT, at QoS 1."""
        message = Message(json.dumps([{"n": DUST} | each for each in records]).encode(), time.time())
        parsed = self.receiver.parse(message := message._replace(waited=True) if waited else message)
        self.receiver.hold(message, parsed)
        taken = [self.receiver.take(parsed, time.time(), kept=True)] if parsed.readings else []
        asyncio.run(self.intake.confirm(taken))
        asyncio.run(self.receiver.strangers.save())

    def results(self):
        self.run(30)
        return {
            10 * window - START: found for (name, window), found in self.published.items() if name == DUST
        }
