"""Makes sure that a change which alters results is on enough disks to outlast the loss of one.

Until it is, a note in the operator's folder says so, and every `apply` tries again.
"""

from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec

from vicinal.admin.client import AdminClient
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import Quorum
from vicinal.replication.reconfiguration.confirmation import holders_of
from vicinal.site import paths
from vicinal.site.files import write_atomic
from vicinal.site.site import Site


class _Unconfirmed(msgspec.Struct, frozen=True):
    number: int
    quorums: list[Quorum]
    earlier: int | None = None
    """A change that was made before it and is unconfirmed too, or 0. Earlier releases do not say."""


def describe(quorum: Quorum) -> str:
    names = ", ".join(sorted(quorum.nodes))
    if quorum.writers == len(quorum.nodes):
        return f"all of {names}" if quorum.writers > 1 else names
    return (
        f"a majority of {names}"
        if quorum == Quorum.of_majority(quorum.nodes)
        else f"{quorum.writers} of {names}"
    )


def require(quorums: Sequence[Quorum], answering: Collection[str]) -> None:
    """Refuses a change that could not be confirmed, before anything is proposed."""
    if unmet := _first_unmet(quorums, answering):
        raise Unavailable(
            f"the plan is unchanged, because this change needs {describe(unmet)}, and there is no answer "
            f"from {_absent(unmet, answering)}; start or replace it, and run this command again"
        )


def expect(site_path: Path, number: int, quorums: Sequence[Quorum]) -> None:
    """Call it before configuration `number` is proposed."""
    earlier = _read(site_path)
    owed = dict.fromkeys([*quorums, *(earlier.quorums if earlier else ())])
    made = 0 if earlier is None else earlier.number if earlier.number < number else earlier.earlier
    _write(site_path, _Unconfirmed(number, list(owed), made))


def withdraw(site: Site) -> None:
    """Call it once the change that was offered can no longer be made."""
    owed = _read(site.path)
    if owed and owed.number > site.newest.number and owed.earlier is not None:
        if owed.earlier:
            _write(site.path, _Unconfirmed(owed.earlier, owed.quorums))
        else:
            forget(site.path)


def is_offered(site: Site) -> bool:
    """Whether `expect` has noted a change that is not known to be made."""
    return (owed := _read(site.path)) is not None and owed.number > site.newest.number


def forget(site_path: Path) -> None:
    (site_path / paths.UNCONFIRMED).unlink(missing_ok=True)


async def confirm(client: AdminClient, names: list[str]) -> int | None:
    """The number of the change that `expect` noted, if it was made. Raises unless its quorums have it."""
    owed = _read(client.site.path)
    if owed is None or owed.number > client.site.newest.number:
        return None
    holders = await holders_of(owed.number, names, client.call_all)
    if unmet := _first_unmet(_still_owed(client.site, owed.quorums, holders), holders):
        raise Unavailable(
            f"change {owed.number} is made, but is not safe until {describe(unmet)} have it, and it has not "
            f"reached {_absent(unmet, holders)}; nodes that lack it can publish without it, so start or "
            "replace that node, and run this command again"
        )
    forget(client.site.path)
    return owed.number


def _still_owed(site: Site, quorums: Sequence[Quorum], holders: set[str]) -> list[Quorum]:
    """Where a quorum lacks only nodes that have since been given up, the present registrars stand in."""
    given_up = site.gone.union(site.newest.pool.out)
    lapsed = [each for each in quorums if each.is_met_by(holders | given_up) and not each.is_met_by(holders)]
    return [each for each in quorums if each not in lapsed] + (site.membership.quorums() if lapsed else [])


def _first_unmet(quorums: Sequence[Quorum], nodes: Collection[str]) -> Quorum | None:
    return next((quorum for quorum in quorums if not quorum.is_met_by(nodes)), None)


def _absent(quorum: Quorum, nodes: Collection[str]) -> str:
    return " or ".join(sorted(set(quorum.nodes).difference(nodes)))


def _write(site_path: Path, owed: _Unconfirmed) -> None:
    write_atomic(site_path / paths.UNCONFIRMED, msgspec.json.encode(owed))


def _read(site_path: Path) -> _Unconfirmed | None:
    try:
        return msgspec.json.decode((site_path / paths.UNCONFIRMED).read_bytes(), type=_Unconfirmed)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise Unavailable(
            f"{site_path / paths.UNCONFIRMED} is damaged ({error}); "
            "delete it once `vicinal status` is healthy"
        ) from None
