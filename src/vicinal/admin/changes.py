"""Works out the configuration that an operator asks for: what differs, and whether an edit will do."""

import math
from collections.abc import Callable, Sequence
from functools import cache, partial

import msgspec
import numpy as np

from vicinal.admin import differences
from vicinal.admin import nodes as node_changes
from vicinal.admin.proposal import Change
from vicinal.admin.request import Request
from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.core.sensors.fleet import check_fleet
from vicinal.core.sensors.grouping import grouped, on_hubs
from vicinal.core.sensors.labels import Labels
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.configuration import SensorCalibration, SharedSettings
from vicinal.core.settings.rules import (
    check_derived,
    check_districts,
    check_places,
    check_timing,
    watching_nothing,
)
from vicinal.core.timing import DAY_S
from vicinal.site import paths
from vicinal.site.cells import CELL_SENSORS, NeedsRecut, cut_cells, edited_cells, retired_after, with_departed
from vicinal.site.list_edit import ListEdit
from vicinal.site.list_history import sensors_ever
from vicinal.site.places import check_sizes, kept_in_cells, located
from vicinal.site.plan import Cell, Configuration, Contents, place_lists
from vicinal.site.provisioning.create import check_city, check_contents
from vicinal.site.provisioning.hubs import check_hubs, has_hubs
from vicinal.site.shared import check_level
from vicinal.site.site import Site


def work_out(
    site: Site, request: Request, in_force: SharedSettings, settings: SharedSettings, now_s: float
) -> Change:
    """The change from the site's newest configuration. Raises `InputError` if it cannot be made."""
    old = site.newest
    sensors_max = request.sensors_max or old.sensors_max or CELL_SENSORS
    given = _given_list(site, request, settings)
    calibrations = _with_earlier(old.calibrations, given.calibrations or (), now_s)
    edit = None if given.city is None else ListEdit.of(old.sensors, given.city)
    district_ids = (given.city or old.sensors).district_ids

    def city() -> City:
        return given.city or old.city

    districts = old.districts if request.districts is None else request.districts
    nodes = node_changes.chosen_nodes(site, request)
    listed = _checked_list(old, edit, request, sensors_max) if edit else {}
    check_contents(
        Contents(city() if request.districts else None, None, calibrations, request.districts), settings.kinds
    )
    ending = set(old.sensors.district_ids) - set(district_ids)
    touched = (rule for rule in settings.rules if rule not in in_force.rules or ending & set(rule.districts))
    check_districts(touched, district_ids)
    _check_settings(site, request, in_force, settings)
    check_timing(settings.rules, site.timing)
    check_level(settings, site.level)
    new_rules = [rule for rule in settings.rules if rule not in in_force.rules]
    check_derived(new_rules, settings.kinds, city)

    names, relisted = [node.name for node in nodes], any(listed.values())
    found = listed | differences.of_members("Nodes", [node.name for node in site.placed_on()], names)
    found |= differences.of_calibrations(old.calibrations, calibrations)
    found |= differences.of_mappings("District names and boundaries", old.districts, districts)
    pool = node_changes.chosen_pool(site, request, nodes)
    places = old.places if request.places is None else request.places
    check_places(settings.rules, places)
    found |= differences.of_places(old.places, places)
    labels = _chosen_labels(site, given)
    found |= differences.of_labels(old.labels, labels)
    lines = differences.lines_of(found) + differences.describe_settings(in_force, settings)
    idle = watching_nothing(new_rules, settings.kinds, city)
    lines += differences.lines_of({"Rules that watch nothing, as no district has a member of the kind": idle})

    if back_dated := {
        each.sensor for each in set(calibrations) - set(old.calibrations) if 0 < each.from_s < now_s
    }:
        what = "Calibrations dated in the past, which apply only from now on, as history is not rewritten"
        lines += differences.lines_of({what: back_dated})
    if lines and districts and (request.districts or relisted):
        lines += differences.lines_of({"Districts with no boundary": set(district_ids) - districts.keys()})

    reassigned = node_changes.heirs(site, request.hand_over) if request.hand_over else {}
    cells, because = old.cells, ""
    holders = pool.without_spares(names)
    is_owed = partial(_may_be_corrected, site, now_s=now_s)
    fresh = partial(
        cut_cells, node_names=holders, number=old.number + 1, sensors_max=sensors_max, zones=pool.zones
    )
    cut = cache(lambda: with_departed(fresh(city()), old.cells if site.level >= 3 else (), is_owed))
    if of_nodes := node_changes.recut_because(site, request, holders, pool):
        because = of_nodes
    elif not request.is_urgent() and site.plans[-1].made_in_a_leap(now_s):
        because = f"plan {site.plans[-1].number} was dated by clocks that have since been set back"
    elif request.sensors_max and [cell.districts for cell in cut()] != [cell.districts for cell in cells]:
        because = "the size of the cells changes"
    elif request.recut and (
        lines or pool != old.pool or old.edit or not old.signed_settings or _placed(cut()) != _placed(cells)
    ):
        because = "it was asked for"
    elif edit and relisted:
        try:
            cells = edited_cells(site.plans[-1].cells, old, edit, sensors_max)
        except NeedsRecut as reason:
            because = str(reason)
    places, because = _placed_in_cells(site, places, city, cells, because)
    if because:
        cells = cut()
        _keep_corrections(site, cells, now_s, can_wait=not (of_nodes or site.plans[-1].made_in_a_leap(now_s)))
        lines.append(f"Cells: {len(cells):,}, on {', '.join(sorted({n for c in cells for n in c.replicas}))}")
        pool = node_changes.after_recut(site, request, nodes, pool, cells)
    else:
        pool = node_changes.after_edit(site, request, nodes, pool)
    lines += node_changes.differences_of(site.membership, pool)

    if request.hand_over and because:
        raise InputError("a recut and --hand-over are two changes; make the recut first")
    lines += differences.lines_of({f"Cells that {request.hand_over} hands over": reassigned})
    check_sizes(places, cells)
    retired = {} if because else retired_after(old, edit) if edit and relisted else old.retired
    contents = Contents(
        city() if because or relisted else None,
        retired if retired != old.retired else None,
        calibrations if calibrations != old.calibrations else None,
        districts if districts != old.districts else None,
        places=places if places != old.places else None,
        labels=labels if labels != old.labels else None,
    )
    called_off = [each.from_s for each in set(old.calibrations) - set(calibrations) if each.from_s > now_s]
    stale_s = min(called_off, default=math.inf)
    return Change(
        cells,
        nodes,
        sensors_max,
        settings,
        contents,
        because,
        reassigned,
        lines,
        stale_s=stale_s,
        list_edit=edit,
        pool=None if pool == old.pool else pool,
    )


def _keep_corrections(site: Site, cells: Sequence[Cell], now_s: float, can_wait: bool) -> None:
    """Below level 3 no cell keeps a district that has gone, and its old nodes may send no correction."""
    had, kept = ({name for cell in each for name in cell.districts} for each in (site.newest.cells, cells))
    for name in sorted(had - kept) if can_wait else ():
        if _may_be_corrected(site, name, now_s):
            levels.require(site.level, 3, f"a recut that leaves out district {name}")


def _may_be_corrected(site: Site, district: str, now_s: float) -> bool:
    """Whether late data can still reach a time before that district lost its sensors."""
    then = site.due(site.timing.window_at(now_s - site.longest_lateness_days * DAY_S))
    had_gone = (
        any(district in cell.districts for cell in then.cells) and district not in then.sensors.district_ids
    )
    return not had_gone


def _given_list(site: Site, request: Request, settings: SharedSettings) -> Contents:
    given = (
        request.sensors(settings.kinds)
        if request.sensors
        else Contents(calibrations=site.newest.calibrations)
    )
    if given.city:
        check_fleet(given.city, given.calibrations or (), site.settings.timing, site.level)
        check_hubs(has_hubs(site.path, site.settings), given.city.gateway_ids, site.level)
    if given.city and on_hubs(given.city).any():
        return msgspec.structs.replace(given, city=grouped(given.city, site.newest.city))
    return given


def _chosen_labels(site: Site, given: Contents) -> Labels:
    if given.labels and given.labels.names:
        levels.require(site.level, 2, "keeping labels")
    return given.labels or site.newest.labels


def _placed_in_cells(
    site: Site, places: Places, city: Callable[[], City], cells: list[Cell], because: str
) -> tuple[Places, str]:
    """The places with their districts, and why the change needs a recut. Without one it keeps the `cells`."""
    if places:
        levels.require(site.level, 2, "a list of places")
    places = located(places, city()) if places else NO_PLACES
    if because:
        return places, because
    kept = kept_in_cells(places, place_lists(site.configurations[site.plans[-1].number - 1 :]), cells)
    return (places, "a place moves to another cell") if kept is None else (kept, "")


def _placed(cells: list[Cell]) -> list[tuple[tuple[str, ...], tuple[str, ...]]]:
    return [(cell.districts, cell.replicas) for cell in cells]


def _checked_list(
    old: Configuration, edit: ListEdit, request: Request, sensors_max: int
) -> differences.Found:
    check_city(edit.city, sensors_max)
    found = differences.of_lists(edit, old.sensors.district_ids)
    ids = 1 + np.count_nonzero(np.diff(np.sort(edit.city.id_hashes)))
    most = len(found["Sensors retired"]) > ids - len(found["Sensors added"])
    if most and not (request.retire_most or request.dry_run):
        raise InputError("that would retire most sensors: give the whole list, or add --retire-most")
    return found


def _check_settings(site: Site, request: Request, old: SharedSettings, new: SharedSettings) -> None:
    """Refuses changes that would misread stored data, or delete history as a side effect."""
    for before in old.kinds:
        after = new.kinds.by_name.get(before.name, before)
        changed = (before.unit, before.averaging) != (after.unit, after.averaging)
        if changed and any(before.code in each.kind for each in sensors_ever(site.configurations)):
            raise InputError(
                f"the unit and averaging of {before.name} cannot change once sensors have had it; "
                "define a new kind instead"
            )
    periods: list[tuple[float | None, float | None]] = [(old.retention_days, new.retention_days)]
    if old.archive and new.archive:
        periods.append((old.archive.window_days, new.archive.window_days))
    if any((days or math.inf) < (was or math.inf) for was, days in periods) and not request.is_bare():
        raise InputError(
            f"{site.path / paths.SETTINGS} shortens the retention, which deletes history; "
            "if that is meant, first run `vicinal apply` with no other change"
        )


def _with_earlier(
    old: Sequence[SensorCalibration], new: Sequence[SensorCalibration], now_s: float
) -> tuple[SensorCalibration, ...]:
    """The new calibrations, plus each sensor's old ones that have begun and precede its first new one."""
    begins: dict[tuple[str, int], float] = {}
    dated = {each.sensor for each in new if each.from_s}
    for each in sorted(each for each in new if each.sensor in dated):
        begins.setdefault((each.sensor, each.kind), each.from_s)
    kept = [
        each
        for each in old
        if each.sensor in dated
        and each.from_s <= now_s
        and each.from_s < begins.get((each.sensor, each.kind), 0)
    ]
    return tuple(sorted([*kept, *new]))
