"""What the bench can do to a central node. Apart from the rest, so that `--help` loads little."""

from enum import StrEnum


class Fault(StrEnum):
    NONE = "none"
    KILL = "kill"
    PAUSE = "pause"
    STALL = "stall"
    """Every node is paused at once."""
    ZONE = "zone"
    """One of three zones, and so a third of the nodes, is killed."""
    RECONNECT = "reconnect"
    """Every gateway loses its connections at once."""


class Transport(StrEnum):
    AUTO = "auto"
    HTTPS = "https"
