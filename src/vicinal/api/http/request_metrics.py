"""Counts this node's requests, for `/metrics`. Plain numbers, as this is on the path of every read."""

import itertools
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric

BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0)


class Traffic:
    def __init__(self) -> None:
        self._answers: Counter[tuple[str, int]] = Counter()
        self._buckets: dict[str, list[int]] = defaultdict(lambda: [0] * (len(BUCKETS_S) + 1))
        self._total_s: dict[str, float] = defaultdict(float)

    def count(self, route: str, status: int, duration_s: float) -> None:
        self._answers[route, status] += 1
        self._buckets[route][bisect_left(BUCKETS_S, duration_s)] += 1
        self._total_s[route] += duration_s

    def collect(self) -> Iterable[Metric]:
        answers = CounterMetricFamily(
            "vicinal_http_requests", "Requests answered", labels=["route", "status"]
        )
        for (route, status), count in self._answers.items():
            answers.add_metric([route, str(status)], count)
        durations = HistogramMetricFamily(
            "vicinal_http_request_duration_seconds",
            "From a request's arrival to its answer",
            labels=["route"],
        )
        for route, counts in self._buckets.items():
            buckets = zip([*map(str, BUCKETS_S), "+Inf"], itertools.accumulate(counts), strict=True)
            durations.add_metric([route], list(buckets), self._total_s[route])
        return answers, durations
