# Reports, and the days that nodes compact

## The problem

A model acting as an agency's analyst had to work out exceedance days, data capture and Lden by hand. A report should give them for
a year of 40,000 sensors within a minute. That is 350 million hourly values, and making one hour's from its tallies takes about 0.4 s, so
a year would take an hour. A sensor's five years by day had the same trouble: it opened 43,800 files, in 27 s.

## Where the hours come from

| Option | Verdict |
|---|---|
| `GET /v1/history` by hour | 23,000 pages a year. Not tried |
| The archive's `hours.parquet` | It needs an archive, lacks the newest hours and half-hour zones, and cannot say what was measured. Not tried |
| Monthly files that replace the spans' tallies | It would be the smallest. But it needs a second protocol for deleting, and a lossy month is 12 GB to transpose. Not built |
| Daily files that repeat the spans' (chosen) | They are never the only copy, so they need no agreement, and a name that depends on the spans' state is all the invalidation there is |

A day has a table of hours for reports, and merged tallies for history. They add 0.07 bytes a sensor and window when radio is lossy. Districts'
tallies keep their half hours, so a node no longer caches the districts of all evicted spans, which was the last thing on its disk that grew.

The figures are worked out by the client, a day at a time, in about 30 s of CPU for the year. Nodes could share that, but they would need the
limits, and the counts of a day that a recut divides cannot be merged.

## What "measured" means

- *Only exact hours.* With 10% of readings lost, no hour is exact, and capture would be zero.
- *The published mean of hours with 75% of their readings.* That puts up to a quarter of estimates into a "measured" figure.
- *The readings that came* (chosen). Tallies gained two columns, which are zero when all is exact. A part-filled window still enters by the gateway's mean
  of it, since its own readings are not kept.

## Checks

| Check | Result |
|---|---|
| openair 2.19, its own `mydata`, PM10 in 2003 | Capture 98.74429, mean 37.00913, highest day 76.54166 and 59 days, as its `aqStats` to float32's precision |
| `dublin-noise`, ballymun, 2016 | Lden 66.91 and Lnight 58.12 from 8,260 hours, as noisemonitor |
| `aqi36` with its mask, on three real nodes: the 3,144 station-days that have all 24 true hours, and some masked | 2,452 were truly over 25 µg/m³. The report said at least 2,183 and at most 3,126. It decided 2,201 days, and none wrongly |
| The same days' means; their highest hours | The range held for 3,106 of 3,119; for 3,000 of 3,001 |

A mean's range is wide, since it takes every hour's error to go the same way: 68 to 213 µg/m³ for one Beijing station's year, at 71% capture.

## Wrong guesses

- *openair's days are local.* With a zone that has summer time, its highest day was 68.79 and ours 69.41. Its answer was the same as with a fixed offset, where we agree.
- *A cell's table can simply call the hours before the cell unknown.* With spans of over an hour, those hid the earlier cell's real ones. The first test had spans of one hour.
- *A report may replace files of its own names.* A model testing as a user wrote one into the folder that had its `sensors.csv`.
- *The bound of the highest hour is the highest of the bounds.* Among 24 level estimates, one of them passes its 95% bound nearly half the time. The hours that may be the highest now share the misses.
