"""When each sensor's readings arrive: its cadence, its delay, and how long a closing window need wait."""

from collections import deque
from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.sensors.traits import mean_periods_s, periods_s
from vicinal.core.timing import Timing
from vicinal.gateway.clock import PROMPT_S

WAIT_S_MAX = 0.15
WAIT_MARGIN_S = 0.02
WAIT_WINDOWS = 6
"""A close waits as long as any reading of this many windows needed after the end of its period."""
SLACK_S = 3.0
"""A reading is on time from this long before its stamp until this long after its period's length."""
STEADY_S = 5.0
CADENCE_S_MAX = 900.0
FIRST_GAP_S = 900.0
"""The gap that is allowed to a sensor which has been heard only once."""
HOURLY_GAP_S = 4500.0
"""The same, from that reading's stamp, while no sensor's pace is known and so all may be hourly."""
OVERDUE_GAPS = 2.5
"""So that one lost message does not make a slow sensor silent."""


class Arrivals:
    """Every array has an entry for each sensor. Times are those of arrival."""

    def __init__(self, sensors: int, timing: Timing, traits: Sequence[int] = ()) -> None:
        self._timing, packed = timing, np.array(traits or [0] * sensors)
        self._stated, self._is_mean = np.ceil(periods_s(packed) / timing.window_s), mean_periods_s(packed) > 0
        """The windows between its readings if the list states them, or else zero."""
        self._prompt_s, self._off_s, self._since_s = np.full((3, sensors), -np.inf)
        """When it was last on time, when it last was not, and since when it has had `lag_s`."""
        self.lag_s, self._allowed_s = np.zeros((2, sensors))
        self.delay_s = 0.0
        """What the input of the message that is being noted allows."""
        self.latest_lag_s = np.full(sensors, np.inf)
        """That of the newest reading in its last message."""
        self.all_prompt = True
        """Whether every reading so far has been on time."""
        self._overruns_s = deque([WAIT_S_MAX] * 2 + [-np.inf] * (WAIT_WINDOWS - 2), WAIT_WINDOWS)
        """The longest of each window. The first two closes wait in full."""
        self._closed_s = -np.inf
        self.inherited_end = 0
        """`in_touch_end` by what was heard before these arrivals began."""
        self.overdue_s = 0
        """If every sensor was overdue before these arrivals began: since when."""
        self._heard = np.full(sensors, -np.inf)
        """The last window in which it was heard."""
        self._stamps_s = np.full(sensors, np.nan)
        """That of the newest reading in its last message."""
        self._gaps = np.full((sensors, 3), np.nan)
        """The last three between such windows. Their median is its cadence, so an outage changes nothing."""

    def note(self, rows: Ints | slice | int, first_s: float, last_s: float, now_s: float) -> None:
        """A message came with readings of these sensors, stamped from `first_s` to `last_s`.

        Brokers and pollers repeat a sensor's last reading, which says nothing of that sensor.
        """
        is_repeat = self._stamps_s[rows] == last_s
        if isinstance(rows, int):
            if is_repeat:
                return
        elif np.count_nonzero(is_repeat) and not len(rows := np.arange(len(self._heard))[rows][~is_repeat]):
            return
        self._stamps_s[rows] = last_s
        period_s, self.latest_lag_s[rows] = self._timing.period_s, now_s - last_s
        if first_s - SLACK_S <= now_s <= last_s + period_s + SLACK_S:
            self._prompt_s[rows] = now_s
            if (
                self._overruns_s[-1]
                < (overrun_s := now_s - last_s + last_s % period_s - period_s)
                <= WAIT_S_MAX
            ):
                self._overruns_s[-1] = overrun_s
            return
        lag_s = now_s - (last_s if now_s > last_s else first_s)
        steady = (np.abs(self.lag_s[rows] - lag_s) <= period_s + SLACK_S) & (
            self._since_s[rows] > self._prompt_s[rows]
        )
        self._since_s[rows] = np.where(steady, self._since_s[rows], now_s)
        self.lag_s[rows] = np.where(steady, self.lag_s[rows], lag_s)
        self._off_s[rows], self._allowed_s[rows] = now_s, self.delay_s
        self.all_prompt = False

    def wait_s(self) -> float:
        """How long after its end a window's missing readings may still be on their way."""
        return min(max(max(self._overruns_s) + WAIT_MARGIN_S, 0.0), WAIT_S_MAX)

    def close(self, window: int, values: Floats | None, now_s: float) -> None:
        """Learns the cadences. A new sensor with several of the window's `values` is taken to be quick."""
        heard = np.maximum(self._prompt_s, self._off_s) > self._closed_s
        if self._closed_s == -np.inf and not self.overdue_s:
            heard |= self._stated > 1  # One that is known to be slow may have sent just before the start.
        gaps = window - self._heard
        if np.count_nonzero(self._gaps != gaps[:, None]):
            if values is not None:
                gaps[np.isinf(gaps) & ((values == values).sum(axis=1) > 1)] = 1
            known, latest = heard & np.isfinite(gaps), np.column_stack([self._gaps[:, 1:], gaps])
            self._gaps[known] = np.where(np.isnan(latest), gaps[:, None], latest)[known]
        self._heard[heard], self._closed_s = window, now_s
        self._overruns_s.append(-np.inf)

    def any_in_touch(self, window: int) -> bool:
        """Whether any sensor is not yet overdue in this window, by its own cadence."""
        return window < self.in_touch_end()

    def in_touch_end(self) -> int:
        """The first window in which every sensor is overdue, unless one is heard again."""
        gaps = np.where(self._stated > 0, self._stated, np.sort(self._gaps, axis=1)[:, 1])
        allowed = np.where(gaps == 1, 1, OVERDUE_GAPS * gaps)
        if (new := np.isnan(gaps)).any():
            hourly_s = HOURLY_GAP_S - self.latest_lag_s[new].clip(0) if new.all() else 0
            allowed[new] = np.maximum(np.maximum(hourly_s, FIRST_GAP_S) / self._timing.window_s, 1)
        if self.overdue_s:  # After a start, only its stamp shows that a first message is a repeat.
            stamp_s = np.maximum(self._prompt_s, self._off_s) - self.latest_lag_s
            allowed[np.isnan(self._gaps[:, 0]) & (stamp_s < self.overdue_s)] = -1
        return int(max((self._heard + allowed).max() + 1, self.inherited_end))

    def caught_up(self, now_s: float) -> Bools:
        """The sensors that can have no earlier reading on its way, as their newest has just come promptly."""
        lag_s, (least_s, most_s) = self.latest_lag_s, PROMPT_S
        just_now = now_s - self._prompt_s + lag_s <= self._timing.period_s + most_s
        return np.asarray(just_now & (lag_s >= least_s) & (lag_s <= most_s))

    def offset(self, now_s: float) -> Bools:
        """The sensors whose readings keep coming at one distance from their stamps. Means usually do."""
        lately = (self._off_s >= now_s - CADENCE_S_MAX) & ~self._is_mean
        steady = (self._since_s > self._prompt_s) & (self._off_s >= self._since_s + STEADY_S)
        return np.asarray(lately & steady)

    def misdated(self, now_s: float) -> Bools:
        """The early or late sensors whose own clock is the likely cause, since most others are on time."""
        late_s = self._allowed_s + self._timing.period_s + SLACK_S
        wrong = self.offset(now_s) & ((self.lag_s < 0) | (self.lag_s > late_s))
        prompt = (self._prompt_s > self._off_s) & (self._prompt_s >= now_s - CADENCE_S_MAX)
        return np.asarray(wrong & (np.count_nonzero(prompt) > np.count_nonzero(wrong)))
