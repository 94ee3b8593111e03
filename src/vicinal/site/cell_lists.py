"""Each cell's sensors under each configuration, loaded on first use."""

from functools import partial
from weakref import WeakValueDictionary

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.configuration import CellConfiguration, Name
from vicinal.core.settings.layout import Layout
from vicinal.site.cells import layout_of
from vicinal.site.chain import Chain
from vicinal.site.plan import Configuration, place_lists

OLD_LAYOUTS_LOADED = 3
"""Configurations whose sensors stay in memory, besides the two newest."""


class CellLists:
    """Loads and caches the layouts of a chain's cells."""

    def __init__(self, chain: Chain, loaded: "CellLists | None" = None) -> None:
        """Shares its caches with `loaded`, whose chain must be the start of this one."""
        self._chain = chain
        self._layouts: WeakValueDictionary[tuple[str, int, Kinds], Layout] = (
            loaded._layouts if loaded else WeakValueDictionary()
        )
        self._by_source: WeakValueDictionary[object, Layout] = (
            loaded._by_source if loaded else WeakValueDictionary()
        )
        """The same, by all that they are made from."""
        self._of_cells: dict[tuple[str, int], CellConfiguration] = loaded._of_cells if loaded else {}

    def homes(self, scope: str, name: str) -> list[str]:
        """The cells of a sensor, district or place under each plan that had it at any time. Newest first."""
        homes = []
        for plan in reversed(self._chain.plans):
            last = self._chain.last_of(plan)
            districts = last.districts_of(name) if scope == "sensor" else {name}
            if scope == "place":
                lists = place_lists(self._chain.configurations[plan.number - 1 : last.number])
                districts = {each.districts[each.index[name]] for each in lists if name in each.index}
            homes += [cell.id for cell in last.cells if not districts.isdisjoint(cell.districts)]
        return homes

    def of_cell(self, cell_id: str, name: Name | None) -> CellConfiguration:
        """The layout and settings of a block of this cell, given its `Summary.configuration`."""
        configuration = self._chain.named(cell_id, name)
        key = (cell_id, configuration.number)
        settings = self._chain.shared_settings(configuration)  # The founding ones can be replaced.
        if (found := self._of_cells.get(key)) is None or found.settings is not settings:
            layout = self._layout(cell_id, configuration)
            later_mutes = partial(self._chain.mutes_after, configuration.number)
            found = CellConfiguration(
                layout,
                settings,
                configuration.calibrations,
                configuration.name,
                later_mutes,
                configuration.level,
                configuration.places.within(self._chain.cell(cell_id).districts),
            )
            self._of_cells[key] = found
            self._forget_old_layouts()
        return found

    def has_loaded(self, cell_id: str, name: Name | None) -> bool:
        """Whether `of_cell` can answer without reading a sensor list."""
        return (cell_id, self._chain.named(cell_id, name).number) in self._of_cells

    def _layout(self, cell_id: str, configuration: Configuration) -> Layout:
        """A cell's layout. Configurations that leave the cell unchanged share one object."""
        listed_in, kinds = self._chain.layout_key(configuration)
        if (layout := self._layouts.get((cell_id, listed_in, kinds))) is None:
            cell = next(cell for cell in configuration.cells if cell.id == cell_id)
            gateways = cell.gateways + cell.halo
            file = configuration.sensor_file.source_of(gateways)
            source = file, cell_id, cell.districts, gateways, kinds
            if (layout := self._by_source.get(source)) is None:
                fresh = layout_of(
                    configuration.sensors.of_gateways(gateways), cell, self._chain.timing, kinds
                )
                others = (each for key, each in list(self._layouts.items()) if key[0] == cell_id)
                layout = next((each for each in others if each.same_as(fresh)), fresh)
            self._layouts[cell_id, listed_in, kinds] = self._by_source[source] = layout
        return layout

    def _forget_old_layouts(self) -> None:
        """Drops all but the last few old layouts, so that memory does not grow with each edit."""
        chain = self._chain.configurations
        loaded = dict.fromkeys(number for _, number in reversed(list(self._of_cells)))
        old = [number for number in loaded if number < len(chain) - 1][OLD_LAYOUTS_LOADED:]
        for key in [key for key in list(self._of_cells) if key[1] in old]:
            self._of_cells.pop(key, None)
