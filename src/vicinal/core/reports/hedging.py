"""When a report whose datagram has had no answer goes to another replica. Nodes tell it, and wait as long."""

HEDGE_S_MIN, HEDGE_S_MAX = 0.25, 3.0
TOLD_S_MAX = 5.0
"""In a large site, as hedges would double the load of a node that is already behind."""
PATIENCE_SHARE = 0.2
"""Of `Receipt.patience_s`, which allows for HTTPS."""
SLACK = 1.75
"""A node does not see how long datagrams and receipts queue in the network."""


def datagram_hedge_s(patience_s: float, slowest_s: float = 0.0) -> float:
    """`slowest_s` is how long the last receipts of a close take."""
    limit_s = min(max(HEDGE_S_MAX, patience_s), TOLD_S_MAX)
    return min(max(HEDGE_S_MIN, PATIENCE_SHARE * patience_s, SLACK * slowest_s), limit_s)
