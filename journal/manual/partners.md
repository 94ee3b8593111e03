# Detail behind docs/partners.md

These passages give in full what [the manual's page](../../docs/partners.md) shortens or leaves out.

This page adds a reference station and a PurpleAir network to a site that [already runs](../../docs/connect.md). The site must have
[finished its upgrade](../../docs/upgrades.md) to 0.4.

## 1. List them

Add the partners' rows to your whole list, under a gateway of their own. Your other rows leave the new columns empty, or `NA` or `NULL`.

| Column | Values | Meaning |
|---|---|---|
| `role` | `member`, the default | It counts in its district |
| | `evidence` | It has its own results, and its samples inform estimates. It is in no district's mean, and cannot make a district partial or end its `dark`. Each district needs a member, and no rule watches a kind that it has only as evidence |
| `reading_period_s` | 1 to 86400 | The seconds between its readings, by which it is overdue. Without it, they are learned |
| `reading_type` | `sample`, the default | A reading is the value at its stamp |
| | `mean_start`, `mean_end` | A reading is the mean over the period that starts, or ends, at its stamp. Ask the partner which |
| `calibration_humidity` | A number | The value is `gain × reading + offset + calibration_humidity × humidity`. The figures above are the US EPA's for PurpleAir's `pm2.5_cf_1`, below heavy smoke |

A later `apply` can change any of these. Earlier windows keep what they had, so a new sensor takes no reading that ended
before it was listed. A mean that runs across a change of its period or type gets 422 and is kept in `uncounted.csv`, as is a stamp that
may be such a mean's. To avoid that, time the edit with `--in-seconds` for an edge of both periods. In a list that names no period, evidence or mean, a column `role` or `reading_type` is taken to mean
something else, and is not used.

## 3. Read them

`GET /v1/sensors/station/history?step=hour` then gives the hour from 12:00 as `exact`, under a higher version than before.
So do exports, SQL and reports, and the map shows the newest such hour. `/v1/sensors`, the SQL view `sensors` and exports
have the columns `role`, `reading_period_s` and `reading_type`. An export gives each row those of its start.

A recording's `sensors.csv` takes those three columns too. `vicinal load` goes by the site's list of that time, with its
calibrations. On 39 days of a real PurpleAir's ten-minute means, the correction above takes the days over 25 µg/m³ from 17 to 6.
`vicinal feed` goes by the site's list too. It shifts the times, so each mean becomes that of the last whole period before its shifted end.

## How means count

A mean's period may be a multiple of the site's period that divides its window. Such a mean simply makes its part of the
window exact. Any other period must be a whole number of windows that divides an hour, and then:

- **The sensor's windows stay estimates,** from other sensors. Its means widen their bounds and its district's, but move no estimate. So such a
  `member` keeps its district partial, and can hold back an all-clear, but opens no alert.
- An hour or a day is exact once all its means are in. With three quarters of them it is partial, and with fewer unknown.
  Until the first has come, it goes by its windows. So do `view=first`, and any period that would cut through a mean, such as a
  rolling hour, or an hourly mean's hour in a zone that is half an hour off UTC.

Any mean's stamp must be at a whole period of UTC, to within a sixtieth of the period, and the period must have ended.
Otherwise it gets 422 and a notice. It may come late, in any order and many times. As with
[any reading](../../docs/gateway.md#how-readings-count), a second value for one period is refused, and the first is partial from then on.
But from level 4 on, a mean that came before its period's end may have been running, so it gives way to one that comes after, and goes to `uncounted.csv`.

## When the humidity is missing

A corrected sensor needs the kind `humidity` under the same id, gateway and district. A reading whose window or period has
no humidity is corrected as at 50%. It is partial, with a bound that holds for any humidity, until that comes.

## What needs a new gateway

Roles, periods and calibrations work through gateways of any release, though those of 0.3.3 and earlier still learn
periods for themselves. Means and `[sources]` need 0.4. An older gateway keeps its last list if the new one gives it
means, and `vicinal status` asks for its upgrade. Until then the nodes leave out its means of several windows, but take shorter ones for samples. `vicinal export` must be of 0.4 too.
