# The estimator's second stage

The problem: district scores were 1.15 times the best peer's, and coverage failed in cold starts and where a few lively
streets went dark. This file covers each sensor's baseline and variance, and the variance of a district's total.

## The measure

A scratch version of `experiments/sensors/outages.py`: five outages a run, at six ages, before calibration. One factor for each kind,
scope and shape of outage scales all runs' bounds to hold 97.5% of sensors and 98% of districts, so a variance that is wrong in
some runs costs score. *Need* is the factor that one outage needs to hold 90%, and *spread* the deviation of its logarithm
between outages. The kernel is fitted on a history with no outage.

The two generators' sensors turned out to be much alike, so I added *roads*: noise whose size differs severalfold
between gateways, and which a gateway's sensors partly share. I made it to show this weakness, so read its gain as an example.

Development used 80 runs and 16 with roads. These are 86 other runs, and 22 with roads, under one and the same first stage.

| New over old | Sensor MAE | Sensor score | District MAE | District score | Sensor spread | District spread |
|---|---|---|---|---|---|---|
| First generator | 0.986 | 0.988 | 0.984 | 0.958 | 0.075 to 0.079 | 0.227 to 0.244 |
| Varied generator | 0.992 | 0.986 | 0.993 | 0.989 | 0.095 to 0.093 | 0.317 to 0.313 |
| Roads | 0.996 | 0.914 | 0.993 | 0.894 | 0.161 to 0.112 | 0.318 to 0.276 |

On the development runs the district score had fallen by 6% and its spread from 0.284 to 0.253. **The smaller spread did not
carry over**, except with roads. Six windows of a few districts are few errors, so much of that spread is chance.

The work outside the first stage took 42, 43 and 53 ms a window with 60 of 800 gateways dark, against 39, 39 and 66 ms before.
With half the city dark it took 164–208 ms, against 151–240 ms. The machine was busy. A first version added about 23 ms, which came
back by building each pair's covariance once and choosing the rim with one query.

## How much there was to gain

I expected tens of percent. Two probes said otherwise, and saved a redesign.

- One dense solve over every target, rim sensor and interval, under the same fitted kernel, lowered the MAE by 3% for sensors and
  for districts. It took 670 ms a solve against 9 ms (12 small runs).
- Boosted trees on some 40 features of the history lowered the error by at most 1.2%, and the scale's loss by at most 0.8%. The
  exception was noise in cold starts: 3.7% and 1.5%.

## Liveliness

A sensor's steps against its cluster, and a cluster's against its three nearest, are each divided by what the kernel expects. They
are drawn toward 1 as far as the newer and older halves of the history disagree on who is lively, so a city whose sensors are
alike gets no correction. It is computed from the blocks, so the snapshot is unchanged and a shadow cannot see what it hides.

The powers on these and on the two surprises were fitted by likelihood on four families of runs, and rounded to what they agreed on.
A cluster's error had followed only the first stage's surprise. The rim's surprise deserves as much weight, and more when it is near.

| Tried | Result |
|---|---|
| A fixed chance variance for a step, not one taken from the halves | In cold starts the fitted power was 0.3, not 1: steps that share a block look persistent |
| Dividing the ratios by their mean square | Sensor score with roads 1–4% worse |
| A running one-step variance for each sensor | Little for the trees to use, and it would need a new snapshot format |

With roads, the liveliest 2% of sensors still needed 1.19 against 0.93 for the usual ones, so their powers were raised from 1.05 and 0.6 to
1.15 and 0.75. That left the score unchanged, and lowered the spread in scattered outages by 3–7%.

In networks where each sensor is a cluster, on 24 stretches each of `intel-lab` and `dublin-noise`, powers of 0.4, 0.6 and 0.8 gave
sensor scores of 0.946, 0.927 and 0.926, and district scores of 0.950, 0.937 and 0.943. We take 0.6. It loses 14% on the
laboratory's scattered districts, and those recordings are therefore not fresh for it. After calibration no gain showed: the
laboratory's sensor scores went from 1.09 and 1.54 to 1.10 and 1.57, with changes to the first stage in between.

## A district's total

Own errors were added up with a fixed correlation of 0.1 and a floor of 0.3. Now a dark cluster is the exact mean of its sensors,
and their joint covariance is carried to the total. Means did not move. The need of districts went from 0.92 to 0.99, and their
score fell 1.2%.

Scattered outages now need about 1.03 and holes 0.90, probably since the rim is counted in both stages. Raising the share of variance
that the rim leaves to the power 0.75 gave 0.95 and 0.89 for a score 0.6% worse, so that is left to calibration.

**Where gateways are mingled, or for air not compact, clusters are cut from the map, and a dark gateway is split among several live clusters.** Forcing that,
districts needed 1.04–1.24 in scattered outages. Leaving out a live cluster that lacks many members brought it to 1.01–1.23, and
lowered the district score over all outages by 1.5%. Errors are still taken to be independent between such groups.

## Baselines

**A baseline was chosen for the wrong error.** Its weights suited all that sets a sensor apart from its cluster, but live neighbours
supply most of that. Raising each term's share to a power leaves mainly the sensor's own noise, and gives longer baselines.

| Power | 0.6 | 1 | 2.5 | 6 | 20 |
|---|---|---|---|---|---|
| Sensor MAE | 1.014 | 1 | 0.987 | 0.985 | 0.986 |

The last two are chained from a second comparison. We take 5. A third interval before the outage gained 0.1%, 36 rim sensors 0.2%, and 13
clusters 0.3%. Sixteen rim sensors lost 0.5%, and six clusters 0.4%. Cutting lone leaps at 4.5 usual ones, not 7, changed nothing.

**A swing of the whole cell** is taken out before the solve. Under a kernel that had never seen a rise of 0.2 a window, the RMSE
on four towns went from 0.070–0.124 to 0.058–0.066, as with no rise. Taking out all of the mean course lost 0.4% on ordinary runs.
Taking it out only so far as it outweighs the clusters' differences lost nothing.

**Events in a short baseline.** I expected robust means to help everywhere. With a long history all such features together
explained 0.4% of the error of noise, so none was built. With three windows heard, the first generator's noise clusters that stood
2.5–3, 3–4 and 4–6 deviations above the city later fell by 1.4, 2.3 and 4.5 usual errors, give or take 2.2, 3.0 and 3.3. Temperature showed
no such widening. So what stands out by over two deviations is lowered and doubted, if the history is short and the live clusters leap up
more than down.

| 38 cold starts, noise, calibrated | Worst sensor margin | Worst district margin | Worst district Leq margin | Sensor score | District score |
|---|---|---|---|---|---|
| Without | −10 points | −26 | −36 | 21.28 | 2.083 |
| With | −2 | −3 | −2 | 20.73 | 2.085 |

They include the two runs that prompted it, 20106 and 20134, which now hold, the first narrowly. One of the 38 still misses. It costs 1–3% of the
district score in scattered cold starts. In those two runs 4–6% of noise sensors become unknown.

At first the added variance raised the estimate of a district's Leq, which then held 74% at 0.8 in run 20106. That part of the
variance only points down, so it is now left out of the energy average.

## Streets

Noise missed its coverage where a few gateways, each serving a stretch of street, were dead. The varied generator's `streets` and
`streets-hole` were written from that description, without reading the held-out generator. They have vehicles, surges and spells that a
street shares and its crossing streets do not. I made them to show this weakness, and developed on them.

I expected the fault to lie in the variances. **It lay mostly in the means**: in most runs a sensor's own past mean beat the estimator, often by
10%. Close sensors agree along a street, so the isotropic fit took crossing streets for good evidence, and was sure of the result.

These are noise in 36 runs, before calibration and measured as above. Each row includes those before it.

| Over the old estimator | Scattered: sensor MAE | Score | Need | District score | Holes: sensor score | District score |
|---|---|---|---|---|---|---|
| Old | 1 | 1 | 1.35 | 1 | 1 | 1 |
| Terms confined to a cluster | 0.92 | 0.69 | 1.03 | 0.91 | 0.80 | 1.01 |
| Long thin gateways stay clusters | 0.91 | 0.68 | 1.00 | 0.78 | 0.80 | 0.93 |
| The confined share follows the sensor's sway | 0.91 | 0.65 | 1.01 | 0.78 | 0.76 | 0.86 |
| A quiet past is raised 30% toward the usual | 0.91 | 0.65 | 0.98 | 0.77 | 0.76 | 0.87 |

**Confined terms.** The energy match has a second copy of the short ranges and of the constant, which joins only sites of one cluster.
Two more octaves tell them apart: pairs across a border, and pairs as far apart within one. The median confined share is 0.78 for noise on
streets and 0.01 on the other scenarios, where these scores moved by 2% or less.

**Sway** is how far a sensor's blocks lie from its own mean, less its neighbours' course. Steps miss slow spells. Fitted by likelihood, the confined
share's powers were about 1 on sway and about 0 on both surprises. The blocks gained as much as the deviation of every past
window (0.024 nats against 0.023), so nothing new is stored. Squares and medians gained less than absolute values.
The quietest 5% of streets then had a 97.5% point of 3.7 deviations, against 2.1–2.4 for most. Raising them narrowed by 1–7% the
width that 99% of three-gateway outages need. Also drawing lively streets down gained a little more, but left those with too little variance.

That first left the confined share deaf to every surprise. When all streets grew ten times livelier at once, errors were
6.7 to 9.2 deviations for three windows, against 3.1 to 3.8 before this work. The share now follows a surprise of over 3 in the clusters around,
which gives 2.4 to 3.3, and cost 0.1% of the mean score in 20 ordinary runs. With 20,000 noise sensors on thin gateways of five, there are
four times the clusters, and an estimate takes 0.58 s in place of 0.08.

**Clusters.** Gateways are the clusters only if 40% of sensors share one with their nearest. With three gateways mingled (about 30%), they
lost 12% of the sensor score for air and 57% for districts. I first dropped the test of compactness for all kinds, since the uncalibrated
scores allowed it. Whole runs did not: air's sensor scores rose by up to 79% where the clusters changed, so air keeps that test.
In networks of up to 128 sensors, gateway clusters took noise's missed runs from 9 of 44 to 1. They cost ordinary noise 1% of MAE and air
6–8%, so only noise has them.

**Shadows hide whole gateways** when whole gateways are dead. With clusters forced to come from the map, missed runs fell from 18 of 36 to 8, and in
small networks from 12 of 44 to 9. So noise that goes by street still misses where gateways are mingled or have under 4 sensors of the kind,
or in a small network with under 8 gateways. Errors are still independent between the groups of one such gateway.

Whole runs, under the widths that were fitted before these changes. The first row's seeds were used only for the choice about air.

| Runs | Missed | Noise: sensor MAE | Sensor score | District MAE | District score | Air's scores |
|---|---|---|---|---|---|---|
| 48 street runs, 30–200 gateways | 17 to 0 | 0.89 | 0.92 | 0.90 | 1.33 | 1.01–1.05 |
| 40 street runs, 10–16 gateways, noise only | 12 to 0 | 0.85 | 0.95 | 0.84 | 1.25 | |
| 15 other varied runs | 0 to 0 | 1.00 | 1.00 | 0.99 | 1.01 | 0.99–1.02 |
| 15 of the first generator | 0 to 0 | 1.00 | 1.01 | 1.00 | 1.04 | 1.01–1.03 |

District scores on streets rose because the slack now multiplies a variance that is no longer too small. With half of 800 gateways dark,
an estimate took 348–364 ms against 301–317. With 60 dark no difference showed on a busy machine.

| Tried | Result |
|---|---|
| Exact covariances with a cluster's mean for the confined terms, and longer confined ranges | No change in any score |
| Refitting the other powers of liveliness | Sensor scores up to 0.9% better, districts up to 1.2% worse |

## What lost

**PM2.5's root.** Against 0.4, a logarithm gave scores of 0.996 for sensors and 0.990 for districts, and no root 1.109 and 1.091.
The logarithm's best was 0.71 on one front, and its worst 1.62 in smoke. Most runs were within 5%, and this is one kind of three, so I did not build
a choice by data, which would have to convert the stored history.

**Each sensor's gain** (`experiments/sensors`). Regressing the rim's changes on offset, and offset times change, gained 1.2–1.6% for
the first generator's PM2.5 sensors. It lost 19–23% for PM2.5 in the varied generator's six cold starts, and 1.3% overall. Adding each
sensor's slope from its own history gained up to 1.6% in warm runs, and also lost in cold ones. Learned pairs and periodic signals were not tried.

**Wind finer than a cluster.** In the test against one dense solve, the two stages have 32% more RMSE with wind, and 8% without.

| Solver | RMSE over the dense solve's |
|---|---|
| Two stages | 1.32 |
| With 16 clusters, and then also 60 rim sensors | 1.26, 1.24 |
| One solve with the moving covariance, and one change for each sensor | 1.25 |
| With each target's whole past | 1.16 |
| And with the rim's recent change | 1.11 |

Only the last is within 15%, and it is the joint solve again, at about 50 times the cost in my unoptimised version. On the generators it
gained 2% of MAE. So the test's tolerance with wind stays at 40%.
