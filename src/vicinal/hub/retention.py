"""Says which of a hub's readings are too old to keep, by a time that no wrong clock can bring forward."""

from vicinal.hub.filing import Now

NOTE = "sure time"
DRIFT = 1.01
"""The sure time may run this much faster than the process, so that it slowly makes up for each stop."""


class SureTime:
    """It follows the hub's proved clock, but no faster than the hub really runs. Decisions only."""

    def __init__(self, saved_s: float, awake_s: float) -> None:
        """`saved_s` is the `latest_s` of the last run, or zero."""
        self.latest_s, self._awake_s = saved_s, awake_s

    def at(self, now: Now) -> Now:
        """`now` must be proved. It is given back with a time that is no later."""
        ran_s, self._awake_s = now.awake_s - self._awake_s, now.awake_s
        reached_s = min(self.latest_s + DRIFT * ran_s, now.wall_s) if self.latest_s else now.wall_s
        self.latest_s = max(self.latest_s, reached_s)
        return now._replace(wall_s=min(self.latest_s, now.wall_s))
