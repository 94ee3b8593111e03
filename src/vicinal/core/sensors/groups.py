"""The reserved names under which hubs and their devices stand where gateways do. Users never see one.

A *group* is some neighbouring devices of one district that have no gateway. In lists, cells and reports it
is a gateway. A hub sends every group's reports, and is itself one sender, with one token and one clock.
"""

from collections.abc import Iterable

LEVEL = 4
_GROUP, _HUB = "\x01group-", "\x01hub-"
"""No gateway's id may hold a control character."""


def group_name(number: int) -> str:
    return f"{_GROUP}{number}"


def group_number(name: str) -> int:
    return int(name.removeprefix(_GROUP))


def is_group(gateway: str) -> bool:
    return gateway.startswith(_GROUP)


def shown(gateway: str) -> str | None:
    """The gateway as users know it. A group's devices have none."""
    return None if is_group(gateway) else gateway


def pole_gateways(names: Iterable[str]) -> list[str]:
    """Those that are not groups."""
    return [name for name in names if not is_group(name)]


def hub_sender(hub: str) -> str:
    """A hub's `Batch.gateway`."""
    return _HUB + hub


def hub_of(sender: str) -> str | None:
    return sender.removeprefix(_HUB) if sender.startswith(_HUB) else None


def title_of(sender: str) -> str:
    """Names the sender of a batch, or of a report, in a message."""
    if is_group(sender):
        return "a hub"
    return f"hub {hub!r}" if (hub := hub_of(sender)) else f"gateway {sender!r}"
