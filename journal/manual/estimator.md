# Detail behind docs/estimator.md

These passages give in full what [the manual's page](../../docs/estimator.md) shortens or leaves out.

This page says how a silent sensor gets its mean and bound. [Accuracy](../../docs/accuracy.md) says how good they are. Distances
are measured in the network's own spacing, so any kind and window length works without tuning.

- **The everyday error** is measured, by hiding live sensors in holes like the real ones. [The likely range](#the-likely-range) is mostly this part.
- **The worst thing that nothing has ruled out** is [an unseen source or front](../../docs/estimator.md#room-for-an-unseen-source), [a step or an edge](../../docs/estimator.md#sharp-edges), or [a sensor's habit](../../docs/estimator.md#what-a-sensor-has-of-its-own).
  These do not add up. A bound has room for the greatest, and in an outage that is most of its width.

## One window

Each kind is modelled on its own, on the scale that its `transform` names. On the `root` scale, bounds lean upward and
the published mean is the middle of the distribution. A **cluster** is one gateway's sensors of a kind, or a piece of
the map if gateways are tiny or mingled.

1. `history` keeps each sensor's last 16,384 windows, in blocks that lengthen with age, and the level of one that has
   been silent for longer.
2. `covariance` and `fit` fit a space-time Gaussian model to that history, with drift for wind and fronts.
3. `kriging` conditions the silent clusters jointly on the live ones. It then predicts each sensor's change from 9
   clusters and 24 live sensors, in groups whose pasts are about as old. A district's variance comes from the joint covariance of its silent sensors.
4. `variance` scales the errors by each place's past, and by how badly the neighbours fit in this window. It adds
   more for a sensor that is heard only now and then, or has lately leapt to a new level, and for all if they take turns.
5. `intervals` hides live sensors in holes like the real ones, and takes the tails and skew of the bounds from its
   errors on them.
6. `intervals.witnesses` keeps each bound at least as wide as live sensors have moved apart since its sensor was heard,
   if that is more than they did before, as thermometers in sun and shade do. New suspects count too, for up to the kind's `margin`.
7. `plume`, `intervals.edges` and `intervals.lasting` add the second part.

A network of up to 80 sensors of a kind, with windows of 5 minutes or more, changes after a week to a Kalman filter on a
learned autoregression (`small_network`). It starts afresh if the kind's sensors change. If one of them is swapped, muted or found faulty,
it forgets that one, and is used again a week later. A network of up to 128 whose sensors each send once in three windows or more is conditioned
directly on its newest readings. A sensor that has moved by more than 10 m is learned afresh.

When a sensor's [calibration](../../docs/changes.md#sensors-and-gateways) changes, all that was learned of it is converted. Until it is heard again, its bound
also allows for a new device that goes on at the published level. It loses its past only if its next reading points to one. A sensor with a
`swapped_at` date loses its past at that date, and is unknown until its new device is heard.

## Sharp edges

Kriging blends the two sides of a sharp edge, but a silent sensor lies on one of them. So the estimator looks at the changes of the 40
nearest live clusters, and of the whole **rim** of the sensor's hole. The rim is the 12 live clusters nearest to each silent
one, and any with no live cluster in between.

If those changes range eight times as widely as before the outage, bounds at every confidence reach to where the sensor would be, had it
moved with the lowest or the highest cluster on the rim. From four times as widely they reach part of the way, and a change the
size of a front needs only twice.

If most clusters around have stepped within the same two minutes, the sensor may have stayed where it was, so bounds also reach its last
level. The step must exceed the usual range by the same factors. On windows of up to two minutes, `intervals.steps` also covers smaller ones:

| Step | A bound reaches back by |
|---|---|
| From about twice the clusters' greatest two-minute move before the outage | The step and the usual error, unless the town has taken it back. On the `root` scale a district's lower end has that error only beside a small step, so that smoke can open its alert |
| As small as the weather | The clusters' greatest two-minute move in the outage, up to three times the earlier one. A district's does so where under 33 to 67 sensors are silent for each district |
| Hidden by weather that goes the other way | The whole cell's greatest move beyond its trend, plus four deviations of such moves |

A kind with `source = 0` has only the first.

## What a sensor has of its own

These errors go one way for a whole outage, so bounds reach that far at every confidence. They move no mean.

| Sensor | Its bound, and its district's, reach |
|---|---|
| It has a habit, as in a park that cools each night | As far as its hourly means of the last eight days have stood from those of the sensors that are now live around it. They get there as fast as it has ever moved, or at once at the hour when it has moved before |
| It sends only [means](../../docs/partners.md#how-means-count) | Half as far again as any of its last one or two days' means lay from the sensors around |
| It was never heard | As far as heard sensors, suspects included, stand from their neighbours at that confidence, with a margin for chance. Where up to three such sensors could spoil the run (at 0.95, one among under 25 silent ones), also a third of the kind's `margin` beyond its usual error, and up to all of it if other sensors read so far off |

## Room for an unseen source

`plume.search` tries sources all over a hole, from 10 m to `source_width_m` wide, and with up to twice `source` as their peak, which
they reach in two minutes, or at once for decibels. Both are [settings](../../docs/deploy.md#kinds), and the width is a bell's standard deviation. A source is ruled out only if the live sensors nearest to it have risen too little
since the silence began, beside those further out. So the room grows with a hole's depth and age, and with any rise on its rim.

`source = 0` leaves no room. The rest is enough for a run to keep its coverage through
[one unseen event](../../docs/guarantees.md#what-an-unseen-source-can-do) at the worst place, at any confidence.

| Result | Room |
|---|---|
| A district | The most that any one source adds to it, and about half of its everyday error on top |
| A sensor | What each source adds to it, unless it is among the few that the source raises most. At 0.95, 6% of the silent sensors may miss, so each of up to 16 has the whole peak |
| An outage of up to 34 sensors, and less so up to 48 | Also room for a source that buildings keep from the live sensors: 0.55 of the peak, or all of a loud event |
| A slow sensor, between its readings | As in any silence. Its district has room for it only once it is overdue, or if under 100 sensors that stand far apart are silent |
| A suspect, in the screened view | As if it had been silent since it turned suspect. None if it is muted, or reads more than a source would add |
| A hole whose rim has risen by over the stated strength, beyond its habits | `plume.excess` takes the source to be five times that rise. Each sensor has room for at least the rise, and deep ones for the whole source. Decibels go by [sharp edges](../../docs/estimator.md#sharp-edges) alone |
| Silent sensors of a `linear` kind that lie outside the live ones | Also room on both sides for a front, in a network of 75 m or more. A district has it for the worst direction |

A plume that drifts with the wind can be longer than the stated source. So `plume.margin` also places 256 along the fitted wind, and
upper bounds allow for those that the rim points to. For a district, faint smoke counts four times. Smoke at the rim also leaves room for heat. Plumes are placed after 30 s of silence, in a network that is at least
500 m across, with sensors up to 1 km apart.

## The likely range

[The likely range](../../docs/results.md#the-likely-range) comes from the same steps, with no room for an unseen source or front, a habit, or a sensor that was never heard. It has less slack over
the hold-outs' errors, and keeps only part of the other allowances:

| Allowance | A sensor's likely range | A district's |
|---|---|---|
| A source that the rim points to | 0.4 | 0.25 |
| Live sensors that have moved apart (step 7) | 0.6 | 0.35 |
| Sharp edges | 1 | 0.5 |

## When it says unknown

- No sensor of its kind is live. A small network's Kalman filter goes on for a hundredth of the time that it has learned from, up
  to a day, while its bounds widen to all that each sensor has read. It leaves out a sensor that has been silent for ten times as long.
- Its whole part of the map is silent, and over 5 cluster spacings from a live sensor.
- It is over 20 cluster spacings from a live sensor. In the synthetic cities, a spacing is about 290 m.
- Its estimate is much worse than a guess from the city's spread, unless most live sensors sit at a floor or ceiling.
- Only one place has been live for longer than several were heard together.

A sensor whose past has been dropped or lost is unknown until it is heard. One that was never heard needs four places that
were, and eight gateways if its own was not. They must differ in what they read, and span more than its distance from them.
If most of a district's sensors were never heard, or over a tenth have no past or are cut off, its bound is the sum of theirs, with room
for the whole source. It is unknown if over a tenth are. Each unknown one may read a third of the kind's `margin` from the others, and have a source on it.

## Learning

A large cell refits each kind once a minute, and runs a hold-out every 40 s, or half as often with no lasting outage. One replica learns, and the others take its
parameters. If a node has no time to learn, its variances grow until they have doubled after 10 minutes, and then it
refits before it estimates.

To try a change on the estimator alone, run
`python -m benchmarks.estimator.trial front:11:200:20 --set methods.REFIT_S=20`.

## Cost

`python -m benchmarks.estimator.million` times each cell on an AMD EPYC, with 7.5% of the gateways dead in one patch.
Figures are medians of three runs, in core-seconds a window. They are of an earlier release, before `intervals.edges` and `intervals.steps`.
On a busy machine, 0.4.0.dev2 took 0.14 to estimate an outage's window of 40,000 sensors, and today's code about 0.85 times as long, with the C extension.

| Sensors | Estimating the darkest cell | In the outage's first window | A cell with no outage | All work, on three nodes | With 2.5% more gateways late |
|---|---|---|---|---|---|
| 40,000 (`--gateways 800`) | 0.08 | 0.11 | 0.02 | 0.15 | 0.24 |
| 1,000,000 | 0.45 | 0.67 | 0.03 | 2.7 | 4.9 |

## Fuller wording

Each kind has its own model of how readings vary in space and time, which the nodes keep refitting. To learn how wrong it usually is, they
hide live sensors in holes like the real ones, and compare their estimates with what those sensors read. The error is widened where the
neighbours fit badly in this window, or have moved apart, as thermometers in sun and shade do.

A fire may start in a hole. The estimator tries sources all over it, from 10 m to `source_width_m` wide and with up to twice `source` as their peak,
which they may reach at once. Both are [settings](../../docs/deploy.md#kinds), and the width is a bell's standard deviation.
A source is ruled out only if the nearest live sensors have risen too little. So the room grows with a hole's depth, and with any rise on its rim.
Among up to 34 silent sensors, a source may also have a flat top with that radius, and leave no trace on the rim.

The room is enough for a run to keep its coverage through [one unseen event](../../docs/guarantees.md#what-an-unseen-source-can-do) at the worst place, at any confidence.

- A district has room for the most that any one source adds to it.
- A sensor has room for what each source adds to it, unless it is among the few that the source raises most. At 0.95, 6% of the silent sensors may miss, so each of up to 16 has the whole peak.
- A slow sensor has room between its readings. Its district has room for it only once it is overdue, or if under 100 sensors that stand far apart are silent.
- A suspect has room in the screened view, unless it is muted or reads more than a source would add.
- Bounds widen further for a rim that shows a stronger source or a drifting plume, and for a front that could reach outlying sensors first.

A silent sensor lies on one side of a sharp edge, such as a front. If the changes around its hole range eight times as widely as before the outage, its bound reaches to where it would be, had it
moved with the lowest or the highest cluster on the rim. From four times as widely it reaches part of the way, and a change the size of a front needs only twice.

If most clusters around have stepped within the same two minutes, the sensor may have stayed where it was, so its bound also reaches its last level.
On windows of up to two minutes, it reaches back after smaller steps too. With `source = 0`, those must be about twice the greatest two-minute move before the outage.

These errors go one way for a whole outage, so bounds allow for them at every confidence.

| Sensor | Its bound, and its district's, reach |
|---|---|
| It has a habit, as in a park that cools each night | As far as its hourly means of the last eight days have stood from those of the live sensors around it |
| It sends only [means](../../docs/partners.md#how-means-count) | Half as far again as any of its last one or two days' means lay from the sensors around |
| It was never heard | As far as heard sensors stand from their neighbours at that confidence, with a margin |

In three made-up towns with 24 adjacent gateways dead, one surviving sensor on each cut the widest district's
bound to a third. One on every fourth gateway cut it to 0.6 for PM2.5 and 0.75 for temperature.

## The rules for unknown, in short

After two windows of silence, a sensor is [unknown](../../docs/results.md#why-a-result-is-unknown) if any of these holds:

- No sensor of its kind is live. A network of up to 80 sensors, with windows of 5 minutes or more and a week of history, goes on for up to a day.
- Its whole part of the map is silent, and over 5 cluster spacings from a live sensor.
- It is over 20 cluster spacings from a live sensor. In the synthetic cities, a spacing is about 290 m.
- Its estimate is much worse than a guess from the city's spread, unless most live sensors sit at a floor or ceiling.
- Only one place has been live for longer than several were heard together.

A sensor whose past has been lost is unknown until it is heard. One that was never heard needs four places that
were, and eight gateways if its own was not. They must differ in what they read, and span more than its distance from them. It is also unknown in an area where none was heard, if that reaches over 1.5 km from any that was.
A district is unknown if over a tenth of its sensors are.

## When a calibration changes

When its [calibration](../../docs/changes.md#sensors-and-gateways) changes, all that was learned of it is converted.
