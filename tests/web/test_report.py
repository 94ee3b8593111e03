"""A report's page, in a real browser."""

import numpy as np
import pyarrow as pa
from playwright.sync_api import expect

from tests.report.test_figures import LIMITS, calendar_of, table_of
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.report import tables
from vicinal.report.events import Events
from vicinal.report.figures import Figures
from vicinal.report.page import render


def test_hours_that_are_measured_but_unknown_are_named(page):
    calendar, measured = calendar_of(24), np.full((24, 1), 20.0)
    figures = Figures(DEFAULT_KINDS.named("pm25"), calendar, LIMITS, 0.95)
    figures.take(table_of("pm25", measured, np.where(np.arange(24)[:, None] < 10, measured, np.nan)))
    for day in calendar.days:
        figures.add(day)
    nothing = Events([], [])
    files: dict[str, pa.Table] = {f"{each}s": tables.figures_table([figures], each) for each in tables.SCOPES}
    files["exceedances"] = tables.exceedances_table([figures])
    files["alerts"] = tables.alerts_table(nothing, calendar)
    files["outages"] = tables.outages_table(nothing, calendar)
    page.set_content(render(calendar, 0.95, [figures], files, []))
    line = page.get_by_role("row").filter(has_text="s000")
    expect(line).to_contain_text("100.0% 14 h unknown 20.0 range unknown")
