# Detail behind docs/recordings.md

These passages give in full what [the manual's page](../../docs/recordings.md) shortens or leaves out.

A recording is a folder that stands in for a city in `vicinal replay`, `score`, `feed` and `load`. Make one with
`vicinal import`, with `vicinal synth`, or by hand. Only the first two files are required.

If an outage's `late` is `true`, `yes` or `1`, its data arrives at `end`. If it is `false`, `no`, `0` or empty, the data
is lost. A gateway's outage also takes the whole of any window that closes during it.

## How tables may be written

- **Text** is UTF-8, gzipped or not, and separated by commas, semicolons, tabs or bars. Title rows, extra columns and headings such as
  `Sensor ID` are fine. A pipe is read as CSV. A quote that is left open, and so takes in later rows, is refused.
- **Ids** are text of up to 200 bytes, so `007` is not `7`. Ids that a spreadsheet has mangled, such as `1.23457E+14` or
  `#N/A`, are refused. So are two spellings of one gateway or district.
- **Times** are ISO 8601, `2025/6/16 9:00`, Unix time in any unit, or Parquet timestamps. `24:00` ends a day. No zone means UTC. Day-first
  and month-first dates are refused, since they look alike. So are `10.30`, spans such as `10:00-11:00`, and a column of
  dates run together such as `2025061610` or `1806161000`. Daily times such as `2025-06-16 00:00-05:00` look like
  spans too, so put a `T` for the space.
- **Numbers** may have a decimal point or comma, but no thousands separator or unit. One that reads both ways, such as
  `1.250` in a column with `12,5`, is refused. An empty value, `NaN` or `#N/A`
  counts as missing.
- **Positions** are in degrees, and `0,0` is refused.

## Importing published data

Name the column of each kind with `--temperature`, `--pm25`, `--noise`, `--humidity`, `--pm10`, `--no2` or `--ozone`.
The command prints what it converted, assumed or left out, and a `replay` command that suits the data.

| Option | Meaning |
|---|---|
| `--time`, `--id`, `--lat`, `--lon` | Column names, by default `time`, `sensor_id`, `lat` and `lon`. Repeat `--time` to join a date and an hour with a space, or `--id` to join parts with hyphens |
| `--gateway`, `--district` | Column names. By default each device is its own gateway, or with `--hubs` has none, in the one district `city` |
| `--where COLUMN=VALUE` | Takes only such rows. Repeated for one column, it takes any of those values |
| `--id-in-name REGEX` | Finds the id in the file's name |
| `--position LAT,LON`, `--positions FILE` | Places the only device, or several from a table of `sensor_id, lat, lon` |
| `--unit KIND=UNIT` | The unit where the file states none. `--fahrenheit` and `--celsius` are short for temperature's, which is required if most are over 50 |
| `--decimal-comma` | `12,1` is one number. If other columns have decimal points, it may otherwise be a number and a quality code |
| `--timezone NAME` | For times with no offset, unless their heading has one, such as `GMT-05:00`. Those that a clock change repeats or skips count as missing |
| `--time-format PATTERN` | A `strptime` pattern, such as `%d/%m/%Y %H:%M`. It needs a year, and `%Z` takes only UTC or GMT. `%s` is Unix time |
| `--shift SECONDS` | Added to every time. For `replay`, use `-3600` for hourly values that are stamped at their end. `load` needs none where the site's list says `mean_end`, and refuses that one |

A unit is converted or refused if it stands in the readings' heading, as in `O3 (ppm)`, in the row above or below that, in a column such as
`unit`, `o3_units` or WeeWX's `usUnits`, or in a title such as `Units,ppb`. Of several columns called `unit`, the next after the readings
applies, unless each stands before its readings.

Otherwise a reading is taken in its kind's unit, and a time with no offset as UTC. But if the file's name, a title, another heading or
a cell hints at another unit or zone, the file is refused until `--unit` or `--timezone` says which it is. So is one that has dates,
and their time of day or its AM and PM in a column that `--time` does not name. Only known words are hints, in a column's first 5,000 different texts, so give both options where you can.

Kinds may share a column of values, if a column such as `parameter` or `unit`, or an id such as `sensor.hall_humidity`, tells their
rows apart. Rows of another quantity are refused, in whichever file they are.

A device keeps its id, however many kinds it has. One that moves by more than 0.002°, or
to another district, is refused. Conflicting readings count as missing, and a file with over 1% of them is refused.

## Synthetic cities

| Scenario | What happens |
|---|---|
| `calm` | Nothing fails |
| `substation` | The outage alone |
| `front` | A weather front crosses the outage |
| `scattered` | Instead of the outage, 5% of the gateways fail all over the city |
| `radio` | Instead of the outage, readings are lost in bursts (phase `loss`), and gateways come and go (`flapping`) |
| `blackout` | Half the city is silent for most of an hour |
| `upwind`, `inside` | A fire starts just upwind of the outage, or in its middle |
| `faulty` | A tenth of the live sensors around the outage freeze, stick or spike |
| `cold` | The outage begins 30 s after the first reading |
| `long` | The outage takes most of four hours |
| `unseen` | Some sensors never report |
| `heat`, `smoke` | Over four hours, heat builds to about 40 °C, or PM2.5 to 50–90 µg/m³, and then clears |
| `gaussian` | The field is purely Gaussian, with a known covariance |
| `national` | No city, but a country of 100 counties with `--devices` of temperature and PM2.5. Each sends every 60 to 300 s and has its own offset and gain. 4% are offline at any time, and 2% are never heard. Replay it with `--period` equal to `--window` |

In Python, a scenario needs no files:

```python
from vicinal.core.timing import Timing
from vicinal.synth.scenarios import build

scenario = build("gaussian", gateways=40, minutes=10, seed=1)
mine = scenario.world.readings(scenario.city.members[0], scenario.start_s, 10)  # (sensors, seconds)
first = next(scenario.windows(Timing()))  # .window, .truth, .dropped
covariance = scenario.world.covariance(0, distance_m=300.0, lag_s=10.0, seconds=10)  # only in "gaussian"
```

## The scenarios

| Scenario | What happens |
|---|---|
| `calm` | Nothing fails |
| `substation` | The outage alone |
| `front` | A weather front crosses the outage |
| `scattered` | Instead, 5% of the gateways fail all over the city |
| `radio` | Instead, readings are lost in bursts, and gateways come and go |
| `blackout` | Half the city is silent for most of an hour |
| `upwind`, `inside` | A fire starts just upwind of the outage, or in its middle |
| `faulty` | A tenth of the live sensors around the outage freeze, stick or spike |
| `cold` | The outage begins 30 s after the first reading |
| `long` | The outage takes most of four hours |
| `unseen` | Some sensors never report |
| `heat`, `smoke` | Heat or PM2.5 builds over four hours, and then clears |
| `gaussian` | The field is purely Gaussian, with a known covariance |
| `national` | A country of 100 counties, whose `--devices` send every 60 to 300 s. Replay it with `--period` equal to `--window` |

## The remote district

From 16 gateways up, the
district `d-remote` lies 5 km beyond its edge.
