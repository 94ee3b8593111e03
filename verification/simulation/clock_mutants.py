"""The rules for clocks, each taken out. The schedules of `clocks` must catch each."""

from unittest.mock import patch

from msgspec.structs import replace

from vicinal.replication import acceptance
from vicinal.replication.clock import AgreedClock
from vicinal.replication.gateway_clocks import GatewayClocks
from vicinal.replication.replica import Replica
from vicinal.replication.timeline import Timeline


def _median_is_enough(original=AgreedClock._start):
    def start(clock, middle, voices, kept, monotonic_s):
        return original(clock, middle, voices if middle is None else [middle] * 2, kept, monotonic_s)

    return patch.object(AgreedClock, "_start", start)


def _any_gateway_is_steady(original=GatewayClocks.recent):
    return patch.object(
        GatewayClocks, "recent", lambda clocks, at_s, only_steady=False: original(clocks, at_s)
    )


def _old_gateways_never_gain(original=GatewayClocks.stayed_steady):
    return patch.object(GatewayClocks, "stayed_steady", lambda *given: original(*given[:-1], 0))


def _future_stays(original=Timeline.accepting):
    def accepting(timeline, number, entry):
        return original(timeline, number, entry).extended(*timeline.stretches)

    return patch.object(Timeline, "accepting", accepting)


def _nothing_is_weighed(original=acceptance.outweighing_serial):
    def serial(views, plans):
        return original([replace(each, weight=0) for each in views], plans)

    return patch.object(acceptance, "outweighing_serial", serial)


MUTANTS = {
    "a jump that the gateways share is followed": _any_gateway_is_steady,
    "an old gateway's jump is taken for a pause": _old_gateways_never_gain,
    "paused nodes keep their stale time": lambda: patch.object(AgreedClock, "_may_step", lambda *_: False),
    "a starting node believes the median alone": _median_is_enough,
    "nodes start in time that was run through": lambda: patch.object(AgreedClock, "_may_be", lambda *_: True),
    "an entry leaves the future in the timeline": _future_stays,
    "a peer that lacks an entry gives the time": lambda: patch.object(
        Timeline, "may_work_with", lambda *_: True
    ),
    "an error begins with the nodes' start": lambda: patch.object(
        Timeline, "suspect_from_s", lambda timeline, _, to_s: min(timeline.stretches[-1].start_s, to_s)
    ),
    "a retraction ends with the newest window": lambda: patch.object(acceptance, "SPREAD_S", 0),
    "reports are taken just before a retraction": lambda: patch.object(AgreedClock, "restart_due", False),
    "a retraction's serial does not outweigh its windows": _nothing_is_weighed,
    "a period is read before a retracted window is back": lambda: patch.object(
        Replica, "_awaits_republishing", lambda *_: False
    ),
}
