"""A made-up year of hourly values, and what openair and noisemonitor make of it.

`python tests/report/vectors.py` writes `vectors.json`. It needs noisemonitor, and `Rscript` with openair.
"""

import io
import json
import random
import subprocess
from importlib.metadata import version
from pathlib import Path

import numpy as np

FILE = Path(__file__).with_suffix(".json")
ZONE, START_S, HOURS = "Europe/Berlin", 1_672_527_600, 8760
"""The year 2023 there."""
STANDARD_TIME = "Etc/GMT-1"
"""The days of openair do not follow a change of the clocks."""
OPENAIR = f"""
data <- read.csv(file("stdin"))
data$date <- as.POSIXct(data$date, origin = "1970-01-01", tz = "{STANDARD_TIME}")
stats <- openair::aqStats(data, pollutant = c("pm10", "no2", "o3"), data.thresh = 75, align = "right")
stats$default <- NULL
stats$version <- format(packageVersion("openair"))
write.csv(stats, stdout(), row.names = FALSE)
"""


def series():
    """By kind. Single hours are missing, and runs of up to two days."""
    chance, hour, found = random.Random(5), np.arange(HOURS), {}
    for kind, level, swing in ("pm10", 38, 0.5), ("no2", 70, 0.7), ("ozone", 80, 0.4), ("noise", 58, 0.1):
        waves = np.sin(hour / 41) + np.sin(hour * 2 * np.pi / 24 - 2) / 2
        values = np.round(level * np.exp(swing * (waves + [chance.random() - 0.5 for _ in hour])), 1)
        for _ in range(500):
            first = int(chance.random() * HOURS)
            values[first : first + 1 + int(48 * chance.random() ** 20)] = np.nan
        found[kind] = values
    found["pm10"][240:264], found["no2"][500] = [49.5, 50.5] * 12, 200  # Equal to a limit is not over it.
    return found


def main():
    import noisemonitor
    import pandas

    frame = pandas.DataFrame({"date": START_S + 3600 * np.arange(HOURS), **series()})
    table = frame.rename(columns={"ozone": "o3"}).to_csv(index=False)
    air = subprocess.run(
        ["Rscript", "-e", OPENAIR], input=table, text=True, stdout=subprocess.PIPE, check=True
    )
    # Its periods include both their ends, so each hour is stamped at its middle.
    frame.index = pandas.to_datetime(frame["date"] + 1800, unit="s", utc=True).dt.tz_convert(ZONE)
    noise = noisemonitor.util.core.lden(frame, "noise", values=True).iloc[0].to_dict()
    rows = [row.dropna().to_dict() for _, row in pandas.read_csv(io.StringIO(air.stdout)).iterrows()]
    found = {"openair": rows, "noisemonitor": {"version": version("noisemonitor"), **noise}}
    FILE.write_text(json.dumps(found, indent=1) + "\n")


if __name__ == "__main__":
    main()
