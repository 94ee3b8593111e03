# Bounds that hold in each run

The problem: bounds calibrated on average miss in single outages. With shadow quantiles times 1.1 for sensors and 1.5 for districts,
19 of 47 runs missed at some confidence (four were fires inside the hole, and faulty neighbours were not yet screened). Methods are as in
[estimator.md](estimator.md).

The rules in the sections from Slack to What starts inside the hole have been replaced, by [fitted widths](#fitted-widths) and by
[room for an unseen fire](estimator-unseen.md).

## Surprise

I recorded the errors in the real holes of 22 runs, and regressed their variance on candidate signals, with a Student-t likelihood.

| Signal for a cluster's variance | Loss (lower is better) |
|---|---|
| Leave-one-out errors of the live clusters' changes nearby | −0.116 |
| The spread of nearby changes, estimated ones included | −0.123 |
| Leave-one-out errors of all predictors, weighted as the estimate leans on them | −0.127 |
| The last two, with the first and each sensor's restlessness | −0.131 |
| All eleven signals | −0.140 |

We use the middle two, to the powers 0.3 and 0.7. The gain in score was only a few percent, against the 20% that I had hoped for. What
improved was how alike runs are: under fronts, the spread of the log factor that a run's temperature bounds needed fell from 0.20 to 0.15.

## Slack

Errors and shadow quantiles were saved from every run, so that rules for widening could be scored without running again. Counts are of
pairs of run and kind, mostly of 200 gateways and 20 minutes, where a hole touches one to four districts. Fires inside the hole are left out.

| Sensors, 174 pairs | Misses | Score |
|---|---|---|
| Shadow quantiles × 1.1 | 15 | 2.94 |
| × 1.3 | 7 | 3.21 |
| × 1.5 | 2 | 3.57 |
| × 1.05, with more on the shared part only | 2 | 3.26 |

| Districts, 174 pairs | Misses | Score |
|---|---|---|
| Shadow quantiles × 1.3 | 31 | 0.549 |
| × 1.6 | 14 | 0.642 |
| × 2.0 | 6 | 0.782 |
| A floor under the quantiles, and slack that grows with age | 4 | 0.726 |

The floor matters because shadows mostly fall in quiet places, and then vouch for too little. On a later set of 238 pairs, with more fronts,
the chosen rule missed 2 for sensors and 9 for districts. All but two of those 9 were fronts or plumes. Widening districts by a further 32% of
score still left 6, so we stopped. **That is short of 99% of runs, and the slack costs districts 38% in score** (the ablation's last row).

Tried, and no better at equal score: slack by depth, by the number of dark clusters or districts, and by how much of the hole lies on the city's
edge. Two rules did narrow bounds with no more misses:

- Less slack where errors are soon replaced, as the kernel tells. It narrowed districts by 4% overall, and acts mainly on noise.
- Less for shallow holes in over five districts. None of 13 scattered, flapping and never-seen runs missed with it.

A district's Leq missed only upward, through bursts that nobody heard, so its upper side gets a factor of 2.2.

## Small cities and short recordings

The slack above was chosen at 200 gateways and 20 minutes. Users will first try smaller and shorter runs, and there it missed more often.

Errors were saved from 744 runs of 13 scenarios, with 6 to 800 gateways and 5 to 30 minutes, and rules were scored on them without running again.
The rules were picked on 496 runs (seeds 1000–3499) and checked on the other 248 (seeds 4000–4507); the table has both. Counts are pairs of run and kind
that miss at some confidence, with noise only up to 60 gateways. "Ordinary" leaves out temperature and PM2.5 under a fire, upwind or inside.

| Rule | Ordinary, of 1,686: sensors, districts | Fire upwind, of 204 | District score: up to 16 gateways | Over 60 |
|---|---|---|---|---|
| As it was | 31, 49 | 47, 44 | 0.514 | 0.452 |
| Everything × 1.25 | 9, 17 | 34, 37 | 0.629 | 0.553 |
| A: more with few shadow errors | 18, 27 | 44, 39 | 0.575 | 0.486 |
| B: more with few clusters | 11, 29 | 38, 40 | 0.660 | 0.468 |
| A and B | 9, 17 | 33, 35 | 0.743 | 0.503 |
| A and B, with every upper side × 1.3 | 7, 14 | 26, 31 | 0.809 | 0.575 |
| A and B, with room above for twice the rim's unexplained rise | 8, 14 | 32, 33 | 0.763 | 0.549 |
| A and B, with the upper side doubled where no live cluster is upwind, given the true wind | 8, 14 | 11, 23 | 0.807 | 0.541 |
| **A and B, with it doubled where live clusters do not surround the place** | 7, 12 | 12, 26 | 0.859 | 0.553 |

A and B together miss as often as a flat 1.25. We took them because their cost falls on small towns, and all but vanishes in a full city.

I expected the rim's rise to be the cure for plumes, and it was not. Of the first 496 runs, every upwind PM2.5 plume that made districts miss in a city of 40
gateways or more came through a side of the hole with no live cluster upwind: often the rim showed nothing at all. The true wind would be the best guide,
but a small city cannot find it, so the rule uses geometry alone. **It did less on the check runs than on those that chose it:** against A and B, upwind
district misses went from 22 to 13 on the first and stayed at 13 on the second. Sensor misses fell on both. The plumes that remain needed 2.6 to 37 times the old bound.

Also tried: widening by the length of the history, which did no better than A; and flattening the curve towards 95%, which saved no ordinary district.

A district's Leq missed in 44 of the 744 runs, nearly always upward. Its upper side × 1.3 left 28, for 13% in score, and × 1.5 at 99% alone left 32, for nothing
in the 95% score. We took both, so the 2.2 above became 2.9. Tripling it left 6, with a typical upper bound 37 dB above the hole's estimate.

The product, before and after (`benchmarks.estimator.trial` on the 248 check runs, which also helped to choose the Leq rule):

| Runs | Count | That miss, without Leq | With Leq | Sensor score | District score |
|---|---|---|---|---|---|
| No fire, 6–14 gateways | 72 | 11 → 1 | 16 → 4 | 5.10 → 7.87 | 0.469 → 0.759 |
| No fire, 30–60 | 48 | 5 → 3 | 10 → 4 | 5.10 → 6.26 | 0.481 → 0.621 |
| No fire, 100–200 | 72 | 3 → 2 | 8 → 3 | 5.71 → 6.35 | 0.581 → 0.674 |
| No fire, 800 | 4 | 0 → 0 | 0 → 0 | 7.13 → 7.47 | 1.45 → 1.56 |
| Of all those, half the city dark | 16 | 3 → 0 | 5 → 1 | 7.00 → 10.3 | 3.20 → 4.43 |
| Fire upwind | 34 | 14 → 12 | 16 → 13 | 12.6 → 15.2 | 1.35 → 1.67 |
| Fire inside | 18 | 14 → 11 | 14 → 11 | 22.3 → 23.9 | 2.77 → 2.88 |

**With no fire, 97% of runs hold, or 94% with Leq. That is still short of 99%.** Of the six that miss without Leq, two are fronts, three more
last 6 minutes or have 6 gateways, and one has sensors that never reported. The new work in `estimate` takes 0.6 ms a kind with 60 of 800 gateways dark.

## What starts inside the hole

Until a fire's smoke reaches the edge, the live data is exactly that of a calm outage, so whatever covers it is paid in every calm outage too.
These were scored on the same saved errors: 108 pairs with a fire inside, and 54 calm substation outages. They start from the bounds as they were before the last section.

| Upper side of temperature and PM2.5 | District pairs that miss, of 108 | Their 95% coverage | Calm district score | Calm sensor score |
|---|---|---|---|---|
| As it was | 68 | 76% | 0.384 | 4.09 |
| Room for twice the rim's unexplained rise | 58 | 80% | 0.388 | 4.12 |
| The rules that we took | 53 | 84% | 0.546 | 5.44 |
| × 2 | 44 | 87% | 0.526 | 5.63 |
| × 4 | 28 | 93% | 0.781 | 8.81 |
| × 8 | 14 | 97% | 1.23 | 15.3 |
| × 16 | 2 | 100% | 2.00 | 29.5 |
| Growing with depth and age, up to × 3 | 51 | 85% | 0.467 | 5.01 |
| Up to × 9 | 28 | 92% | 0.669 | 7.73 |
| Up to × 17 | 20 | 97% | 0.897 | 11.4 |

The scores include noise, which these rules leave alone, so temperature and PM2.5 pay more than they show. Holding in nearly every run takes five times the calm
score, and the factor would only fit this generator's fires. The rim's rise is cheap in calm, but cost 10% over all larger cities, for few runs saved.

| Unknown instead | Sensor pairs that miss, of 108 | Unknown in calm |
|---|---|---|
| Nothing | 73 | 0% |
| The deepest and oldest 5% | 70 | 5% |
| The deepest and oldest half | 28 | 50% |
| The whole hole, from when a rim cluster's change stands 8 robust deviations above the city's | 56 | 5.5% |
| From 5 | 43 | 18% |
| From 3 | 11 | 64% |

Ordinary puffs look like a fire's first smoke. At the threshold that calm outages nearly allow, 70% of the missed results come before the rim shows anything.
**So this stays a miss**, and the limits say so. A front that enters through a hole at the city's edge is the same case: one such run held 70–85% for three minutes.

## Fitted widths

The hand-set rules had grown to about 20 constants, each chosen with the others fixed. They are now one log-linear rule for each kind and scope, fitted
on simulated runs of two generators. A run's loss is the log of its interval score, plus a price on the factor by which it would miss its coverage.

The trials used 850 runs, with a third kept out of the fit. Scores are districts', over the hand rules' on the same errors.

| Rule | Score | Runs that miss: in the fit, outside it |
|---|---|---|
| By hand | 1 | 9.8%, 8.5% |
| Fitted with no regard to fires | 0.83 | 8.7%, 11.4%; without fires, 0.2% against 1.5–2.5% |
| With room for fires: the shadows' misfit as the only sign | 1.24 | 3.9%, 3.7% |
| Nine signs | 1.22 | 2.0%, 3.1% |
| 26 signs | 1.19 | 2.0%, 3.3% |

- **Signs are worth little.** I had hoped that the city's own spread, its kurtosis and the size of the estimated change would tell a bad run
  from a good one. Together they gave 2%. Ten were kept, and most may only push the way that reason says.
- **The shadows get an exponent of 0.3 or less**, not 1: a run's few district errors are mostly noise. That would be dangerous on data that the
  model fits badly, so beyond a misfit of 1.5 they are believed in full, and they are always a floor.
- A sharp price, on misses alone, overfitted: 0.7% of runs missed in the fit and 6.2% outside it. Charging for near misses too gave 0.4% and 1.4%.
- Fitting each confidence freely gave more room at 90% than at 95%, since the score at 90% counted for little. The knots are now fitted as rising steps.
- Whether errors are soon replaced, which the hand rules used, gained under 1% and was removed.

## Unknown

The first rule was depth alone: over 8 cluster spacings from a live sensor. It made 13% of a half-dark city unknown, at a cost far above that of the
bounds, which held. It also hid 8% of the AQI-36 mask. The rule now asks whether the place is cut off by empty land, and whether the estimate beats a
guess from the city's spread; the half-dark city has 2% unknown.

My first form of that comparison ignored the estimate's distance from the city's mean. It made 12% of an upwind plume unknown, just where an alert needs
a number.
