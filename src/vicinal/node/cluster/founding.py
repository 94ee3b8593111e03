"""Settles the shared settings that hold until the first `apply`, which nodes read from their own files.

A node's start read counts only peers with the same settings, so all that publish together agree. One that
differs takes up those of the registrars.
"""

from collections.abc import Mapping

from vicinal.core.configuration import SharedSettings
from vicinal.replication.reconfiguration.messages import Disk
from vicinal.replication.reconfiguration.quorums import read_quorum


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
