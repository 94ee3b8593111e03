# Heat plans: details

The reasons, workings and rare cases behind [the manual's page](../../docs/heat.md).

A heat plan goes by how hot it feels, by the nights, and by days in a row. Toronto's heat warnings, for one, are for two days in a row with a
humidex of 40, or with highs of 31 °C and lows of 20 °C. This `alerts.toml` watches for each of those in every district. The advice is an example.

Send it with `vicinal apply SITE`. To try it on a past summer first, put it in a [recording](../../docs/recordings.md) and run `vicinal replay --alerts`.
A rule watches one kind, so "hot days and warm nights" is two alerts. Vicinal tells of what has happened, and forecasts nothing.

## Heat index and humidex

The kinds `heat_index` and `humidex`, in °C, are derived from `temperature` and `humidity` once a rule names them. An empty table
`[kinds.heat_index]`, in `site.toml` or a recording's `kinds.toml`, does the same. From that window on, each district with sensors of both
has them in every read, as do [places and points](../../docs/places.md). They have no sensors and no `sum`.

| | |
|---|---|
| Value | The formula at the district's average temperature and humidity in that window. Hours, days and rules average the windows' values |
| `heat_index` | The US National Weather Service's. It equals MetPy's with `mask_undefined=False`, so in cool air it is about the temperature |
| `humidex` | Environment Canada's. It equals thermofeel's, with thermofeel's dew point |
| `status` | `exact` if both kinds are, and `unknown` if either is. Its `version` rises whenever one of theirs does |
| Bound | The formula's whole range over both bounds, so it holds even if both errors lean the same way |

An all-clear needs readings of both kinds, so an alert stays open while a district's hygrometers are silent.

In 36 outages that were replayed on 0.4.0.dev1, in which humidity fell with the heat, rose with it or did neither, the districts' 95% bounds held in over 99.9% of windows in every run.
They were about three times as wide as those of temperature (`python -m benchmarks.heat`).

## Rules

| In a rule | Meaning |
|---|---|
| `hours` | Local hours, such as `"22:00-06:00"`. With `daily`, only those count, and they must be whole. Without it the verdict is `off` outside them, and an alert that is still open at their end is `withdrawn`. Only a value that is under is `clear` then. While an average reaches back before the hours, it is over only if its part within them is too |
| `days` | How many days in a row must be over, up to 7. The verdict's value is that of the mildest of them |
| `advice` | Up to 2,000 characters of plain text, given while a warning or an alert is open. It is `advice` in the API and in Alertmanager, `instruction` in CAP, part of a webhook's `text`, and on the map |

A daily verdict changes when a day's hours end, and stands until the next day's do. If one hour is enough to make a day over, as with
`highest`, the alert opens as soon as that hour closes. It clears only after a whole day that was surely under.

- An hour needs three quarters of its windows, and a day three quarters of its hours. Missing hours widen the day's bound. A day with fewer is
  unknown, unless one of its hours decides it. An unknown day neither opens an alert nor clears one, so a new site is `undecided` until it has had a day under, or enough days over.
- A new rule counts the days before it, as far as the nodes' disks have them, those from `vicinal load` too. It reads 720 past windows for each live one. A place's days count from when a rule first names it.
- A day has 23 or 25 hours when the clocks change. With no `hours`, `lowest` at 20 °C finds xclim's tropical nights, except that Vicinal counts exactly 20.0 as over.
- Windows must be at most an hour long. `vicinal whatif` and `/v1/exposure` leave daily rules out.

## Coverage of derived kinds

In 36 replayed outages on 0.4.0.dev1, the districts' 95% bounds
held in over 99.9% of windows (`python -m benchmarks.heat`).
