"""The workload of `vicinal chaos`, cut down, since every process shares one core."""

from functools import cache, partial

from vicinal.core.reports.report import PATIENCE_S_A_GATEWAY
from vicinal.gateway.uplink import transport_choice
from vicinal.live import warm
from vicinal.node.ingest import receipts
from vicinal.site.provisioning import create
from vicinal.testing.chaos import city, client, partners
from vicinal.testing.readers import http

GATEWAYS, READS_PER_S = 6, 2
WARMING_S = 6.0


def lighten():
    city.ALERT_RULES, city.HELD_RULES, city.LATE_SENSORS = 3, 1, 4
    http.client_context = cache(http.client_context)
    partners._schedule = partial(_within_history, partners._schedule)
    # These measure the machine, and here computing takes no time.
    warm.time_needed_s = lambda *_: WARMING_S
    client._Recorder._feel_stalls = client._feel_disk = _no_stall


def act_as_large():
    """Only the spare connections are opened sooner, so that a run has them."""
    create.PATIENCE_S_A_GATEWAY = receipts.PATIENCE_S_A_GATEWAY = 50_000 * PATIENCE_S_A_GATEWAY / GATEWAYS
    transport_choice.STANDBY_PATIENCES = transport_choice.SECRET_PATIENCES = 1
    transport_choice.CONTEXT_PATIENCES = 1


def _within_history(schedule, story, sensors_city, sensors):
    """Leaves out older means, since the nodes would fill in every window from there on."""
    first_s, periods_s = story.at_s(-story.lead_in - story.history), sensors_city.period_s
    kept = {
        due_s: [mean for mean in means if mean.start_s + int(periods_s[mean.sensor]) > first_s]
        for due_s, means in schedule(story, sensors_city, sensors).items()
    }
    return {due_s: means for due_s, means in kept.items() if means}


async def _no_stall(*_):
    return 0.0
