# Alerts: details

The reasons, workings and rare cases behind [the manual's page](../../docs/alerts.md).

## Settings

Posts follow the node's `http_proxy`, `https_proxy` and `no_proxy`, whose ranges, such as `10.0.0.0/8`, apply to receivers given by IP address. A proxy on another machine is never used for loopback.

| In a rule | Meaning | Default |
|---|---|---|
| `hours`, `daily`, `days`, `time_zone`, `advice` | Local hours, days in a row, and the city's own words. See [heat plans](../../docs/heat.md#rules) | None |

Times are at most a day, and are rounded up to whole windows. After a start or a change, a node reads 1,440 windows of history
at once, and the rest between windows, which takes about 7 s for a day. A longer average is `undecided` until then.

The default rules are `heat` at 35 °C and `extreme-heat` at 40 °C, held for five minutes, and
`smoke` at 55.5 µg/m³ and `dense-smoke` at 125.5 µg/m³, held for one. The second of each pair is severe. The
heat rules use air temperature, so replace them with your city's [heat plan](../../docs/heat.md). The smoke thresholds are
where the US AQI's Unhealthy and Very Unhealthy bands begin.

## Verdicts

A verdict is `over` or `under` when the bound of the [screened](../../docs/results.md#suspect-sensors) average lies wholly on that
side, and otherwise `undecided`. A fault and a hazard can give the same readings, so where the evidence disagrees, the bound
covers both explanations. A **slow** sensor is one that sends much less often than once a window, and the others are **quick**.

| The evidence | Verdict | Who is told |
|---|---|---|
| The same among slow sensors, with each suspect weighted by its share of the readings in the average | Not `under` | A `suspect` notice |
| Most readings are older than the average, and the newer ones are over | Not `under` | A warning, with a `probability` of at least 0.5, unless there is a notice |
| It is over only by one sensor that stands apart, even a microphone, or one amid silent sensors | Not `over` | A warning |
| It is over only by quick sensors that slow ones' last readings would outvote | Not `over` until their next round | A warning |
| It is over only because whole gateways jumped, one after another, while other gateways' sensors among them did not | Not `over` until sound gateways nearby agree | A warning or a notice |

`probability` leaves the suspects out, so a sensor that is known to be broken raises no warning. A slow sensor at a hot spot
can warn with each of its readings: an `average_s` as long as the sensors' period ends that. If all the sensors of an isolated
gateway jump, that is taken as real, until another gateway jumps the same way. Where slow gateways send in turn, a jump is judged once its neighbours have sent again.

A [daily rule](../../docs/heat.md#rules) leaves the same room for the suspects of each of its hours, even once they have recovered. So suspects that decide a day raise a notice
and hold an alert open for as long as that day counts. Muting or retiring one takes its room out of past hours at once.

- Missing windows widen the bound, even if the gateways report other kinds. The verdict is never `under` if over a quarter
  of the average, and over 30 s, is missing. If over a quarter and over 10 minutes is missing, there is no average.
- Sensors that are much slower than the windows are judged by their readings, once three quarters of them have one
  within the average. Each sensor counts once, however often it sends. Where the district's own results agree with
  them and have the narrower bound, that bound is used.
- If all readings come up to 30 s late, the average ends with the last window that has arrived, unless newer estimates
  make a hazard 75% likely.

## Exercises

Readings that are marked as made up, and all those of a site that is `simulated`, are averaged apart from real ones. Their
verdicts and alerts are `simulated` for good.

- A district's kind that has any real reading is judged by its real readings alone. So is one whose estimates would rest on
  a neighbour's made-up readings.

## Life of an alert

| Event | When |
|---|---|
| `warning_ended` | The chance has been lower for a minute, or for `clear_s` if that is shorter or the warning keeps returning. Among slow sensors that are on time, a reading must have come since it fell |
| `cleared` | The district has had sound readings, and has been under at 99% confidence, for `clear_s`. Suspects that would lift it over hold it open until they recover or are muted. Those that turned suspect during the alert do so even if they fall silent or drop to zero |
| `withdrawn` | At once when its rule or district is removed, its threshold is eased, its `kind`, `average_s`, `below`, hours or days change, or its `hours` end. Also at [a place that too few sensors vouch for](../../docs/places.md#alerts), and after a fault in which nodes went on without knowing of the alert, and did not raise the same hazard again. This is no all-clear |
| `replaced` | A fault raised one hazard under two ids. `replaced_by` names the one that goes on, and this one is closed once there are 30 s of windows in a row. This is no all-clear |
| `notice`, `notice_ended` | The built-in rule `suspect`: suspects alone make the district over, keep it from being under, or hold its alert open. It lasts while they read so and the district has no value. It names up to 20 sensors, and is not in CAP |
| `correction` | Late data changed the verdicts of a past spell, by the rules of its time. It comes with the next window once that spell's data has stopped for 30 s, or every 10 minutes while a backlog drains. It opens and clears nothing. A hazard in a missed window is told once that is filled in |

A sensor is overdue after one and a half of its own periods, so slow sensors that are on time are not dark. Until a sensor has shown its
pace, it is given its `reading_period_s`. With none, it is given an hour if it has been heard once, or if those around it are slow.

A cell that has stopped can raise nothing, so the other nodes raise `dark` for its districts once its next window is a minute
overdue, and clear it when it publishes again. A majority of the registrars, or of all nodes, must find that. Without
one, and at [level 1](../../docs/upgrades.md), only the [watchdog](../../docs/alerts.md#alertmanager) tells. In Alertmanager such an alert also has the label `cell`.
If the district was dark already, it is `replaced_by` that alert, and is sent only to receivers that may lack that one.

On windows of up to a minute, an ending is listed and sent one window after its time, once the next block has built on it.
Until then the alert is open and `clearing`. On longer windows it comes at once.

After the nodes have missed windows, warnings and alerts go on at once. A missed window counts toward `duration_s` as
soon as its gateways' reports show it to be over. So gateways send a gap's newest 30 windows first, and the next window waits up to 4 s for them. Without them, the count starts after the gap.
Endings and corrections wait until there are 30 s of windows in a row, or two windows if each is over a minute. Until then
a new alert is `provisional`: a window that is still being decided may move its opening.

Each record has a `version`. It rises whenever `type`, `state`, `opened`, `closed` or `replaced_by` changes, and with each window while
the record is open, since its `latest` verdict changes. Versions are not consecutive: keep the record with the highest. While a district is `unavailable`, a node lists
the alerts that are open in the newest block that it has seen or holds, marked `unconfirmed`. Another node may have told you more.
After missed windows, a district is `incomplete` until those have been found or filled in, since a node that is away may have told
an alert or an ending in them. Its open alerts from before then are `unconfirmed` meanwhile.
A `replaced` alert's ending may be dated back, as is one from [retracted](../../docs/clocks.md#retractions) windows, so it also has `issued`, the time at which that was recorded. Paging goes by that time.

An `id` is never used again, even after a disk is lost. Alerts that only a node that is down holds are listed again when
it returns. Late data for the time before a recut is corrected for as long as the nodes that hold it are running.
Blocks carry which past hours have been checked, and a new builder or cell checks all the others, the newest first.
A district that was removed or renamed is corrected under its old name. For that, a recut leaves it in a cell until `lateness_days` have passed.
If all its cell's districts and gateways go, the old cell's nodes send the correction. `/v1/alerts` then lacks it, and `vicinal status` names it for a day.
Below [level 3](../../docs/upgrades.md), `apply` refuses a recut that drops a district, unless it replaces nodes.

Readings from before a site began are late data. They open nothing, and a hazard in them is told as a correction.

## Reading

| Request | Answer |
|---|---|
| `GET /v1/alerts` | `open` alerts, `warnings`, `notices`, and `past` ones with corrections, newest first. It takes `state` (`all`, `open`, `past`), `district`, `rule`, `from`, `to` and `limit` (100, or up to 1,000). Pass `next` as `to` for the next page. An unknown rule or district is a 404 |

Only `clear: true` is an all-clear. It needs every current verdict to be under at 99% confidence on sound readings, even if the suspects
are right, as each verdict's own `clear` shows. A `cleared` alert, its delivery and a corrected verdict go by the same test. A rule that is `off`
must pass it too, so ask for one `rule` if a night's limit should not count by day. Removing a rule never gives an all-clear. `undecided` names the districts that are not surely under, `stale` those that
have had no verdict for a minute, or whose newest is over a minute ahead of the node's clock, and `unavailable` those that cannot be confirmed. A past record that cannot be read makes its district so, unless you ask for `state=open`. An alert's `steps` say what was known at its events, and
`latest` is its newest verdict. That is null once it has ended, and in a message about a step that another has followed.

In CAP, the first message of an alert is an `Alert`, whether it is the warning or the opening. Later ones are each an
`Update`, with `AllClear` for a clearing, except that a withdrawal is a `Cancel`. A replaced alert's last `Update` names both ids in `incidents`.
A warning is `Possible` or `Likely`, an estimate is never `Observed`, and made-up readings make an `Exercise`. A place's
area is a circle of 100 m, and what CAP forbids in its id is percent-encoded. After `sender` changes, updates refer to earlier messages under both names.

While a cell cannot be confirmed, the feed goes on with the others. For the cell's districts it keeps the alerts that the node
last saw, and has no `AllClear`. A last entry, which is no CAP message, names them in its `category` elements.
`partial=false` asks for a 503 instead.

## Alertmanager

A node whose block may be out of date posts it only once two replicas, which may include itself, have confirmed it. A replica that has restarted counts once it has caught up, or for later blocks. So with no majority nothing is refreshed,
an Alertmanager that restarts then has no open alerts, and the watchdog stops. A restored node, or a rebuilt cell's heir, reads what is firing
under its `sender`, and resolves what began after its backup once that district is under.

A request has up to 64 kB, and less if a proxy refuses that. An alert that is too large by itself goes without its `advice`.

## Webhooks

- Up to 256 are in flight at once, one for each rule and district.
- A new webhook gets the open alerts first, and then those that ended in the last hour. So does every webhook after all
  nodes are restored. An open alert's end may have been sent before the restore, so its opening then has a new `key` and
  `restated: true`. It is open, even if you hold a higher `version` from before the restore. A node that no peer answers
  waits 30 s before it restates one, since they may have told it.
- Restored nodes know nothing of alerts that began after their backup, and empty ones that wait for `apply` know of none. So unless a node kept its disk, each district gets one
  `restored` message, with `district` and the ids that are `open` in place of `alert`. End every other warning, alert and notice
  of that district that began by its `time`. This is no all-clear. An alert stays among the `open` until you have its ending.
- A [rebuilt](../../docs/healing.md#two-replicas-lost-for-good) cell's districts get `restored` too, and their earlier open alerts are restated while the hazard is likely.
- A new node asks the running ones how far back a webhook still lacks messages, and sends from there.
