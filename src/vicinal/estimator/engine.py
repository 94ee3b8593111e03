"""The estimator of one cell: one model for each kind, behind one interface."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.estimates import Estimates, Observations
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, NORMAL_CURVE
from vicinal.core.quantities.kinds import LEQ
from vicinal.core.settings.layout import Layout
from vicinal.estimator import parameters, snapshot
from vicinal.estimator.fit.optical_flow import prevailing
from vicinal.estimator.intervals.grounds import LONG_AGO
from vicinal.estimator.intervals.habits import Habits
from vicinal.estimator.members import Members
from vicinal.estimator.model import KindModel
from vicinal.estimator.plume.smoke import Smoke, is_smoke
from vicinal.estimator.small_network.kalman import SENSORS_MAX
from vicinal.estimator.stepwise import Stepwise, finished

STEP_S = 0.02


class OutOfTime(Exception):
    """The estimates would not be ready within `Estimator.time_limit`."""


class Estimator:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._job: Stepwise[None] | None = None
        """The learning that has been begun."""
        self._unheard_since = -np.inf
        self._until_s = np.inf
        self.gave_up = False
        """Whether the last `time_limit` was too short."""

    @cached_property
    def _models(self) -> list[KindModel]:
        """Slow to make, so not made for an estimator that is about to be restored."""
        return self._fresh_models()

    def assume_past(self) -> None:
        """Says that sensors were heard before this estimator began, and drops what it has learned.

        One that it then learns nothing of, by a snapshot or a window, is not taken to be typical.
        """
        self._unheard_since, self._job = LONG_AGO, None
        vars(self).pop("_models", None)

    @contextmanager
    def time_limit(self, limit_s: float) -> Iterator[None]:
        """Has `estimate` raise `OutOfTime` if its next kind, as slow as any before, would end too late."""
        self._until_s, self.gave_up = time.monotonic() + limit_s, False
        try:
            yield
        finally:
            self._until_s = np.inf

    def estimate(self, window: int, seen: Observations) -> Estimates:
        """Every silent sensor and its district's share. Uses only windows before this one, and `seen`."""
        wind_m_s = prevailing([drift for model in self._models for drift in model.drifts_m_s])
        smoke, models = Smoke(self._layout.city), sorted(self._models, key=lambda m: not is_smoke(m.members))
        found, slowest_s = [], 0.0
        for model in models:
            if (began_s := time.monotonic()) + slowest_s > self._until_s:
                self.gave_up = True
                raise OutOfTime
            found.append(model.estimate(window, seen, wind_m_s, smoke))
            slowest_s = max(slowest_s, time.monotonic() - began_s)
        answers = [answer for some in found for answer in some.answers]
        if not answers:
            none = np.zeros(0, np.int64)
            return Estimates(none, none + 0.0, none + 0.0, none, none, NORMAL_CURVE[None], [], [])
        firsts = np.cumsum([0] + [len(answer.curves) for answer in answers[:-1]]).tolist()
        shifted = list(zip(answers, firsts, strict=True))
        rows = np.concatenate([answer.rows for answer in answers])
        order = np.argsort(rows)
        holes = [
            replace(hole, shape=hole.shape + first) for answer, first in shifted for hole in answer.holes
        ]
        return Estimates(
            rows[order],
            np.concatenate([answer.mean for answer in answers])[order],
            np.concatenate([answer.sd for answer in answers])[order],
            np.concatenate([answer.shape + first for answer, first in shifted])[order].astype(np.uint16),
            np.concatenate([answer.reason for answer in answers])[order].astype(np.uint8),
            np.concatenate([answer.curves for answer in answers]),
            sorted(holes, key=lambda hole: hole.total),
            [evidence for some in found for evidence in some.evidence],
            np.concatenate([answer.likely_curves for answer in answers]),
        )

    def observe(self, window: int, seen: Observations) -> None:
        """Remembers a committed window. Windows may be skipped, repeated or out of order.

        An error in one kind is raised once the others have the window.
        """
        with ExitStack() as stack:
            for model in reversed(self._models):
                stack.callback(model.observe, window, seen)

    def forget(self, sensors: Ints, windows: int) -> None:
        """Drops what these sensors gave in the newest `windows`, which may have been the start of a fault."""
        for model in self._models:
            model.forget(sensors, windows)

    def suppose_silent(self, sensors: Ints, windows: int) -> None:
        """As `forget`, but for a copy. A Kalman filter would go on knowing them, so the kernel takes over."""
        self.forget(sensors, windows)
        for model in self._models:
            model.by_pairs.tracker = None

    def remembered(self, window: int) -> tuple[range, Floats]:
        """The windows that it has a past of, and each sensor's value in a recent one. NaN if it has none."""
        values, edges = np.full(len(self._layout.city), np.nan), [window, window + 1]
        for model in self._models:
            history, members = model.by_kernel.history, model.members
            edges += history.edges
            for newest in history.before(window + 1, np.arange(len(members.sensors))).values()[:1]:
                values[members.sensors] = members.scale.backward(newest)
        return range(min(edges), max(edges)), values

    def learn(self) -> None:
        """Does all the learning that is due."""
        while self.learn_step():
            pass

    def learn_small(self) -> None:
        """Does the learning that is due for small networks, whose hold-outs run on from window to window."""
        for model in self._models:
            while model.geometry.sensors <= SENSORS_MAX and (job := model.next_job()):
                with suppress(np.linalg.LinAlgError):
                    finished(job[1])

    def learn_step(self) -> bool:
        """Works for a moment on one refit, hold-out or preparation. Returns whether more is due."""
        job, self._job, until_s = self._job or self._next_job(), None, time.monotonic() + STEP_S
        with suppress(np.linalg.LinAlgError):
            for _ in job or ():
                if time.monotonic() >= until_s:
                    self._job = job
                    return True
        return self._next_job() is not None

    def _next_job(self) -> Stepwise[None] | None:
        jobs = [job for model in self._models if (job := model.next_job())]
        return max(jobs, key=lambda job: job[0])[1] if jobs else None

    def habits(self) -> list[Habits]:
        return [model.lasting.habits for model in self._models]

    def health(self) -> dict[str, object]:
        """Live coverage from hold-outs and from late data, and how often the arithmetic has failed."""
        coverage = [
            {
                "source": source,
                "scope": scope,
                "kind": _label(channel.members),
                "confidence": CONFIDENCE_DEFAULT,
                "coverage": tally.held / tally.samples,
                "samples": round(tally.samples),
            }
            for model in self._models
            for channel in model.channels
            for source, tallies in channel.audit.tallies.items()
            for scope, tally in zip(("sensor", "district"), tallies, strict=True)
            if tally.samples
        ]
        return {"coverage": coverage, "failed_solves": sum(model.failures for model in self._models)}

    def parameters(self) -> bytes:
        """All that `learn` has made, for the cell's other replicas to `adopt`."""
        return parameters.dump(self._models)

    def adopt(self, learned: bytes) -> None:
        """Takes whatever is newer in another replica's `parameters`. Raises `Damaged` if unreadable."""
        parameters.load(learned, self._models)

    def snapshot(self) -> bytes:
        """The history and the parameters."""
        return snapshot.dump(self._layout, self._models)

    def restore(self, state: bytes) -> None:
        """Loads saved models. If `state` cannot be read, it raises `Damaged` and keeps what it had."""
        models = self._fresh_models()
        snapshot.load(state, self._layout, models)
        self._models, self._job = models, None

    def add(self, state: bytes) -> None:
        """Takes the past of the sensors that it has none of from another cell's `snapshot`."""
        snapshot.load(state, self._layout, self._models)

    def _fresh_models(self) -> list[KindModel]:
        layout = self._layout
        codes = np.unique(layout.city.kind[: layout.owned])
        return [KindModel(layout, layout.kinds[code], self._unheard_since) for code in codes]


def _label(members: Members) -> str:
    """The channel's name for readers. Noise's energy average keeps `leq`, as in earlier releases."""
    return "leq" if members.channel == LEQ else members.spec.name + ("_leq" if members.is_leq else "")
