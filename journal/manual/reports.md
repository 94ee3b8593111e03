# Reports: details

The reasons, workings and rare cases behind [the manual's page](../../docs/reports.md).

This writes a period's figures for every district, place and sensor, with its alerts and outages. It asks the running
nodes, so SITE may be a reader's bundle. It works with or without [an archive](../../docs/archive.md), and after `window_days`.

The report is **indicative**, and no assessment of compliance. It covers the whole hours between the two times, as far as they have ended.
If a cell cannot be confirmed, nothing is written. It replaces an earlier report in the folder, and no other file.

| File | Holds |
|---|---|
| `report.html` | A summary with charts. It needs no other file, no script and no network, and it prints |
| `districts.csv`, `places.csv`, `sensors.csv` | The figures of each id and kind. Sensors have their gateway, district, position and labels from today's list |
| `exceedances.csv` | Each limit and id, with its verdict |
| `alerts.csv`, `outages.csv` | Those that overlap the period, in local time, with their `hours` within it |

The CSV files are written for spreadsheets, as [exports](../../docs/client.md#export) are. An empty cell means that there is no such figure.

## Measured, and with estimates

**Measured** figures use only hours with at least 75% of their readings, by the sensor's stated period if it has one. Such an
hour is the mean of its windows, each weighted by the readings that came, so no estimate for a silent sensor enters it. A district's
hour is that of all its members' readings together, by the sensor list of their time. A place is never measured, and a derived kind only in exact hours.
Suspect readings count as they were read.

**At least** and **at most** are for the whole period. They take every hour at the low end of its bound, and at the high
end, at `--confidence` (0.95). An unknown hour may have had any value, so its day may be over a limit, and the highest hour has
no `at_most`. In a mean, up to a quarter of the hours may be unknown, and they widen it as [missing windows do](../../docs/results.md#hours-days-and-rolling-values).
The hours that the period cuts off a day count as unknown.
A measured figure can lie outside the range, since it leaves hours out.

| Column or statistic | Meaning |
|---|---|
| `capture_percent` | `hours_measured`, as a share of the period's hours. Estimates never count |
| `highest_day` | Of the means of local days. A day needs 75% of its hours |
| `highest_8h` | Of the running 8-hour means that end in the period. The first ones reach back before it. One needs 6 hours |

Measured figures equal those of openair 2.19's `aqStats` with `data.thresh = 75` and `align = "right"`, and of noisemonitor 1.0.4
(`tests/report/vectors.py`). There are two differences. Figures are given at any capture, where openair withholds them under 75%. And openair's
days ignore summer time, as they do here with a fixed zone such as `--tz Etc/GMT-1`.

## Limits

| `statistic` | `measured`, `at_least` and `at_most` in `exceedances.csv` |
|---|---|
| `8h` | The same, of days whose highest 8-hour mean was over. A mean belongs to the day on which it ends, and a day needs 75% of its means |

## Speed

Nodes prepare each finished day's hours in the background, at 95%. Other hours are worked out on request, which for 40,000 sensors takes
about 10 s of one core for each day. That applies to another `--confidence`, and to a zone such as India's whose hours are not UTC's, unless it is the archive's
`time_zone`. [The archive's page](../../docs/archive.md#sizes-and-times) has the time for a year.
