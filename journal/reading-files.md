# Files are counted, or refused by name

## The problem

`import`, `init` and the API each took a meaning from input that had two. Scripts by model testers showed ozone in ppm averaged
with µg/m³, a peak of `1.250` read as 1.25, `from=20270107` read as 1970, and a CAP alert sent 4,000 km away.

## Decisions

**Units.** Refusing every file with a foreign unit was simpler, but OpenAQ's and the EPA's files mix units by station, so it
would refuse the commonest sources. They are converted, gases at 20 °C, and `import` says so. An unknown unit is refused. One
`unit` column beside several kinds applies only to the kinds that it fits.

**Thousands.** Going by the separator fails: Sensor.Community writes semicolons with decimal points, and `47.123` is an ordinary
latitude. So a number that reads both ways goes by its own column, and failing that by the table's other numbers. It is refused if
those show the other mark. The evidence is kept across batches, since the telling cell may come a million rows later.

**Dates run together.** A column was taken for Unix time if it had up to 12 values or spanned under a minute. That was a guess,
and is gone: if every value reads as a date, `import` asks for `--time-format`, which now takes `%s`.

The API cannot do the same. Every Unix time from 2027-01-26 to 2027-06 begins with 1801 to 1812, and about one in seven of those
reads as YYMMDDhhmm, so the client's own requests would fail at random. It refuses a look-alike only if, as Unix time, it lies before 2001 or over a year
ahead. A recording's `outages.csv` keeps Unix times from 2001 to 2033 for the same reason.

**Boundaries.** Requiring most sensors inside would refuse real lists, where a district's station stands across the road. One
sensor within 500 m is enough. Rings are wound and cut at 180° when they are served, so stored boundaries need no migration.

**Calibration columns.** `gain` and `offset` are documented, so they stay. `Gain` as a GIS export has it may be an antenna's, and
`since` a date of installation. Ignoring them would lose a real calibration in silence, so they are refused, with both remedies.

**Parquet.** Without `BYTE_STREAM_SPLIT`, a replay of 2,000 sensors for six minutes grew from 1.35 to 1.48 MB, in the same time.
Spark 3.5.3 and fastparquet then read the results, alert levels and recordings with their defaults.

**After a second reading.** A model tester found units ignored in the middle of a heading, under other columns' names and in a
recording's own table, so they are now looked for by words. One sensor within 500 m also let neighbours' boundaries pass under
each other's ids. That is refused if a boundary lacks most of its own sensors, and holds most of another district's that is
likewise astray. [The check](checks/inputs-and-defaults.md) lists the rest.

## Tests that pinned a dropped rule

`test_unix_times_that_look_like_dates_by_chance_are_taken` is now `test_unix_times_are_taken_once_one_is_no_date_or_the_format_says_so`.
