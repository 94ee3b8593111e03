# Outages: details

The reasons, workings and rare cases behind [the manual's page](../../docs/outages.md).

| Question | Rule |
|---|---|
| When does it count? | Once a gateway has sent no report for 40 s, and for at least two windows. One whose reports only come late is not out, and windows that the nodes filled in afterwards do not begin a silence |
| When is it over? | Once each of its gateways has reported for as long. It is dated from the first silent window to the first reported one |
| Which gateways belong together? | Those with no third gateway between them, that were silent together and fell silent within 30 minutes of each other |
| What if two outages grow together? | The younger ends as `merged`, and its gateways go on in the older |
| How long is it kept? | Until `retention_days`, so it outlasts `window_days`. Late data replaces the estimates, but not this record |

## The order of repair

Each next gateway is the one that should narrow the districts' 95% bounds the most, or the first by id of those within 5% of that. Its `gain` is the share of their
summed width that it takes away, averaged over the kinds. `settles` lists the districts' undecided verdicts that should be decided
once it and those before it are back. An open outage's order follows from the newest window, so it changes as gateways return.
A past outage keeps the order of its peak: the last window in which most of its gateways were out, as first published. It has that order for as long as that window is kept.

That is 94% of the best gain on average, 91% with 800 gateways, and 52% in the worst run. The order's own `gain`s predicted 46%. They
overstate most when a front or a plume crosses the outage. The longest ranking took 0.3 core-seconds on an AMD EPYC.

## What if

The site must be running. A node runs the real estimator on a copy of each cell's model, without those gateways' data,
for a window of the last minute or so. So the bounds, verdicts and order come from the same code as a real outage's. The outage is cut to half
the length of the model's history if it is longer, and `silent_s` gives the length that was used.

Against really killing the gateways in 12 replays, its widths were 1.00 times the real ones at the median, and 0.60 to 1.19 times for
nine rows in ten (`python -m benchmarks.outages.whatif --seed 12000`). Rules go by rolling averages and by 99% for an all-clear, so their verdicts can differ.

## Reading

`GET /v1/outages` answers `{"as_of", "unavailable", "open", "past", "next"}`, and `GET /v1/outages/{id}` gives one.
`/openapi.json` describes each field.

| Parameter | Meaning | Default |
|---|---|---|
| `district` | Only those with sensors there | All |
| `from`, `to` | Past ones that ended in [from, to). `next` is the `to` of the next page | The last 30 days |
| `limit` | Past ones on a page, up to 1,000. A page ends early if ranking it takes over 5 s | 100 |
| `at` | As it was known then | Now |

While a cell cannot be confirmed, its districts are in `unavailable`, and an outage that may reach into them is not
`complete`. A list gives a lone gateway no `gain`, so ask for its outage singly. A node that is too busy to rank leaves `rank` null.
An answer reads up to 1,000 pages of each cell's record. A page holds a day, or 64 ended silences.

## Receivers

If the nodes no longer have an outage that was told, as after a restore, it is resolved at Alertmanager. A webhook gets its
`outage_ended`, whose `outage` has only the `id` and the `state` `withdrawn`. After a restore or rebuild no node may know that id, so
a webhook also gets one `outages_restored`, with the ids that are `open` in place of `outage`. End every other outage that began by
its `time`. An outage from before that the nodes still have is told again, under new keys. A gateway that is still silent is in that, or in a new one.

## The order of repair, measured

In 36 replays of cities with 100 to 800 gateways, repairing the first tenth of the silent ones in this order took away 41% of the width. The best order took 44%,
and a random one 21% (`python -m benchmarks.outages.order --seed 11000`). The worst run had 52% of the best gain, and `gain` overstates most when a front or a plume crosses the outage.

## What-if, measured

In 12 replays, nine in ten widths were 0.60 to 1.19 times those of a real outage (`python -m benchmarks.outages.whatif --seed 12000`).
