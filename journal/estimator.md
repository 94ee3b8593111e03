# The estimator's model

The problem: about 1,000 silent sensors of each kind, a joint error for each district, 0.15 s to do it in, and no knowledge of
the field's ranges or time constants. [estimator-bounds.md](estimator-bounds.md) covers calibration, and
[estimator-pairs.md](estimator-pairs.md) small networks.

All figures are from our own generator, on seeds below 1000, with the estimator run alone on window means. Scores are 95%
interval scores, as geometric means. "Holes" figures are from `benchmarks.estimator.holes`, which scales each design's bounds
to hold exactly 95%, and uses quarters of a hole in place of districts. Times are processor times on a shared, busy machine.

## One solve, or two stages

| 800 gateways, 60 dead, 3 seeds | One joint solve | Clusters, then sensors |
|---|---|---|
| `estimate`, and all calls | 454 ms, 867 ms | 102 ms, 280 ms |
| Sensor MAE: temperature, PM2.5, noise | 0.193, 1.29, 1.77 | 0.192, 1.29, 1.80 |
| District MAE | 0.0514, 0.354, 0.361 | 0.0532, 0.343, 0.377 |

I had estimated 30 ms a channel for the joint solve, and it took over 100: building the kernel between every target and every
predictor cost more than the algebra. Two stages also left room for wind, which the second column includes, and Leq now reuses
the noise solve. The test against one dense solve allows 15% more RMSE without wind. With wind it measured 34% more, since detail
finer than a cluster does not move.

The first second stage took the 12, then 16, live sensors nearest to a cluster's middle. For single dead gateways it lost to
plain kriging of anomalies with a range picked in hindsight (temperature MAE 0.156 against 0.145). Taking each target's own three
nearest first, and 24 in all, gave 0.147. In the substation hole the same kriging has 0.236 against our 0.206.

## Fitting

The fit matches energies in octaves of space and time, by multiplicative steps on the Itakura-Saito divergence. I chose it over
least squares on a variogram because its solutions are smooth and its errors relative, but did not race the two.

- With 400 steps and no restraint, terms that no energy constrains ran away: the sensor score went from 3.13 to 9.62. A slight
  pull to zero fixed it (3.08).
- **Fitting near the hole only was worse**: quarter score 0.902 against 0.864 for the whole cell, and under fronts 0.871 against
  0.719 for temperature. I had expected a gain under fronts.
- Most settings hardly matter. More intervals, more neighbours and finer ranges each moved the score by about 1% or less. A
  baseline whose newest interval was 2 windows, not 1, and whose cuts lay further back, cost 5%.
- Refitting every window, every second or every fourth gave temperature district scores of 0.250, 0.254 and 0.262, for 92, 60
  and 46 ms a window (200 gateways, two kinds). We take every second.

## Wind

This first model has been replaced: see [the next section](#a-likelihood-for-the-clusters).

| Holes, quarter score | Substation: temperature | Front: temperature | Front: PM2.5 |
|---|---|---|---|
| No wind | 0.252 | 0.953 | 1.62 |
| Round moving terms | 0.228 | 0.745 | 1.38 |
| Round, on other runs | 0.228 | 0.736 | 1.31 |
| With terms stretched across the wind, on those | 0.230 | 0.551 | 1.21 |

Stretches of 3, 6 and 15 gave 0.608, 0.551 and 0.582 for temperature under fronts. In the ablation below, on a city a quarter of
the size, the stretch gains almost nothing.

Letting the wind's speed be uncertain by 15% gained 6% in random holes under fronts and lost 4% in the scenario's own hole, so it
was dropped. The speed found under one front was 14 m/s, against at most 12 in truth. A field with no wind can pass the test for
one, which costs time but no accuracy that I could measure.

## A likelihood for the clusters

Figures in this section and the next three are changes in the district error of the first stage alone, before calibration. They
come from a scratch harness: 123 runs of both development generators (seeds 5000 to 8069, 30 to 800 gateways), seven moments
of each, with the scenario's hole and two to four random ones. Trials of one setting used temperature and PM2.5 on half the runs.

**How I knew.** Handing the old fit the true wind made ordinary weather no better (+1%), and having no wind at all cost only 3.5%
for temperature and nothing for PM2.5. I had expected the bearing to be the trouble, but the fit could not tell moving power from
still. So I measured a ceiling first: a slow likelihood fit with the true wind gained 5% and 11% on a few runs. Then I built it.

The clusters now have a covariance of their own, the *flow*. The energies still give the second stage its kernel, and the flow its
prior. Optical flow proposes two velocities, for eddies and for a front, and Newton steps on tiles of 28 clusters by 8 intervals
refine them with all the powers.

| Against the energy fit, on 123 runs not used in tuning | Temperature | PM2.5 | Noise |
|---|---|---|---|
| MAE | −10.6% | −11.6% | −3.0% |
| Score, with one factor for 98.5% coverage | −13.3% | −13.8% | −4.9% |
| MAE under fronts: first generator, second | −19%, −15% | −23%, −20% | −8%, −1% |
| MAE on the Gaussian field | −0.9% | −0.5% | −3.3% |
| MAE on real data, seen in tuning: Intel lab, Beijing, Dublin | −7.5% | −5.2% | −7.0% |
| RMS standard score, before and after | 1.17, 1.09 | 1.18, 1.10 | 1.13, 1.10 |
| Its spread over runs (deviation of the logarithm) | 0.18, 0.17 | 0.27, 0.28 | 0.18, 0.18 |

Runs are no more alike than they were. Whole estimates gain less than the first stage, since live sensors already mend the rim: the
first version gained 6% in clusters, and through both stages 0.5% to 8% in deep holes and about 1% in scattered ones.

| Tried | MAE | Kept |
|---|---|---|
| 2 or 10 Newton steps from nothing, for 5 | +1.9%, −0.5% | 4 |
| One step from the last fit, for 4 from nothing | −0.8% | Yes, and two steps in small networks |
| Forgetting part of the last fit at each step | +0.7% | No |
| Steps in a velocity cut to 0.6, since full ones swung (35, 57, 46, 36 m a window, for 40) | −1.4%; temperature under fronts −14%; nothing when going on from a fit | Yes |
| No family for fronts | +0.8%; temperature under fronts +4.6% | The family stays |
| Eddies 1.5 times as long along the wind | −0.7% | No: it is our generator's setting |
| Fitting that stretch | −0.3% | Yes |
| The true anisotropy for every term, as a ceiling | −2% in ordinary temperature, worse under fronts and plumes | No |
| Tiles of 18 or 44 clusters | +1.0%, +0.1% | 28 |
| Every tile of a large city; half as many; those nearest the hole | 0.0%, +0.8%, 0.0% | 8 at random |
| Gaussian terms in time, for the smooth ones | −0.4% | No |
| Nine temporal terms that may move, for five | +0.8% | No |

Three things went wrong on the way. With a Student-t scale for each tile, the overall scale stayed at its prior, and the Intel
lab's district score rose from 0.30 to 0.55. Tiles are now weighed only against each other, which gave 0.43. The rest was false
drifts, which my random holes there had hardly shown, and a floor under the prior. Among single sensors a drift now needs a score
of 3.5, not 2, and the floor is a tenth as high (+0.2% on the generators, after the table above). That leaves 0.335: the error is
as it was (0.019), and the bounds are a tenth wider.

And the energy fit's long steps could swing until every power was zero, which a city-wide trend set off once the trend had a row
of its own. Steps are now bounded, and the last ten are short. With the city's course taken out first, a trend of 0.2 a window
leaves the staggered town's RMSE at 0.058; it had risen to as much as 0.10.

## Is there a wind?

| Test for a wind | Windless fits that pass | Windless towns of 200 waves | Found: under 150 clusters, over |
|---|---|---|---|
| The velocity's curvature, over 60 | 3.6% | 35% | 61%, 87% |
| The same, if the drift has 40% of the change | 0% | 17% | 54%, 78% |
| **Log likelihood over the reversed drift, over 50** | 0.5% | 3% | 60%, 86% |

Curvature fails because a fast, smeared drift also mimics noise and anisotropy. Those fit as well backward.

| Refitted every fourth window | Energies | Likelihood |
|---|---|---|
| Windless fits with a wind, in 84 series | 54% | 0% |
| Windy fits with one, by generator and size | 68–99% | 64–99% |
| Bearing error: median, 90th percentile | 13–23°, 54–79° | 6–13°, 18–26° |
| Median speed over the true one | 1.10–1.45 | 0.98–1.09 |
| Turn from one fit to the next, 90th percentile | 11–45° | 5–8° |

A drift too unclear to be given out as the wind still helps: asking the optical flow for a score of 3, not 2, cost 0.5%.

**Pooling the kinds.** Each kind's drift had to pass the test alone, so a small town often went without a wind, and its room for a fire was
that of calm air. Drifts that go the same way now add their evidence, and a short history needs less. These are from development runs of 60 and
100 gateways, whose records were not kept.

| Fits with a wind | Each kind alone | Pooled |
|---|---|---|
| Windy, in the first four minutes | 6–20% | 35–60% |
| Windy, later, in two sets of runs | 89%, 69% | 96%, 74% |
| Windless | 0.4% | 0.8% |

In `front:20015:200:30` the front is now followed at 11.7 to 12.7 m/s (11.7 in truth), beside eddies that turn from the old wind
to the new. The hole's mean is still overestimated by 0.6 °C, or 4 deviations, for six minutes. That error comes after the front has
passed, and the hole lies on the city's edge (openness 0.6). So it seems to be extrapolation in new, gustier air, not a late front.

## What did not help the solve

- **Reweighting outliers among the predictors**, by a low-rank update: −0.2% at a cut of 2.5 deviations, and +0.3% at 1.7. I had
  expected several percent for puffs and bursts. Ordinary PM2.5 gained 1%, and fronts lost as much.
- **Twice the neighbours** gained 0.9% in clusters, and 0.3% through both stages for 28% more time.
- **Other measures of surprise.** Of about 30 candidates, the best six together, fitted in hindsight, beat today's two by 0.3% to 0.7% in
  a Student-t log score. Today's two gain 3% to 4% over none for temperature and PM2.5, and under 1% for noise.
- A correlation of 0.3 between patches, for 0.7, moved the district score by 0.2%.
- A second cut since the outage began did help: −0.9%, and −5% for temperature under fronts.

## Factoring ahead

A patch's matrices depend on which means are known, not on their values, so they can be factored before the window closes.

| 800 gateways, one run each | To publication | Between windows | Taking over |
|---|---|---|---|
| 60 dark | 114 ms | 124 ms | 564 ms |
| 60 dark, factored ahead | 65 ms | 221 ms | 600 ms |
| 400 dark, factored ahead | 246 ms | 427 ms | 885 ms |

Taking over took 227 to 308 ms with the energy fit. That is the likelihood's price: four steps for each kind. Two steps would save
about a third of the fit, for 2% more error in those windows.

## Outages of mixed ages

Every scenario passed, and a hand-made case then failed badly: flapping or staggered outages under a rising level. A sensor that was
there for only part of an interval had a mean that belonged to another moment. Gaps are now bridged with the neighbours' course,
merged blocks are corrected for the common trend, and intervals are cut at quantiles of the ages.

| A rise of 0.2 a window | RMSE, coverage before | After |
|---|---|---|
| Flapping | 0.98, 79% | 0.058, 97% |
| Staggered | 1.11, 54% | 0.060, 99% |
| 40% of sensors lost at random | 0.28, 90% | 0.104, 96% |

## PM2.5's scale

| Root | Front: district | Upwind: sensor | Beijing: sensor |
|---|---|---|---|
| 0.5 | 1.83 | 68 | 100 |
| 0.25 | 1.57 | 53 | 106 |
| 0.05 | 1.42 | 39 | 116 |

Our generator is log-normal and the real data prefers a square root, so we take 0.4. Publishing the distribution's middle, not its
mean, took the AQI-36 error from 11.87 to 11.60.

## Ablation

`benchmarks/estimator/ablate.sh` at 63d01b5: 16 runs of 200 gateways and 20 minutes over eight scenarios, on seeds that were also used
in development. A run misses if any kind and scope falls 2 points short at 0.8, 0.9, 0.95 or 0.99.

| Without | Runs that miss | Sensor score | District score | Where it shows |
|---|---|---|---|---|
| Nothing | 0 | 5.61 | 0.455 | |
| Wind | 1 | 5.79 | 0.496 | Front districts 0.658 to 0.774 |
| Stretched terms | 0 | 5.59 | 0.456 | Hardly, at this size |
| Surprise | 4 | 6.00 | 0.468 | Upwind sensors 9.7 to 14.1 |
| Each sensor's own restlessness | 0 | 5.64 | 0.452 | Scattered sensors, by 2% |
| Live sensors, bar one, in the second stage | 1 | 6.24 | 0.513 | Scattered districts 0.137 to 0.184 |
| The root scale | 0 | 5.89 | 0.476 | Fronts and plumes |
| Screening | 1 | 6.33 | 0.517 | Faulty neighbours: 5.6 to 14.6 |
| Shadow outages (the prior alone) | 0 | 7.17 | 0.468 | Sensors everywhere |
| Slack | 8 | 5.02 | 0.330 | Everywhere |

## One window with no past

On `modis-heaton`, the first window calibrates itself on shadows cut from the same image. Sensors get an MAE of 1.66 and 96.3%
coverage in 3 s. The hidden pixels are about 1 °C warmer than their neighbours predict, which no shadow shows, so
districts first held 17% of the time. They are now unknown if over 2% is silent; 3 of the 4 that remain hold.
With the likelihood and the newer second stage, the estimator alone gets 1.51 and 96.7%, in 5 s.

## Speed that did not come

Building only the rows of each interval that are needed should have saved a third of the kernel's cost. It measured 122 and 150 ms
against 108 and 111, and was reverted.
