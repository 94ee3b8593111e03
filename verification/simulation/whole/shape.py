"""What site a seed runs, and with which faults. The features are drawn apart, so that they meet."""

from dataclasses import dataclass, replace
from random import Random


@dataclass(frozen=True)
class Shape:
    nodes: int = 3
    spares: int = 0
    zones: bool = False
    recuts: bool = False
    """Whether nodes are added and retired, and the city is cut anew."""
    cells: int = 1
    archive: bool = False
    upgrade: bool = False
    """Whether the site begins at an earlier level, and is upgraded between two faults."""
    old_level: int = 1
    old_release: bool = False
    """Whether its nodes begin on that level's own code."""
    reader_tls: bool = False
    window_s: int = 10
    windows: int = 24
    mixed: bool = False
    """Whether some sensors are slow, send means or are only evidence, which needs the newest level."""
    large: bool = False
    """Whether nodes and gateways are as patient, and as sparing of handshakes, as with 50,000 gateways."""

    @classmethod
    def of(cls, seed):
        chance = Random(f"shape {seed}")
        pools = [{}, {"spares": 1}, {"recuts": True}, {"nodes": 4}, {"spares": 3, "zones": True}]
        pool = chance.choices(pools, (45, 30, 15, 7, 3))[0]
        upgrade = chance.random() < 0.3 and "zones" not in pool
        old_release = upgrade and chance.random() < 0.4
        cells, archive = chance.choice((1, 1, 2)), chance.random() < 0.3
        shape = cls(
            **pool,
            cells=cells,
            archive=archive,
            upgrade=upgrade,
            old_release=old_release,
            reader_tls=chance.random() < 0.2,
            **{"window_s": 60, "windows": 12} if chance.random() < 0.1 and not archive else {},
            mixed=chance.random() < 0.4 and not upgrade,
            old_level=chance.choice((1, 2, 3, 4)),
            large=chance.random() < 0.25 and not upgrade,
        )
        return replace(shape, archive=False) if old_release and shape.old_level == 1 else shape

    def __str__(self):
        shown = vars(self) | {"old_level": self.old_level * self.upgrade}
        features = ((name, value) for name, value in shown.items() if value)
        return " ".join(name if value is True else f"{name}={value}" for name, value in features)
