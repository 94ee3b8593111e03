"""What an operator asks of `apply`."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from vicinal.admin.proposal import Change
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import District, Mute, Name, SharedSettings
from vicinal.site.plan import Contents
from vicinal.site.site import Site


@dataclass(frozen=True)
class Request:
    """What the operator asks for. Whatever it leaves out stays as it is."""

    sensors: Callable[[Kinds], Contents] | None = None
    """Reads the whole new list, with its calibrations, against the new table of kinds."""
    sensors_file: Path | None = None
    districts: dict[str, District] | None = None
    places: Places | None = None
    """The whole new list."""
    add_nodes: tuple[str, ...] = ()
    """Each is HOST:PORT."""
    retire_nodes: tuple[str, ...] = ()
    hand_over: str | None = None
    """A retired node whose history goes to others."""
    sensors_max: int | None = None
    recut: bool = False
    retire_most: bool = False
    mute: Callable[[Site, tuple[Mute, ...], float], tuple[Mute, ...]] | None = None
    """Changes the mutes, given the nodes' time. The settings in the files are then left for `apply`."""
    rows: Callable[[Site, "Request", SharedSettings, SharedSettings, float], Change] | None = None
    """Takes the place of `work_out_in_time`, for changes to single rows. The files' settings are left."""
    unattended: bool = False
    """Whether to stop if nodes wait for the operator, as after a restore."""
    on_offer: Callable[[Name], None] | None = None
    """Is told of each configuration before that is proposed."""
    accept_loss: bool = False
    """Go on without a change that gateways know of, but neither the folder nor any node has."""
    overrule: bool = False
    """Go by the lists, rules and settings as given, whatever another copy of the folder has changed."""
    lead_s: int | None = None
    dry_run: bool = False
    zones: tuple[str, ...] = ()
    """Of every node after the change, or of each added one."""
    add_spares: tuple[str, ...] = ()
    replace_after_s: int | None = None
    lost: tuple[str, ...] = ()
    """Nodes to retire whose disks are gone for good, so that nothing waits for them."""
    absent: frozenset[str] = frozenset()
    """The nodes that do not answer, which `apply` fills in."""

    def is_urgent(self) -> bool:
        """Whether it changes only mutes, which wait for nothing that they can do without."""
        return bool(self.mute and not self.rows)

    def keeps_settings(self) -> bool:
        return bool(self.mute or self.rows)

    def leaving(self) -> list[str]:
        return list(dict.fromkeys([*self.retire_nodes, *self.lost, *filter(None, [self.hand_over])]))

    def changes_nodes(self) -> bool:
        return bool(self.leaving() or self.add_nodes or self.add_spares)

    def is_bare(self) -> bool:
        """Whether it asks only for the settings in the site's files."""
        return self == Request(
            accept_loss=self.accept_loss,
            overrule=self.overrule,
            lead_s=self.lead_s,
            dry_run=self.dry_run,
            absent=self.absent,
        )
