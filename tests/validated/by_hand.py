"""The validated view, worked out row by row from the API's hours."""

import math
from collections import defaultdict

FIGURES = "mean", "lo", "hi"


def mean(values, stat):
    if stat == "leq":
        return 10 * math.log10(sum(10 ** (each / 10) for each in values) / len(values))
    return sum(values) / len(values)


def hours(served, amendments, district_of):
    """By (start, scope, id, kind): the mean and its bound, or None. Amendments are as the desk takes them."""
    found, members, touched = {}, defaultdict(list), set()
    for (start_s, scope, name, kind), row in served.items():
        value = None if row["mean"] is None else [row[each] for each in FIGURES]
        own = [
            each
            for each in amendments
            if (scope, name) == ("sensor", each["sensor_id"])
            and each.get("kind", kind) == kind
            and (each["from"] <= start_s < each["to"] if "from" in each else start_s in times(each))
        ]
        is_void = any(each["action"] == "void" for each in own)
        if is_void:
            value = None
        elif own and own[-1]["action"] == "replace":
            value = [times(own[-1])[start_s]] * 3
        elif own and value:
            value = [each * own[-1].get("gain", 1) + own[-1].get("offset", 0) for each in value]
        found[start_s, scope, name, kind] = value
        if scope == "sensor":
            district = start_s, "district", district_of[name], kind
            members[district] += [] if is_void else [value]
            touched.update([district] if own else [])
    for district in touched:
        found[district] = together(members[district], len(members[district]), 0.9, served[district]["stat"])
    return found


def times(amendment):
    return {each["time"]: each["value"] for each in amendment["values"]}


def together(values, due, least, stat):
    known = [each for each in values if each]
    if not known or len(known) < least * due:
        return None
    means, lows, highs = map(list, zip(*known, strict=True))
    lacking = due - len(known)
    return [
        mean(each, stat) for each in (means, lows + [min(lows)] * lacking, highs + [max(highs)] * lacking)
    ]


def day(found, start_s):
    by_id = defaultdict(list)
    for (at_s, *whose), value in found.items():
        if start_s <= at_s < start_s + 86_400:
            by_id[start_s, *whose].append(value)
    return {
        key: together(each, 24, 0.75, "leq" if key[3] == "noise" else "avg") for key, each in by_id.items()
    }
