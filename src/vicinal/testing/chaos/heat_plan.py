"""A heat plan for a mixed fleet. Its thresholds are far from any weather, so only its times matter."""

import json
import math
from datetime import UTC, datetime

from vicinal.core.timing import HOUR_S, Timing

ZONES = ("UTC", "Asia/Kathmandu", "Asia/Kolkata")
"""Their hours end at 0, 15 and 30 minutes past those of UTC."""
HISTORY_S = 4620
"""Whenever a run begins, so much history has over three quarters of one such hour."""
ALWAYS, NEVER = -50.0, 69.0
ADVICE = 'Drink <water> & rest "à l\'ombre".\nCall 311.'


def history_windows(timing: Timing) -> int:
    return math.ceil(HISTORY_S / timing.window_s)


def rules(timing: Timing, turn_s: float) -> str:
    """One rule's hours end in the minute of `turn_s`, and another's begin."""
    turn, other = (f"{datetime.fromtimestamp(turn_s + later_s, UTC):%H:%M}" for later_s in (0, 12 * HOUR_S))
    prompt = {"kind": "humidex", "average_s": timing.window_s, "duration_s": 0, "time_zone": "UTC"}
    daily = {"kind": "heat_index", "daily": "highest", "clear_s": timing.window_s}
    tables = [
        {"name": "early", "hours": f"{other}-{turn}"} | prompt,
        {"name": "late", "hours": f"{turn}-{other}"} | prompt,
        *({"name": f"hot-day-{at}", "time_zone": zone} | daily for at, zone in enumerate(ZONES)),
        {"name": "hot-days", "time_zone": ZONES[0], "days": 3} | daily,
        {"name": "scorching", "time_zone": ZONES[2], "threshold": NEVER} | daily | {"kind": "temperature"},
    ]
    lines = (({"threshold": ALWAYS, "advice": ADVICE} | table).items() for table in tables)
    return "".join("[[rules]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in each) for each in lines)
