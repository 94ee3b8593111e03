"""What a block holds of a cell's listed places."""

from functools import cached_property

from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.layout import Layout
from vicinal.places.hot_spots import is_few
from vicinal.places.interpolator import Interpolator, Spots
from vicinal.results.block import SensorRows, Suspects


class ListedPlaces:
    """A cell's interpolator, with the weights of its list of places. It costs nothing until it is used."""

    def __init__(self, layout: Layout) -> None:
        self._layout, self._places, self._spots = layout, NO_PLACES, Spots()

    @cached_property
    def _interpolator(self) -> Interpolator:
        return Interpolator(self._layout)

    def rows(
        self, places: Places, screened: SensorRows, suspects: Suspects, watched: bool
    ) -> tuple[SensorRows, SensorRows | None]:
        """The published rows. If any place is `watched`, also those with `shown_only`, if they differ."""
        if places is not self._places and places != self._places:
            self._spots = self._interpolator.spots(places.xyz_m)
        self._places = places
        fields = self._interpolator.fields(screened, suspects)
        rows = self._interpolator.rows(fields, self._spots)
        differ = watched and any(each.surface and is_few(each.surface.hidden) for each in fields)
        return rows, self._interpolator.rows(fields, self._spots, shown_only=True) if differ else None
