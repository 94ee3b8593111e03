"""A cell's publisher under each configuration that its blocks name."""

from collections.abc import Callable

from vicinal.core.settings.configuration import CellConfiguration, Name
from vicinal.publisher.publisher import Publisher
from vicinal.site.site import Site

EARLIER_WINDOWS = 30
"""A publisher for an earlier configuration is kept for this long after it was last needed."""


class Publishers:
    """`current` has the models, and only moves forward. One earlier publisher is kept for older windows."""

    def __init__(
        self, site: Site, cell: str, window: int, make: Callable[[CellConfiguration], Publisher]
    ) -> None:
        """`window` is the next to be published."""
        self._site, self._cell, self._make = site, cell, make
        self._configuration = self._due(window)
        self._current = make(self._configuration)
        self.successions = 0
        """How often `current` has been replaced."""
        self._earlier: Publisher | None = None
        self._earlier_has_model = False
        self._idle_windows = 0

    @property
    def current(self) -> Publisher:
        self._current.configuration = self._configuration
        return self._current

    def for_first_block(self, window: int) -> Publisher:
        """Under the newest configuration that is due."""
        due = self._due(window)
        self._move_on(due)
        publisher = self._under(due)
        publisher.outages.published = max(publisher.outages.published, self._current.outages.published)
        return self.with_model(publisher)

    def with_model(self, publisher: Publisher) -> Publisher:
        if publisher is self._earlier and not self._earlier_has_model:
            self._carry(self._current, publisher)
            self._earlier_has_model = True
        return publisher

    def for_revision(self, name: Name | None) -> Publisher:
        """Under the configuration that the block names, so that its rows keep their places."""
        self._site.take_up_edits()  # One may record the settings of the first.
        return self._under(self._site.of_cell(self._cell, name))

    def for_absorbing(self, name: Name | None) -> Publisher | None:
        """The publisher that should learn from a block, or None if the block's rows are not its models'.

        A sensor that has moved must not relearn its past.
        """
        configuration = self._site.of_cell(self._cell, name)
        self._move_on(configuration)
        if configuration.layout is not self._current.layout:
            return None
        self._current.configuration = configuration
        return self._current

    def prepare(self, window: int) -> None:
        """Takes up the window's configuration ahead of its close. Call it when the one before is absorbed."""
        self._move_on(self._due(window))
        self._idle_windows += 1
        if self._idle_windows > EARLIER_WINDOWS:
            self._earlier = None

    def _due(self, window: int) -> CellConfiguration:
        self._site.take_up_edits()
        first, end = self._site.span(self._cell)
        return self._site.of_cell(self._cell, self._site.due(max(first, min(window, end - 1))).name)

    def _move_on(self, configuration: CellConfiguration) -> None:
        if configuration is self._configuration or _number(configuration) < _number(self._configuration):
            return
        if not _serves(self.current, configuration):
            successor = self._make(configuration)
            self._carry(self._current, successor)
            successor.alerts.succeed(self._current.alerts)
            successor.outages.succeed(self._current.outages, self._current.screen.memory)
            self._earlier, self._earlier_has_model, self._idle_windows = self._current, True, 0
            self._current, self.successions = successor, self.successions + 1
        self._configuration = configuration

    def _under(self, configuration: CellConfiguration) -> Publisher:
        publisher = self.current
        if not _serves(publisher, configuration):
            if not (self._earlier and _serves(self._earlier, configuration)):
                self._earlier, self._earlier_has_model = self._make(configuration), False
            publisher, self._idle_windows = self._earlier, 0
        publisher.configuration = configuration
        return publisher

    @staticmethod
    def _carry(source: Publisher, target: Publisher) -> None:
        if source.layout is target.layout:
            target.estimator, target.screen = source.estimator, source.screen
            target.places = source.places
        else:
            target.restore(source.snapshot())


def _number(configuration: CellConfiguration) -> int:
    return configuration.name[0] if configuration.name else 0


def _serves(publisher: Publisher, configuration: CellConfiguration) -> bool:
    same_rules = publisher.configuration.rules == configuration.rules
    return same_rules and publisher.layout is configuration.layout
