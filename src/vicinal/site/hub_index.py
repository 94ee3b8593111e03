"""Makes a hub's index from the site's chain, and its lists from an index and the files that that names."""

import hashlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from functools import partial
from pathlib import Path

from vicinal.core.sensors.delta import Delta
from vicinal.core.sensors.groups import is_group, pole_gateways
from vicinal.core.sensors.hub_list import Group, HubIndex, HubLists, HubTerm, IndexedTerm
from vicinal.core.sensors.roster import Roster
from vicinal.site.edited_list import EditedList, ListSource
from vicinal.site.gateway_file import links_to
from vicinal.site.plan import Configuration
from vicinal.site.schedules import Changes, chain_proof, limits_of
from vicinal.site.sensor_file import SensorFile
from vicinal.site.sensors import Sensors
from vicinal.site.site import Site

Files = tuple[str, ...]
"""`IndexedTerm.files`"""


def index_of(site: Site, now_s: float) -> HubIndex:
    """It reads no sensor list. The first term covers all earlier windows, so it keeps one with no groups."""
    wanted = Changes.of(site).within_lateness(site, now_s)
    first = next((at for at, each in enumerate(wanted) if _has_groups(each)), len(wanted))
    wanted = wanted[max(first - 1, 0) :]
    terms = tuple(
        IndexedTerm(
            each.first_window, *limits_of(site, each), _files_of(site, each), _deltas_of(each, before)
        )
        for before, each in zip([None, *wanted], wanted, strict=False)
    )
    routes = defaultdict[tuple[str, ...], list[str]](list, {site.newest.cells[0].replicas: []})
    for cell in site.newest.cells:
        for name in filter(is_group, cell.gateways):
            routes[site.links_for(name, cell.replicas, now_s)].append(name)
    names = [node.name for node in site.settings.nodes if node.name not in site.gone]
    return HubIndex(
        site.id,
        site.newest.number,
        site.newest.made_s,
        chain_proof(site),
        terms,
        tuple((link.name, link.host, link.port) for link in links_to(names, site.settings)),
        tuple((replicas, tuple(groups)) for replicas, groups in routes.items()),
    )


def _has_groups(configuration: Configuration) -> bool:
    """A group's name sorts before any gateway's."""
    return any(is_group(name) for cell in configuration.cells for name in cell.gateways[:1])


def _files_of(site: Site, configuration: Configuration) -> Files:
    stored = configuration.sensor_file.stored
    parts = filter(None, (stored.base, stored))
    return tuple(_file_name(site.configurations[int(each.path.stem) - 1]) for each in parts)


def _deltas_of(configuration: Configuration, before: Configuration | None) -> tuple[Delta, ...]:
    if not isinstance(source := configuration.sensor_file, EditedList):
        return ()
    since = before.sensor_file if before and before.sensor_file.stored is source.stored else source.stored
    return tuple(source.deltas_since(since) or ())


def _file_name(listed: Configuration) -> str:
    """A lost change's number can be given again, but not its digest."""
    return f"{listed.number:06d}-{listed.name[1].hex()}"


def file_in(site: Site, name: str) -> Path | None:
    """Where the site keeps a file that an index names."""
    listed = (each for each in site.configurations if each.listed_in == each.number)
    listed = (each for each in listed if isinstance(each.sensor_file, SensorFile))
    return next((each.sensor_file.path for each in listed if _file_name(each) == name), None)


def path_in(site: Site, name: str) -> Path:
    """As `file_in`, for a name in the site's own index."""
    return site.configurations[int(name.partition("-")[0]) - 1].sensor_file.path


def lists_of(site: Site, now_s: float) -> HubLists:
    return ListReader(partial(path_in, site)).read(index_of(site, now_s))


class ListReader:
    """Keeps what it made of the last index, so that an edit costs only what it has changed."""

    def __init__(self, locate: Callable[[str], Path]) -> None:
        self._locate = locate
        self._steps: dict[tuple[bytes, bytes], tuple[list[Roster], tuple[str, ...]]] = {}
        """From one list to the next, by their digests: the groups that are new or changed, and those gone."""
        self._foreign: tuple[bytes, frozenset[str]] = b"", frozenset()

    def read(self, index: HubIndex) -> HubLists:
        """Raises `Damaged` or `OSError`. It reads files, so keep it off an event loop."""
        sources = dict(lists := list(self._lists(index)))
        digests = [digest for digest, _ in lists]
        steps = list(zip([b"", *digests], digests, strict=False))
        self._steps = {
            step: self._steps.get(step) or _between(sources.get(step[0]), sources[step[1]])
            for step in dict.fromkeys(steps)
        }
        if self._foreign[0] != digests[-1]:
            self._foreign = digests[-1], frozenset(_ids_on_poles(sources[digests[-1]].open()))
        replicas = {name: nodes for nodes, groups in index.routes for name in groups}
        terms = (
            HubTerm(
                term.first_window,
                term.kinds,
                term.lateness_days,
                tuple(Group(each, replicas.get(each.gateway, index.routes[0][0])) for each in rosters),
                gone,
            )
            for term, (rosters, gone) in zip(index.terms, map(self._steps.__getitem__, steps), strict=True)
        )
        return HubLists(index.number, tuple(terms), index.nodes, self._foreign[1])

    def _lists(self, index: HubIndex) -> Iterator[tuple[bytes, ListSource]]:
        """Each term's, with a digest of what it is made from."""
        files: dict[str, SensorFile] = {}
        source: ListSource
        for before, term in zip([None, *index.terms], index.terms, strict=False):
            if not before or before.files != term.files:
                for base, name in zip([None, *term.files], term.files, strict=False):
                    if name not in files:
                        files[name] = SensorFile(self._locate(name), files[base] if base else None)
                source, made_from = files[term.files[-1]], hashlib.sha256(term.files[-1].encode())
            for delta in term.deltas:
                source = EditedList(source.path, source, delta)
                made_from.update(delta.data)
            yield made_from.digest(), source


def _between(before: ListSource | None, after: ListSource) -> tuple[list[Roster], tuple[str, ...]]:
    old, new = before.open() if before else None, after.open()
    names: Collection[str] | None = after.changed_since(before)
    if before and old and names is None:
        has_one_base = (before.stored.base or before.stored) is (after.stored.base or after.stored)
        names = old.replaced | new.replaced if has_one_base else {*old.gateway_ids, *new.gateway_ids}
    rosters = {
        name: new.roster(name)
        for name in sorted(filter(is_group, new.gateway_ids if names is None else names))
    }
    changed = {name: each for name, each in rosters.items() if not old or old.roster(name) != each}
    return list(filter(None, changed.values())), tuple(name for name, each in changed.items() if not each)


def _ids_on_poles(sensors: Sensors) -> Iterator[str]:
    for roster in filter(None, map(sensors.roster, pole_gateways(sensors.gateway_ids))):
        yield from roster.sensors
