"""The unit of replication."""

import msgspec


class Cell(msgspec.Struct, frozen=True):
    """A compact group of whole districts. A recut ends it."""

    id: str
    """Unique across plans, and safe as a file name."""
    districts: tuple[str, ...]
    """Every district that it has had, including any that edits have left without sensors."""
    replicas: tuple[str, ...]
    """Node names, in order of rank. Three, or one on a site with a single node."""
    gateways: tuple[str, ...]
    """The gateways that have sensors in its districts."""
    halo: tuple[str, ...]
    """Other gateways, near enough to be evidence."""
    sensors: int = 0
