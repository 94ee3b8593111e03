"""A report's page, in a real browser."""

from zoneinfo import ZoneInfo

import msgspec
import numpy as np
from playwright.sync_api import expect

from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.report import tables
from vicinal.report.calendar import Calendar, DayParts
from vicinal.report.events import Events
from vicinal.report.figures import Figures
from vicinal.report.limits import default_limits
from vicinal.report.page import render
from vicinal.results.hour_table import HourTable

START_S = 20_000 * 86_400


def test_hours_that_are_measured_but_unknown_are_named(page):
    calendar, measured = (
        Calendar(START_S, START_S + 86_400, ZoneInfo("UTC"), DayParts()),
        np.full((24, 1), 20.0),
    )
    mean, reach = np.where(np.arange(24)[:, None] < 10, measured, np.nan), np.zeros((24, 1))
    ids, starts_s = msgspec.msgpack.encode(["s000"]), list(range(START_S, START_S + 86_400, 3600))
    figures = Figures(DEFAULT_KINDS.named("pm25"), calendar, default_limits(DEFAULT_KINDS), 0.95)
    figures.take(HourTable("sensor", "pm25", ids, starts_s, measured, mean, reach, reach, reach > 0))
    for day in calendar.days:
        figures.add(day)
    nothing = Events([], [])
    files = {f"{each}s": tables.figures_table([figures], each) for each in tables.SCOPES}
    files["exceedances"] = tables.exceedances_table([figures])
    files["alerts"] = tables.alerts_table(nothing, calendar)
    files["outages"] = tables.outages_table(nothing, calendar)
    page.set_content(render(calendar, 0.95, [figures], files, []))
    line = page.get_by_role("row").filter(has_text="s000")
    expect(line).to_contain_text("100.0% 14 h unknown 20.0 range unknown")
