"""What a replica makes of an archived block that names a configuration which it lacks, as after a restore."""

from dataclasses import replace

from vicinal.core.settings.configuration import Name
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.results.versions import raised
from vicinal.site.chain import Chain
from vicinal.site.plan import Configuration

ORIGIN_LEVEL = 4
"""From it on, manifests have `Part.origin`."""


def is_awaited(chain: Chain, name: Name | None, window: int) -> bool:
    """Whether the configuration that was due in this window may yet join the chain.

    If not, it has been given up: another has its number, or was made after that window, and without it.
    """
    newest = chain.newest
    return name is not None and name[0] > newest.number and newest.made_s < chain.timing.close_s(window)


def origin_of(chain: Chain, cell: str, name: Name | None) -> Name | None:
    """The earliest configuration that builds and reads blocks as the named one does, unless it is that one.

    The edits in between only moved replicas, as the nodes do by themselves when one of them dies.
    """
    named = origin = chain.named(cell, name)
    while origin.edit and _changes_no_block(origin, previous := chain.configurations[origin.number - 2]):
        origin = previous
    return origin.name if origin is not named and origin.level >= ORIGIN_LEVEL else None


def renamed(value: Value, origin: Name) -> Value:
    """The block's next revision, which differs only in its versions and the configuration that it names."""
    summary, detail = raised(value.summary, value.detail, 1)
    summary = codec.encode_summary(replace(codec.decode_summary(summary), configuration=origin))
    return Value(value.window, value.serial + 1, value.used, summary, detail)


def _changes_no_block(edit: Configuration, previous: Configuration) -> bool:
    def basis(each: Configuration) -> tuple[object, ...]:
        return each.parts, each.signed_settings, each.level

    return not edit.time and basis(edit) == basis(previous)
