"""When a report whose datagram has had no answer goes to another replica. Nodes tell it, and wait as long."""

HEDGE_S_MIN, HEDGE_S_MAX = 0.25, 3.0
PATIENCE_SHARE = 0.3
"""Of `Receipt.patience_s`, which allows for HTTPS."""
USUAL_WAITS = 3.0
"""All gateways join a node's queue at once, so the last waits about twice the mean."""


def datagram_hedge_s(patience_s: float, usual_s: float = 0.0) -> float:
    """`usual_s` is how long a receipt takes on average."""
    return min(max(HEDGE_S_MIN, PATIENCE_SHARE * patience_s, USUAL_WAITS * usual_s), HEDGE_S_MAX)
