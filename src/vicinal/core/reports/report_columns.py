"""Many reports' arrays, end to end. Each is joined once, for all the stages that read it."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.reports.report import Report, has_part, part_filled, part_type, received_counts


class Columns:
    """Reading an array needs reports in which that field has a possible length."""

    def __init__(self, reports: Sequence[Report], readings: int) -> None:
        self.reports, self._readings = reports, readings

    @cached_property
    def counts(self) -> Ints:
        return np.frombuffer(b"".join([each.counts for each in self.reports]), "<u2")

    @cached_property
    def means(self) -> Floats:
        return floats([each.means for each in self.reports])

    @cached_property
    def leqs(self) -> Floats:
        return floats([each.leqs for each in self.reports])

    @cached_property
    def covariance(self) -> Floats:
        return floats([each.covariance for each in self.reports])

    @cached_property
    def leq_sds(self) -> Floats:
        return floats([each.leq_sds for each in self.reports])

    @cached_property
    def parts(self) -> np.ndarray:
        return np.frombuffer(b"".join([each.parts for each in self.reports]), part_type(self._readings))

    @cached_property
    def has_parts(self) -> Bools:
        """For each report."""
        return np.array([each.parts != b"" for each in self.reports], bool)

    @cached_property
    def rare(self) -> dict[int, Report]:
        """By place: the reports with `suspects`, `rejected`, `short`, `extra` or `periods_s`."""
        return {
            at: each
            for at, each in enumerate(self.reports)
            if each.suspects or each.rejected or each.short or each.extra or each.periods_s
        }

    @cached_property
    def part_filled(self) -> Bools:
        if any(each.short for each in self.rare.values()):
            return part_filled(self.reports, self.counts, self._readings)
        return has_part(self.counts, self._readings)

    def received_counts(self) -> Ints:
        if any(each.extra for each in self.rare.values()):
            return received_counts(self.reports)
        return self.counts.astype(np.int64)


def floats(fields: list[bytes]) -> Floats:
    return np.frombuffer(b"".join(fields), "<f4")
