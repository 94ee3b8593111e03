"""Makes a hub's index from the site's chain, and its lists from an index and the files that that names."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from vicinal.core.sensors.groups import is_group, pole_gateways
from vicinal.core.sensors.hub_list import Group, HubIndex, HubLists, HubTerm, IndexedTerm
from vicinal.core.sensors.roster import Roster
from vicinal.site.gateway_file import links_to
from vicinal.site.plan import Configuration
from vicinal.site.schedules import Changes, chain_proof
from vicinal.site.sensor_file import SensorFile, Sensors
from vicinal.site.site import Site

Files = tuple[str, ...]
"""`IndexedTerm.files`"""


def index_of(site: Site, now_s: float) -> HubIndex:
    """It reads no sensor list. The first term covers all earlier windows, so it keeps one with no groups."""
    wanted = Changes.of(site).within_lateness(site, now_s)
    first = next((at for at, each in enumerate(wanted) if _has_groups(each)), len(wanted))
    terms = tuple(
        IndexedTerm(each.first_window, settings.kinds, settings.lateness_days, _files_of(site, each))
        for each in wanted[max(first - 1, 0) :]
        for settings in [site.shared_settings(each)]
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
    parts = filter(None, (configuration.sensor_file.base, configuration.sensor_file))
    return tuple(_file_name(site.configurations[int(each.path.stem) - 1]) for each in parts)


def _file_name(listed: Configuration) -> str:
    """A lost change's number can be given again, but not its digest."""
    return f"{listed.number:06d}-{listed.name[1].hex()}"


def file_in(site: Site, name: str) -> Path | None:
    """Where the site keeps a file that an index names."""
    listed = (each for each in site.configurations if each.listed_in == each.number)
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
        self._steps: dict[tuple[Files, Files], tuple[list[Roster], tuple[str, ...]]] = {}
        """From one list to the next: the groups that are new or changed, and those that have gone."""
        self._foreign: tuple[Files, frozenset[str]] = (), frozenset()

    def read(self, index: HubIndex) -> HubLists:
        """Raises `Damaged` or `OSError`. It reads files, so keep it off an event loop."""
        lists = [each.files for each in index.terms]
        steps = list(zip([(), *lists], lists, strict=False))
        self._steps = {step: self._steps.get(step) or self._between(*step) for step in dict.fromkeys(steps)}
        if self._foreign[0] != lists[-1]:
            newest = self._open(lists[-1])
            self._foreign = lists[-1], frozenset(_ids_on_poles(newest))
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

    def _between(self, before: Files, after: Files) -> tuple[list[Roster], tuple[str, ...]]:
        if before == after:
            return [], ()
        old, new = self._open(before) if before else None, self._open(after)
        names = listed = list(filter(is_group, new.gateway_ids))
        if old and before[0] == after[0]:
            names = [name for name in listed if name in old.replaced or name in new.replaced]
        rosters = filter(None, map(new.roster, names))
        gone = sorted(set(filter(is_group, old.gateway_ids)).difference(listed)) if old else ()
        return [each for each in rosters if not old or old.roster(each.gateway) != each], tuple(gone)

    def _open(self, files: Files) -> Sensors:
        file = SensorFile(self._locate(files[0]), None)
        return (SensorFile(self._locate(files[1]), file) if files[1:] else file).open()


def _ids_on_poles(sensors: Sensors) -> Iterator[str]:
    for roster in filter(None, map(sensors.roster, pole_gateways(sensors.gateway_ids))):
        yield from roster.sensors
