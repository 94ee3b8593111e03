"""A cell's reports, decoded once for all the stages of a build."""

from collections.abc import Iterable

from vicinal.core.errors import InputError
from vicinal.core.reports.report import Report, decode_report
from vicinal.core.reports.report_columns import Columns
from vicinal.core.settings.layout import Layout


class ReportList(list[bytes]):
    """The encoded reports that were made for one layout's rosters."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self.reports: list[Report] = []
        self.gateways: list[int] = []
        """Each one's place in the layout."""
        self._columns: Columns | None = None

    @classmethod
    def of(cls, layout: Layout, bodies: Iterable[bytes]) -> tuple["ReportList", list[bytes]]:
        """Also returns what `add` does. A list that is already for this layout is not copied."""
        if isinstance(bodies, ReportList) and bodies.layout is layout:
            return bodies, []
        listed = cls(layout)
        return listed, listed.add(bodies)

    @property
    def columns(self) -> Columns:
        self._columns = self._columns or Columns(self.reports, self.layout.timing.readings)
        return self._columns

    def add(self, bodies: Iterable[bytes]) -> list[bytes]:
        """Returns those that cannot be read, or were made for another roster."""
        self._columns = None
        others, index, digests = [], self.layout.city.gateway_index, self.layout.roster_digests
        for body in bodies:
            try:
                gateway = index[(report := decode_report(body)).gateway]
            except (InputError, KeyError):
                others.append(body)
                continue
            if digests[gateway] == report.roster:
                self.append(body)
                self.reports.append(report)
                self.gateways.append(gateway)
            else:
                others.append(body)
        return others

    def rewrite(self, place: int, body: bytes) -> None:
        """The new report must be for the same roster."""
        self[place], self.reports[place], self._columns = body, decode_report(body), None
