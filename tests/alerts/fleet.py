"""Sensors whose readings go through the real gateway code, screen, estimator and publisher to the alerts."""

import numpy as np
from msgspec.structs import replace as edit

from tests.alerts.town import START
from vicinal.alerts.state import Alert, Mark, Verdict, decode
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec

HAZE = Rule("haze", "pm25", 55.5, average_s=120, duration_s=20, clear_s=20)


class Fleet:
    """Gateways 290 m apart, two abreast. By default the first half are in d0, and the rest in d1."""

    def __init__(self, rule=HAZE, gateways=4, each=8, seed=0, district=None):
        self.rule, self.rng = rule, np.random.default_rng(seed)
        self.sensor = np.arange(gateways * each)
        self.gateway = self.sensor // each
        self.district = 2 * self.gateway // gateways if district is None else district
        north, east = np.divmod(self.gateway, 2) + self.rng.uniform(-0.4, 0.4, (2, len(self.sensor)))
        city = City.from_columns(
            [f"s{i:04}" for i in self.sensor],
            [f"g{g:02}" for g in self.gateway],
            [f"d{d}" for d in self.district],
            np.full(len(self.sensor), DEFAULT_KINDS.named(rule.kind).code),
            47 + north * 0.0026,
            15 + east * 0.0038,
        )
        self.layout = layout = Layout(city, len(city))
        self.publisher, self.window, self.states = Publisher(layout, [rule]), START, []
        self._closers = [Aggregator(city.roster(g), layout.timing, layout.kinds) for g in range(gateways)]
        self._late, self.sent = [], []
        """`sent` has every report that the nodes were given."""

    def set_simulated(self, simulated):
        settings = edit(self.publisher.configuration.settings, simulated=simulated)
        self.publisher.configuration = CellConfiguration(self.layout, settings)

    def run(self, windows, level, every_s=1, phase_s=0, made_up=False, late=0):
        """Each argument may be by sensor, and `level` by second too. NaN is silence, and gateways live on.

        Reports that are `late` by so many windows come just after that window is published.
        """

        def column(values):
            return np.broadcast_to(np.transpose(values), (10, len(self.sensor))).T

        for _ in range(windows):
            sent = (10 * self.window + np.arange(10) - column(phase_s)) % column(every_s) == 0
            readings = np.where(sent, column(level) + self.rng.uniform(-0.3, 0.3, sent.shape), np.nan)
            reports = self._reports(self.window, readings, column(made_up)[:, 0])
            on_time = self._reports(self.window, readings * np.nan, column(False)[:, 0]) if late else reports
            built = self._commit(self.window, None, on_time)
            self.publisher.learn()
            self._late += [(self.window, built, reports)] if late else []
            while self._late and self._late[0][0] <= self.window - late + 1:
                self._commit(*self._late.pop(0))
            self.built, self.summary = built, codec.decode_summary(built[0])
            self.states.append(decode(self.summary.alerts))
            self.window += 1
        return self.states[-windows:]

    def revise(self, window, built, level):
        readings = np.repeat(level[:, None], 10, axis=1)
        reports = self._reports(window, readings, np.zeros(len(level), bool))
        return codec.decode_summary(self._commit(window, built, reports)[0])

    def _reports(self, window, readings, made_up):
        return [
            closer.close(window, readings[own].astype(np.float32), bool(made_up[own].any()))
            or closer.silence(window, bool(made_up[own].any()))
            for closer, own in zip(self._closers, self.layout.city.members, strict=True)
        ]

    def _commit(self, window, previous, reports):
        self.sent += reports
        built = self.publisher.build(window, previous, reports, [])
        self.publisher.absorb(window, *built, [])
        assert not any(self.publisher.errors.values())
        return built

    def alerts(self, district="d0", rule=None):
        """Every alert and warning so far as it last stood, oldest first."""
        found = {}
        for state in self.states:
            for each in (*(link.record for link in state.records), *(track.alert for track in state.tracks)):
                if isinstance(each, Alert) and (each.rule, each.district) == (
                    rule or self.rule.name,
                    district,
                ):
                    found[each.id] = each
        return list(found.values())

    def story(self, district="d0", rule=None):
        """Their events, with a star on those of exercises."""
        alerts = self.alerts(district, rule)
        return [step.event.value + "*" * each.simulated for each in alerts for step in each.steps]


def verdicts(states, district=0):
    return [Verdict(state.judged["verdict"][district]).label for state in states]


def lacking(states, district=0):
    return [bool(state.marks[district] & Mark.LACKING) for state in states]
