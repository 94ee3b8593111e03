"""A summer of days and nights."""

from datetime import datetime
from zoneinfo import ZoneInfo

from msgspec.structs import replace

from tests.alerts.town import Cell, town
from vicinal.alerts.state import Alert
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import Timing

ZONE = "Europe/Madrid"
NIGHTS = Rule("heat", "temperature", 20.0, hours="22:00-06:00", daily="lowest", days=3, time_zone=ZONE)
NIGHTS = replace(NIGHTS, districts=("north",))
UNSURE = {"sd": 3.0, "observed": 0.5}


class Summer(Cell):
    """It begins at a local time, and runs by the hour."""

    def __init__(self, rule, start="2026-07-01T12:00", window_s=1200, **layout):
        self.timing, self.zone = Timing(window_s, window_s // 10), ZoneInfo(rule.time_zone)
        super().__init__([rule], town(timing=self.timing, **{"kinds": (0,)} | layout), self.at(start))

    def at(self, text):
        """The window that starts then."""
        return self.timing.window_at(datetime.fromisoformat(text).replace(tzinfo=self.zone).timestamp())

    def until(self, text, mean, **values):
        return self.run(self.at(f"2026-07-{text}:00") - self.window, mean=mean, **values)

    def story(self, state):
        """Each step of each alert, with the local day and time of its window's close."""
        alerts = [link.record for link in self.records()] + [track.alert for track in state.tracks]
        steps = (step for each in alerts if isinstance(each, Alert) and each.terms for step in each.steps)
        times = (
            (step, datetime.fromtimestamp(self.timing.close_s(step.window), self.zone)) for step in steps
        )
        return [f"{time:%dT%H:%M} {step.event}" for step, time in times]
