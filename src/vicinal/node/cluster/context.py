"""What every part of a node is given."""

from dataclasses import dataclass, field
from pathlib import Path

from vicinal.aio import Background, monotonic_s
from vicinal.node.rpc.peers import Mesh
from vicinal.replication.clock import AgreedClock
from vicinal.site.site import Site


@dataclass(frozen=True)
class NodeContext:
    site: Site
    name: str
    data_dir: Path
    mesh: Mesh
    clock: AgreedClock
    background: Background
    booted_s: float = field(default_factory=monotonic_s)
    intact: dict[str, int] = field(default_factory=dict)
    """The cells that this process had caught up with before it ran itself again, and their epochs."""

    def now_s(self) -> float:
        """The site's time, or this machine's until the nodes agree on one."""
        return self.clock.now_s(monotonic_s()) or self.clock.wall_s()

    def present_window(self) -> int:
        return self.site.settings.timing.window_at(self.now_s())

    def running_s(self) -> float:
        return monotonic_s() - self.booted_s
