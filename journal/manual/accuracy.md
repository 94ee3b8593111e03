# Detail behind docs/accuracy.md

These passages give in full what [the manual's page](../../docs/accuracy.md) shortens or leaves out.

This page says how often bounds hold, how sharp they are, and how often alerts are right. All figures are of results as
first published, on synthetic cities unless stated. Run the commands from the repository's root, after
`pip install -c constraints.txt -e '.[benchmarks]'`.

## The scoreboard

It runs on fixed seeds, and a change to bounds or screening comes with its figures. Those of 0.4.0.dev2 are in brackets.
Scores are geometric means of the 95% [interval score](../../docs/replay.md#vicinal-score), over that release's.

| Part | Runs | Hold over all estimates, from 0.5 to 0.99 | For each kind and scope | Districts' score | Sensors' score |
|---|---|---|---|---|---|
| `campaign`: its first round, of 200 gateways | 33 | 33 (33) | 31 (31) | 0.82 | 0.95 |
| `unseen`: [a stated event](../../docs/guarantees.md#what-an-unseen-source-can-do), in towns of one kind | 112 | 112 (112) | 112 (112) | 0.88 | 0.95 |
| `worst`: the stated source, where it adds most to a district | 60 | 60 (60) | 60 (60) | 0.93 | 1.02 |
| `stories`: habits, steps, hot spots, strangers and fires of up to 8 times the stated strength | 100 | 100 (99) | | | 1.01 |
| `real`: [three recordings](../../docs/accuracy.md#real-data) | 4 | 4 (4) | 4 (4) | 0.86 | 0.98 |

The two runs that miss for a kind and scope have fires of triple strength. In 12 runs of [alerts](../../docs/accuracy.md#alerts) with 358 minutes over, 19 (19) were missed, 5.0 (4.8) were false, and no all-clear was false.
Of 609 minutes of clean air in an outage, 40 (109) were undecided for `smoke`.

In 30 minutes, four adjacent gateways that send ten times their dust give 0 (19) of false warning, and a third of the thermometers in the sun 1 (21).
With a third of the dust sensors at their floor, a real alert comes 0.1 minutes late.

## How often bounds hold

```sh
python -m benchmarks.accuracy.campaign runs --seed 3500000    # 6 core-hours; --shard 1/4 spreads it over machines
python -m benchmarks.accuracy.coverage runs
```

The campaign has 330 runs of cities of 60 to 800 gateways. They come from three generators: [`synth`](../../docs/recordings.md#synthetic-cities),
`varied` with random physics, and `heldout` with turbulent air and single vehicles. The bounds' constants were fitted on
other seeds of all three. The table counts the runs whose coverage is within 2 points of each of 0.8, 0.9, 0.95 and
0.99, and over all estimates from 0.5 too. [The journal](../coverage-runs.md) has every run, and says which code made it. Figures from here on are of 0.4.0.dev2, unless they name another release or are of national networks.

| Scenario | Runs | Over all estimates | Districts alone | Each kind and scope |
|---|---|---|---|---|
| No fire | 230 | 230 | 230 | 230 |
| A fire upwind of the outage | 40 | 40 | 40 | 40 |
| A fire in the outage or at its edge | 60 | 60 | 60 | 59 |
| Those of the fires that have triple strength | 15 | 15 | 15 | 14 |

[The promise](../../docs/guarantees.md) is about all estimates, and `vicinal score` tests the stricter last column. Over all runs,
bounds hold more often than asked. These ranges are over kinds:

| Results | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
|---|---|---|---|---|---|
| Sensors | 95–98% | 98–99% | 99.2–99.7% | 99.9–100% | 0.8–1.0% |
| Districts | 99.1–99.8% | 99.6–99.9% | 99.8–100% | 100% | 1.1–1.2% |

**National networks.** The campaign also has 100 runs of 300 to 12,000 slow devices, with windows of 10, 60 and 300 s. Some have heavy-tailed offsets, a quarter never heard, or only ten windows.
With `--generator national --seed 7750000`, all held over all estimates, and for each kind and scope. Sensors' 95% bounds held 99%, and 0.2% were unknown.
Room that the stated source could use is 78 to 92% of districts' PM2.5 score (`python -m benchmarks.accuracy.national_room`).

When a substation takes out 60 of 800 gateways, under 0.2% of their sensors' results are unknown.

The figures in the rest of this section are of releases 0.3.1 to 0.3.3, whose room differed.

All 36 runs of street noise with one or three sensors to a gateway held, for each scope too (`python -m benchmarks.accuracy.streets FOLDER --rounds 3`).

**Lost readings.** In 64 runs with 1% to 40% of readings lost in bursts, 95% bounds held 98% of the time for sensors and
99% for districts, and no run fell over 2 points short (`python benchmarks/gateway/imputation.py --seeds 200 203`). With
60-second windows (`--window 60`) one run did, for its districts' PM2.5, and 99% bounds on a district's noise held at least 98% of the time.

**Other kinds.** All 24 runs held for sensors and for districts in towns of humidity, PM10, NO₂, ozone, three kinds that
a site defines, or PM2.5 at its floor (`python -m benchmarks.accuracy.kinds FOLDER --seed 15100 --rounds 1`). The bounds were not
fitted to those. With gusts of dust in a large outage, up to a third of the PM10 results were unknown.

**Slow sensors.** In 32 networks of 16 to 100 sensors that each send once in 30 s to 5 minutes on a 10 s site, bounds
held in every run, for sensors and for districts (`python -m benchmarks.accuracy.turns`). From 12% to 21% of the results
were unknown.

**Longer periods.** `python -m benchmarks.accuracy.averages FOLDER --gateways 80 --rounds 1` runs 12 outages of nearly three
hours on all three generators. Averages of five minutes and of an hour held in all of them, for each kind and scope, on 0.3.3.
Three were repeated with today's wider room (`--shard 3/4`), and held too.

Before 0.3.0, days and the NowCast (`--hours 25 --gateways 24 --rounds 2 --seed 14100`) held over all estimates in 24 of 24 runs. For each kind and scope the NowCast held in 24, and days in 22.

## The likely range

In the runs of the campaign's first round (`--rounds 1`) that have no fire, their interval score is this share of inverse distance's
(`python -m benchmarks.accuracy.sharpness --likely`):

| Inverse distance gets, with hindsight | Sensors | Districts |
|---|---|---|
| Its best width in each scenario | 0.95 | 0.93 |
| The same, on `synth` alone | 1.02 | 1.04 |
| The width that gives equal coverage, over all three generators | 0.89 | 0.82 |

## How wide they are

These are the median widths of sensors' 95% bounds in a large outage, from `python -m benchmarks.accuracy.evidence --seed 3511000` on 0.4.0.dev1.
While only a few sensors are silent, each has [room for a whole source](../../docs/estimator.md#room-for-an-unseen-source).

`python -m benchmarks.accuracy.fronts FOLDER --rounds 16` runs 48 fronts, and the same weather without them. The table
is of the half minute after a front passes a silent sensor, in the runs where it raised the errors by half or more.

| Kind | Runs | Errors grew by | Bounds grew by | 95% bounds held |
|---|---|---|---|---|
| Temperature | 37 | × 2.8 | × 3.5 | 99.4% |
| PM2.5 | 15 | × 2.5 | × 1.5 | 98.5% |

No front raised the errors of noise by that much, and in the median run neither they nor the bounds changed. These fronts were
also measured before 0.3.0, without that minimum of room, with which bounds start wider and so grow by less.

## Against other methods

Each figure is the bound's 95% [interval score](../../docs/replay.md#vicinal-score) divided by the other method's, for districts and
then sensors, so under 1 means that Vicinal is better. They are geometric means over 12 windows of each of 14 runs. The
other method is refitted in every window, and its bounds are then scaled with hindsight. The table is of 0.4.0.dev1.
Those of 0.4.0.dev2 were 1.8 and 1.4 times as high, with the same means, and [today's](../../docs/accuracy.md#the-scoreboard) lie between.

GPBoost 1.8 takes 20 to 37 core-seconds to fit one window of 40,000 sensors
(`python -m benchmarks.accuracy.cost gpboost`), against [our 0.15](estimator.md#cost).

## Real data

`python -m benchmarks.accuracy.real FOLDER --seed 3530000` silences up to a third of the gateways in three public recordings, for 3 to
72 windows at a time. Each figure is the worse of two runs, for sensors and then districts. Scores are divided by those
of inverse distance, applied to the live sensors' values or to their changes, with its best width in hindsight.

A run in 5-minute windows has only about six outages, so that row varies. On [other seeds](../likely-range.md#what-it-misses), the likely range lost up to a third of such runs.

Among sensors that stand kilometres apart, [the room for a source](../../docs/estimator.md#room-for-an-unseen-source) is most of a
bound. A plain kind with `source = 0` does without it, and without the promise for an unseen source. In `intel-lab`, most of a bound is for [the sensors' habits](../../docs/estimator.md#what-a-sensor-has-of-its-own).

On AQI-36's standard test, which needs the whole recording, the mean absolute error from past data alone is 10.90 µg/m³, against 21.09
for the last value, and under 0.1% are unknown. Over the whole year's mask, bounds held 99.8% and likely ranges 98%. All three recordings,
including that test, were seen during development, so [about 0.5 µg/m³ of that gain](../estimator-pairs.md#under-11) may not carry over to other data.

## Places

`python -m benchmarks.accuracy.places --seed 3550000` takes sensors off the list, and judges [places](../../docs/places.md) by what those sensors read. The real rows are of
`--real FOLDER --direct --hidings 17`, with `--part early --seed 3440000` and with `--part late --seed 2440000`, which takes the readings as they are, with no outage. Scores are
of places among live sensors, over those of local kriging whose variogram and width are chosen with hindsight. Ranges are over generators or parts.

| Network | Runs that held, from 0.5 to 0.99 | Held at 0.95 | Unknown | Score over kriging's |
|---|---|---|---|---|
| Synthetic cities | 32 of 32 | 97% | 0.3% | Temperature 1.02–1.03, PM2.5 0.85–0.97, noise 0.89–1.02 |
| `aqi36` | 204 of 204 | 99% | 1%, and 31% at worst | 1.09–1.17, and [1.31](../places.md#hot-spots) on a later sample with today's room for hot spots |
| `intel-lab`, in either window | 204 of 204 | 99.7% | None | 1.4–1.6 |
| `dublin-noise` | 203 of 203 | 100% | 2%, counting one more run that was all unknown | 2.9–3.0 |

These figures lack the later [room for hot spots that no sensor shows](../../docs/places.md#what-the-bound-allows-for), which widens the three small networks' bounds. A spot's own offset lasts, so up to one place in twenty can lie outside its 95% bound for most of the time.

## Alerts

Of Vicinal's 28 false minutes, 17 are alerts that stayed open until an all-clear was sure.

## Suspect sensors

Most of the misses are faults that are smaller than the kind's margin. Of the 1.17 million real readings above, 53 are
flagged.
