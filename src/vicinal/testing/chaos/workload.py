"""What the readers ask. They keep to a few sensors and recent windows, so that their answers can disagree."""

import random
from collections.abc import Iterator
from datetime import datetime
from typing import NamedTuple
from urllib.parse import quote

import numpy as np

from vicinal.core.quantities.kinds import HUMIDITY
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.live.scenario import Story
from vicinal.testing.chaos import partners
from vicinal.testing.chaos.city import late_sensors, spare_sensors
from vicinal.testing.readers.log import Ask

RECENT_WINDOWS, POINT_WINDOWS = 8, 4
SENSORS_OF_EACH_SORT = 3
FINAL_PAGE = 200


class Question(NamedTuple):
    ask: Ask
    path: str
    windows: tuple[int, int] = (0, 0)
    whole: bool = False
    district: str = ""


class Questions:
    def __init__(self, city: City, story: Story, chance: random.Random) -> None:
        self._story, self._timing, self._random = story, story.timing, chance
        sensors = [city.sensor_index[sensor] for sensor in late_sensors(story, city)]
        for gateways in filter(None, (story.dark, story.late, city.gateway_ids)):
            for gateway in chance.choices(gateways, k=SENSORS_OF_EACH_SORT):
                sensors.append(int(chance.choice(city.members[city.gateway_index[gateway]].tolist())))
        means = mean_periods_s(city.traits) > 0
        for sort in (city.is_evidence, city.period_s > 0, city.kind == HUMIDITY) if story.mixed else ():
            sensors += chance.choices(np.flatnonzero(sort).tolist(), k=SENSORS_OF_EACH_SORT)
        sensors += np.flatnonzero(means & (city.kind != HUMIDITY)).tolist()
        self._hours_from_s = partners.first_s(story) if story.mixed else story.start_s
        spares = spare_sensors(story, city)
        sensors = [sensor for sensor in sensors if city.sensor_ids[sensor] not in spares]
        districts = sorted({city.district_ids[city.district[sensor]] for sensor in sensors})
        self._sensors = [f"/v1/sensors/{quote(city.sensor_ids[sensor], safe='')}" for sensor in sensors]
        self._districts = [f"/v1/districts/{quote(district, safe='')}" for district in districts]
        of_sensors = [city.district_ids[city.district[sensor]] for sensor in sensors]
        self._district_of = dict(zip(self._sensors + self._districts, of_sensors + districts, strict=True))
        self._spots = [
            (f"/v1/point?lat={city.lat[each]:.7f}&lon={city.lon[each]:.7f}&stat=avg", district)
            for each, district in zip(sensors, of_sensors, strict=True)
        ]

    def point(self, now_s: float, chance: random.Random) -> Question:
        """At a sensor, so that its cell is known. Its own `chance` leaves the other questions as they are."""
        path, district = chance.choice(self._spots)
        if chance.random() < 0.5:
            return Question(Ask.POINT, path, district=district)
        window = max(
            self._timing.window_at(now_s) - chance.randrange(POINT_WINDOWS), self._story.measured.start
        )
        path += f"&view=first&at={self._timing.start_s(window)}"
        return Question(Ask.POINT, path, (window, window + 1), district=district)

    def draw(self, now_s: float) -> Question:
        chance, current = self._random, self._timing.window_at(now_s)
        subject = chance.choice(chance.choice([self._sensors, self._districts]))
        window = current - chance.randrange(RECENT_WINDOWS)
        if chance.random() < 0.2:
            window = chance.randint(self._story.measured.start - 1, current)
        first, end = max(window - RECENT_WINDOWS, self._story.measured.start - 1), window + 1
        span = f"from={self._timing.start_s(first)}&to={self._timing.start_s(max(end, first + 1))}"
        question = chance.choice(
            [
                self.newest(),
                Question(Ask.NEWEST, f"{subject}?stat=avg,sum,leq"),
                Question(Ask.NEWEST, f"{subject}?confidence=0.8"),
                Question(Ask.NEWEST, "/v1/windows/latest?scope=district&stat=avg&format=arrow"),
                self._window(Ask.WINDOW, window),
                Question(Ask.HISTORY, f"{subject}/history?{span}&stat=avg", (first, end)),
                Question(Ask.HISTORY, f"{subject}/history?{span}&format=arrow", (first, end)),
                Question(Ask.SPAN, f"{subject}/history?step={chance.choice(['hour', 'day'])}"),
                Question(Ask.SPAN, f"{subject}/rolling?period=hour"),
                Question(Ask.ALERTS, "/v1/alerts?limit=50"),
            ]
        )
        return question._replace(district=self._district_of[subject] if subject in question.path else "")

    def newest(self) -> Question:
        return Question(Ask.NEWEST, "/v1/districts?stat=avg")

    def watch(self, window: int) -> Question:
        return self._window(Ask.WATCH, window, "&wait=5")

    def revised(self, window_start: str) -> Question:
        return self._window(
            Ask.WINDOW, self._timing.window_at(datetime.fromisoformat(window_start).timestamp())
        )

    def whole(self, ask: Ask, window: int) -> Question:
        path = f"/v1/windows/{self._timing.start_s(window)}?stat=avg&format=arrow"
        return Question(ask, path, (window, window + 1), whole=True)

    def final(self) -> Iterator[Question]:
        for window in self._story.measured:
            yield self.whole(Ask.FINAL, window)
            yield self._window(Ask.FIRST, window, "&view=first")
            yield self._window(Ask.FIRST, window, "&view=first&confidence=0.99")
            yield self._window(Ask.WINDOW, window)
        for subject in self._sensors + self._districts:
            yield Question(Ask.FINAL_SPAN, f"{subject}/history?step=hour&from={self._hours_from_s}")

    def final_alerts(self, to: datetime | None, again: bool) -> Question:
        path = f"/v1/alerts?limit={FINAL_PAGE}" + (f"&to={to.timestamp():.0f}" if to else "")
        return Question(Ask.ALERTS_AGAIN if again else Ask.OLDER_ALERTS if to else Ask.ALERTS, path)

    def _window(self, ask: Ask, window: int, more: str = "") -> Question:
        path = f"/v1/windows/{self._timing.start_s(window)}?scope=district&stat=avg,leq&format=arrow{more}"
        return Question(ask, path, (window, window + 1))
