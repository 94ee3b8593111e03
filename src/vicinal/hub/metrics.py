"""A hub's `/metrics`, in Prometheus's text format."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from vicinal.core.reports.report import Batch
from vicinal.gateway.notices import DROPS, Tally
from vicinal.hub.running import Running

_COUNTERS = {
    "messages": "Messages that were read.",
    "parsed_messages": "Those that no template accepted, which cost over ten times as much.",
    "bad_messages": "Messages that had a problem.",
    "readings": "Readings that were filed, with their repeats.",
    "withheld": "Readings that no hub could date.",
    "broker_gaps": "Times that a broker may have dropped messages for this hub.",
    "posts_on_one_disk": "Posts that were confirmed with no twin's copy.",
    "held_back": "Posts that got 429.",
    "unauthorized": "Posts that got 401.",
    "reports": "Reports that the nodes have stored.",
    "failed_requests": "Calls to nodes that got no receipt.",
}


class _Figures(Collector):
    def __init__(self, tally: Tally, running: Running | None, status: Batch) -> None:
        self._counts, self._running, self._status = tally.counts, running, status

    def collect(self) -> Iterator[Metric]:
        for name, meaning in _COUNTERS.items():
            yield CounterMetricFamily(f"vicinal_hub_{name}", meaning, self._counts[name])
        dropped = CounterMetricFamily("vicinal_hub_dropped", "Readings that did not count.", labels=["cause"])
        for cause in DROPS.keys() & self._counts.keys():
            dropped.add_metric([cause], self._counts[cause])
        yield dropped
        for name, meaning, value in self._gauges():
            yield GaugeMetricFamily(f"vicinal_hub_{name}", meaning, value)

    def _gauges(self) -> Iterator[tuple[str, str, float]]:
        yield "troubles", "What it has that makes the site unhealthy.", len(self._status.dropped)
        if not (running := self._running):
            return
        core, now = running.core, running.now()
        yield "safe_to_stop", "1 if a twin could take over at once.", not core.lacks_cover(now)
        yield "clock_confirmed", "1 once the nodes or a twin have agreed with its clock.", now.is_proved
        yield (
            "brokers_lost",
            "MQTT inputs that it does not hear.",
            sum(bool(e.trouble) for e in running.sessions),
        )
        yield "backlog_windows", "Windows that the nodes have not stored in full.", core.agenda.backlog()
        yield (
            "report_delay_seconds",
            "From the last close until its reports were stored.",
            running.upkeep.delay_s,
        )
        if core.state.reached_s:
            yield "behind_seconds", "How far it is behind its messages.", now.wall_s - core.state.reached_s


def metrics_text(tally: Tally, running: Running | None, status: Batch) -> str:
    ProcessCollector(registry=(registry := CollectorRegistry()))
    registry.register(_Figures(tally, running, status))
    return generate_latest(registry).decode()
