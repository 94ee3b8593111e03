"""Questions about a run of sensor lists, which need not open each edited one."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from heapq import merge
from itertools import pairwise
from operator import attrgetter

from vicinal.core.sensors.city import City
from vicinal.site.edited_list import EditedList, changed_rows, city_of_rows
from vicinal.site.plan import Configuration
from vicinal.site.sensor_table import Row


class GatewayHistories:
    """Which of some configurations may differ from the one before, as each gateway sees them."""

    def __init__(
        self, configurations: Sequence[Configuration], settings: Callable[[Configuration], object] = bool
    ) -> None:
        """A change of `settings` concerns every gateway."""
        self.general = list(configurations[:1])
        """Those that may concern any gateway. Their lists have all the files that the others need."""
        self._own = defaultdict[str, list[Configuration]](list)
        for before, each in pairwise(configurations):
            changed = each.sensor_file.changed_since(before.sensor_file)
            if changed is None or settings(each) != settings(before):
                self.general.append(each)
            else:
                for gateway in changed:
                    self._own[gateway].append(each)

    def of(self, gateway: str) -> list[Configuration]:
        """Oldest first. Its sensors and settings under any other are those of the last of these before it."""
        return list(merge(self.general, self._own.get(gateway, ()), key=attrgetter("number")))


def sensors_ever(
    configurations: Sequence[Configuration],
    gateways: Callable[[Configuration], Collection[str]] | None = None,
) -> Iterator[City]:
    """Cities that hold every row of these lists between them, oldest first. Some rows come more than once.

    The configurations follow one another. With `gateways`, it may leave out the rows of the others.
    """
    rows, last = list[Row](), None
    for each in configurations:
        if last is (last := each.sensor_file):
            continue
        if isinstance(last, EditedList) and each is not configurations[0]:
            rows += filter(None, changed_rows(last.delta).values())
            continue
        if rows:
            yield city_of_rows(rows)
        rows = []
        yield each.sensors.of_gateways(gateways(each)) if gateways else each.sensors.whole()
    if rows:
        yield city_of_rows(rows)
