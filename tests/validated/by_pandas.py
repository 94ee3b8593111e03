"""The validated view, as pandas works it out from the API's hours. It imports nothing of Vicinal's.

It is a program, since only it may find pandas. It takes JSON with `hours`, `amendments` as the desk takes
them, and the starts of `days`. It prints the `hours` and `days` as rows of KEY and FIGURES.
"""

import json
import sys

import numpy as np
import pandas as pd

KEY, FIGURES = ["start_s", "scope", "id", "kind"], ["mean", "lo", "hi"]


def sensors_amended(raw, amendments):
    """Each amendment starts from the raw hours, so only an hour's latest counts. Voids go last."""
    hours = raw.assign(amended=False, void=False)
    for each in sorted(amendments, key=lambda each: each["action"] == "void"):
        own = (raw.id == each["sensor_id"]) & (raw.kind == each.get("kind", raw.kind))
        if each["action"] == "replace":
            given = raw.start_s.map({value["time"]: value["value"] for value in each["values"]})
            own &= given.notna()
            new = pd.DataFrame(dict.fromkeys(FIGURES, given))
        else:
            own &= raw.start_s.between(each["from"], each["to"], inclusive="left")
            new = raw[FIGURES] * each.get("gain", 1) + each.get("offset", 0)
        hours.loc[own, FIGURES] = np.nan if each["action"] == "void" else new[own]
        hours.loc[own, ["amended", "void"]] = True, each["action"] == "void"
    return hours


def averaged(rows, keys, least, due=None):
    """Noise is averaged as energy. A row that is missing counts as anywhere within the others' bounds."""
    rows, is_noise = rows.copy(), rows.kind == "noise"
    rows.loc[is_noise, FIGURES] = 10 ** (rows.loc[is_noise, FIGURES] / 10)
    groups = rows.groupby(keys)
    known = groups["mean"].count()
    due = groups.size() if due is None else due
    found = pd.DataFrame(
        {
            "mean": groups["mean"].mean(),
            "lo": (groups.lo.sum() + (due - known) * groups.lo.min()) / due,
            "hi": (groups.hi.sum() + (due - known) * groups.hi.max()) / due,
        }
    )
    found = found.where(known >= least * due, axis=0).reset_index()
    is_noise = found.kind == "noise"
    found.loc[is_noise, FIGURES] = 10 * np.log10(found.loc[is_noise, FIGURES])
    return found


def validated(raw, amendments):
    sensors = sensors_amended(raw[raw.scope == "sensor"], amendments)
    members = sensors.assign(scope="district", id=sensors.district)
    touched = members[members.amended].set_index(KEY).index.unique()
    districts = raw[raw.scope == "district"].set_index(KEY)[FIGURES]
    districts.loc[touched] = averaged(members[~members.void], KEY, 0.9).set_index(KEY).reindex(touched)
    return pd.concat([sensors, districts.reset_index()], ignore_index=True)[KEY + FIGURES]


def day(hours, start_s):
    own = hours[hours.start_s.between(start_s, start_s + 86_400, inclusive="left")]
    return averaged(own.assign(start_s=start_s), KEY, 0.75, due=24)


def main():
    given = json.load(sys.stdin)
    raw = pd.DataFrame(given["hours"]).astype(dict.fromkeys(FIGURES, float))
    hours = validated(raw, given["amendments"])
    days = pd.concat([day(hours, start_s) for start_s in given["days"]])
    json.dump({"hours": hours.values.tolist(), "days": days[KEY + FIGURES].values.tolist()}, sys.stdout)


if __name__ == "__main__":
    main()
