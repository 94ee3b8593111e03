"""The limits and names that a client and a node must agree on."""

WAIT_S_MAX = 30.0
IDS_MAX = 200
"""In one subscription, or one request for history."""
EXTREME_HOURS_MAX = 500_000
"""Ids times the hours of one period, in a request for the lowest or the highest hour."""
BLOCKS_MAX = 30
SUMMARIES_MAX = 360
DIGEST_DAYS_MAX = 100
REST = "Vicinal-Rest"
"""The header with the `from` and `to` of the next page of history, for a reader that prefers no `Link`."""
MINIMAL = "return=minimal"
LISTED_MAX = 10_000
"""Sensors or gateways on one page."""
