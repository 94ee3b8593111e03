"""The street side of a live run: its gateways, and the readings that they hear."""
