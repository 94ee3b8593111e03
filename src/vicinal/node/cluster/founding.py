"""Settles the shared settings that hold until the first `apply`, which nodes read from their own files.

A node's start read counts only peers with the same settings, so all that publish together agree. One that
differs takes up those of the registrars.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from vicinal.aio import until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import read_quorum
from vicinal.core.settings.configuration import SharedSettings
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.disk import on_disk
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.timekeeper import Restart
from vicinal.replication.peers import IDLE_S
from vicinal.replication.reconfiguration.messages import Disk
from vicinal.site.shared import Started, keep_started


class FoundingVote:
    def __init__(self, node: NodeContext, start_read: StartRead) -> None:
        self._node, self._start_read = node, start_read
        self._peers: dict[str, tuple[SharedSettings | None, Disk]] = {}

    def hear(self, peer: str, settings: SharedSettings | None, disk: Disk) -> None:
        self._peers[peer] = settings, disk

    def has_heard(self) -> bool:
        return bool(self._peers)

    def unrecorded(self) -> SharedSettings | None:
        """This node's first settings, until a configuration records them for all."""
        site = self._node.site
        return None if any(each.founding for each in site.configurations) else site.founding

    async def run(self) -> None:
        """Raises `Restart` with the registrars' first settings on disk, since every process has read ours."""
        site, name = self._node.site, self._node.name
        while not site.newest.signed_settings:
            held = self._peers | {name: (site.founding, self._start_read.disk)}
            if theirs := outvoting(name, site.registrars, held):
                with suppress(Unavailable):
                    await on_disk(name, keep_started, self._node.data_dir, Started(site.settings, theirs))
                    raise Restart("to go by the rules and shared settings that most nodes began with")
            await asyncio.sleep(until_tick_s(IDLE_S))
        await asyncio.Event().wait()


def outvoting(
    name: str, registrars: tuple[str, ...], held: Mapping[str, tuple[SharedSettings | None, Disk]]
) -> SharedSettings | None:
    """The settings that a node must take in place of its own, if any. `held` has each node's that is known.

    Registrars that have kept their disks may have published under theirs, so the others have no vote.
    """
    own, own_disk = held[name]
    known = [held[node] for node in registrars if node in held]
    sound = [settings for settings, disk in known if settings and disk is Disk.SOUND]
    votes = sound or [settings for settings, _ in known if settings]
    needed = len(sound) if sound and own_disk is not Disk.SOUND else read_quorum(len(registrars))
    needed = min(needed, read_quorum(len(registrars)))
    return next((each for each in votes if each != own and votes.count(each) >= needed), None)
