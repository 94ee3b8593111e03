"""A town with a school and perhaps a partner, whose window means go to a real publisher as ready reports."""

from dataclasses import replace

import msgspec
import numpy as np

from vicinal.alerts.state import Alert, Mark, decode
from vicinal.alerts.views import Verdicts
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.report import FORMAT, Report
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import CellConfiguration, Mute, SharedSettings
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import DAY_S, Timing
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.site.places import located

MIDNIGHT_S = 20_000 * DAY_S
SCHOOL_M = 435.0, 580.0
EVIDENCE = 1 << 26
"""A sensor's packed traits."""


class Borough:
    """Sixteen gateways 290 m apart. The district `mill` has two, and a school with two sensors in its yard.

    With a `park`, the school's nearest sensor is a microphone of another district.
    """

    def __init__(
        self, rule, seed=0, window_s=30, partners=0, park=False, role=EVIDENCE, readings=10, **configuration
    ):
        self.rule, self.rng, kinds = rule, np.random.default_rng(seed), DEFAULT_KINDS.deriving([rule.kind])
        pole = np.r_[np.repeat(np.arange(16), 6), 5, 6]
        xy_m = (np.array(np.divmod(pole, 4)) + self.rng.random((2, len(pole)))).T * 290
        xy_m[-2:] = np.add(SCHOOL_M, [[0, -6], [0, 6]])
        xy_m = np.vstack([xy_m, self.rng.random((partners, 2)) * 4 * 290])
        rows = [
            (f"s{at:03}", f"g{pole[at]:02}" if at < len(pole) else "partner", kind.code, *xy_m[at])
            for at in range(len(xy_m))
            for kind in kinds.measuring(rule.kind)
        ]
        rows += [("ear", "g05", kinds.named("noise").code, *SCHOOL_M)] * park
        rows.sort(key=lambda row: (row[1], row[0], row[2]))
        self.ids, self.gateway, self.kind, x, y = map(np.array, zip(*rows, strict=True))
        self.from_school_m = np.hypot(x - SCHOOL_M[0], y - SCHOOL_M[1])
        self.partner, inside = self.gateway == "partner", (x // 290 == 1) & np.isin(y // 290, (1, 2))
        district = np.select([self.ids == "ear", inside], ["park", "mill"], "town")
        self.mill, self.yard = (district == "mill") & ~self.partner, np.isin(self.ids, ("s096", "s097"))
        columns = self.ids.tolist(), self.gateway.tolist(), district.tolist(), self.kind
        city = City.from_columns(*columns, 47 + y / 111_200, 15 + x / 75_800)
        city = replace(city, traits=(self.partner * role).astype(city.traits.dtype))
        self.layout = Layout(city, len(city), Timing(window_s, window_s // readings), kinds)
        school = Places(("school",), (47 + SCHOOL_M[1] / 111_200,), (15 + SCHOOL_M[0] / 75_800,), (0,))
        settings, places = SharedSettings(kinds, (rule,)), located(school, city)
        cell = CellConfiguration(self.layout, settings, places=places, **configuration)
        self.key = (f"{rule.name}@school", places.districts[0]) if rule.places else (rule.name, "mill")
        self.publisher = Publisher(self.layout, cell.rules)
        self.publisher.configuration = cell
        self.window, self.states, self._own = MIDNIGHT_S // window_s, [], self.rng.normal(size=len(city))

    def air(self, level):
        """What sound sensors read of it. Humidity is 50%, and noise 50 dB."""
        level = np.where(self.kind == self.kind[0], level, 50.0)
        return level + 0.2 * self._own + 0.1 * self.rng.normal(size=len(self.kind))

    def mute(self, sensors):
        mutes = tuple(Mute("sensor", name, "", 0, np.inf) for name in sorted(set(self.ids[sensors].tolist())))
        cell = self.publisher.configuration
        self.publisher.configuration = replace(
            cell, settings=msgspec.structs.replace(cell.settings, mutes=mutes)
        )

    def publish(self, values):
        """Every sensor is exact, or silent if NaN."""
        layout, reports = self.layout, []
        for name, members, digest in zip(
            layout.city.gateway_ids, layout.city.members, layout.roster_digests, strict=True
        ):
            means = values[members].astype("<f4")
            counts = (np.isfinite(means) * layout.timing.readings).astype("<u2").tobytes()
            leqs = means[self.ids[members] == "ear"].tobytes()
            report = Report(FORMAT, name, self.window, digest, counts, means.tobytes(), leqs)
            reports.append(msgspec.msgpack.encode(report))
        self.built = self.publisher.build(self.window, None, reports, [])
        self.publisher.absorb(self.window, *self.built, [])
        self.publisher.learn()
        assert not any(self.publisher.errors.values()) and not self.publisher.skipped_reports
        self.summary, self.window = codec.decode_summary(self.built[0]), self.window + 1
        self.states.append(decode(self.summary.alerts))

    def run(self, windows, level, spoil=lambda values: values):
        """Returns whether anything said, in each of them, that the watched district or place was clear."""
        for _ in range(windows):
            self.publish(spoil(self.air(level)))
        return [self._says_clear(state) for state in self.states[-windows:]]

    def _says_clear(self, state):
        verdicts = Verdicts(state, state.index, None)
        return verdicts.is_clear(verdicts.series(self.key), trial=False)

    def has(self, mark: Mark):
        verdicts = Verdicts(state := self.states[-1], state.index, None)
        return verdicts.has(verdicts.series(self.key), mark)

    def alerts(self):
        found = (
            each
            for state in self.states
            for each in (*(link.record for link in state.records), *(track.alert for track in state.tracks))
        )
        return list({each.id: each for each in found if isinstance(each, Alert)}.values())

    def story(self, key=None):
        alerts = (each for each in self.alerts() if (each.rule, each.district) == (key or self.key))
        return [step.event.value for each in alerts for step in each.steps]

    @property
    def suspect(self):
        return np.isin(range(len(self.ids)), self.summary.suspects.row)
