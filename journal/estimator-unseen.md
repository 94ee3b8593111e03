# Room for a fire that nobody sees

**Problem.** 14 of 15 fresh runs with a fire inside the hole missed their coverage, and 95% bounds held as little as 24% of the
time. We had tried widening by a factor, found that it took 16, and [given up](estimator-bounds.md#what-starts-inside-the-hole).
But the promise comes before sharpness, so the question became how cheaply it can be kept.

Figures are 95% interval scores, as geometric means, on development seeds (1000 to 8999) unless stated. "Old" is commit 4283314.

## The idea

A factor on the modelled error is the wrong tool. That error is small in calm air, and a fire's size has nothing to do with it.
What a fire can hide is set by geometry: how long its smoke takes to reach a live sensor, and how many silent sensors lie under it.
The promise also leaves slack. At 95%, a run may lose 7% of its results, so a fire that will be seen soon needs no room at all.

## What was tried

First on 150 fires and 30 calm outages, with the old bounds underneath and the true wind. The cost is the calm district score over the old.

| Room | Fires held | Temperature | PM2.5 |
|---|---|---|---|
| None | 74%, 45% | 1 | 1 |
| The largest Gaussian that fits under the live readings (a morphological opening) | 97% | 1.54 | 6.3 |
| The same from positions alone | 97% | 1.76 | 10.8 |
| Only what stays hidden for longer than the run's slack, if all were well once a live sensor had 0.6 °C or 5 µg/m³ of it | 98% | 1.21 | 2.4 |

The last row is a floor, since real detection has false alarms. It gave the design: one part for a hidden plume, one for a rise at the rim.
I had expected the opening to win, as it is one principle for both. But the rim's own noise, times the Gaussian's tail, made room everywhere.

Then with the wind as found, and the widths fitted with each set of terms, on 700 runs. These are district scores in the fit, at about equal misses.

| Terms | PM2.5 | Temperature | Kept |
|---|---|---|---|
| A rise at the rim counts 12 times, wherever the source is | 6.30 | 0.319 | No |
| It counts more, the further the source is from the sensors that rose | 5.34 | 0.337 | |
| Also heat at the rim as a warning of smoke, and the reverse | 5.40 | 0.301 | No |
| Six spans and thresholds for a rise, all at once, against one | 4.80, 5.04 | 0.289, 0.307 | No |
| Terms added in quadrature, against their sum (other runs) | 5.24, 4.80 | | No |

- **Heat as a warning of smoke gained nothing for PM2.5.** I had expected it to double the range of sight. It gained a tenth for temperature,
  but only because our generator's fires always have both, so it was left out.
- A separate alarm at the downwind end of each lane got no weight once the gain followed the distance.
- Working out each plume's sum over the real sensors, in place of area times density, mended single runs and left the mean as it was.
- A small neural network on all the signs scored 0.79 against 1.19. It seems to have told our scenarios apart, and kept room only in those
  that looked like the ones with fires. Its misses were 0.2% in the fit and 8.6% outside it. Signs such as the length of the history were dropped for that reason.
- Publishing unknown is no way out. It is barred for districts with live sensors, and would silence an alert just where smoke appears.

## The price

The rule is fitted at a price for each run that misses. Here it was fitted on two thirds of 2,080 runs and tried on the rest. Misses are for
runs like the published campaign's: 60 gateways or more, and 30 minutes or more. There are only about 40 such fires in the last third.

| Price | Runs that miss | Fires inside that miss | District temperature | PM2.5 | Noise |
|---|---|---|---|---|---|
| 250 | 3.3% | 21% | 0.241 | 3.88 | 1.17 |
| 500 | 2.6% | 12% | 0.294 | 4.40 | 1.28 |
| **1,000** | 0.5% | 0% | 0.326 | 5.14 | 1.46 |

We took the lowest price that reached 99%. On 210 fresh runs (seeds from 30000) it held in **207, one short**. All three misses were sensors'
PM2.5 in a fire, and one of them also a district's. So that one rule's price was doubled, which cost it 16%, and the campaign was run once more on new seeds.

It held in **210 of 210** (seeds from 40000), and on the held-out generator in 46 of 50 (35 before, on other seeds), with no miss in PM2.5.

| The first 56 of those runs | Runs that hold | District score over the best peer's: at our coverage in each scenario | If it must hold in the same runs | District MAE over its |
|---|---|---|---|---|
| Old | 49 | 1.21 | 0.87 | 0.91 |
| The new model, fitted with no fires ([`experiments/no-room`](../experiments/no-room)) | 51 | 1.06 | 0.78 | 0.87 |
| **With the room** | 56 | 1.80 | 0.79 | 0.87 |

**So the promise costs 1.7 times the district score**, and 4.7 times for PM2.5 in the calm substation outage (6.23 against 1.33).
In two live runs of Harbourview with no fire, district PM2.5 scored 2.7 and 13 times the old. Alerts were undecided about twice as often.
We chose it because coverage comes first, and a peer that must keep the same promise pays as much.

The Intel lab, 40 m across, first got room too, which took its district score from 0.38 to 0.95. A fire that touches one sensor there touches
all, so networks under 500 m get none. No generator makes so small a town, so the campaigns above were not run again.

## Processor time

Old and new in turn on an idle machine, three runs each, in core-seconds a window: the three means, and the slowest window.
The rise is from the likelihood fit and from factoring ahead, which also pays for the room on the way to publication.

| Gateways dark | To a block: old | New | All estimating and learning: old | New |
|---|---|---|---|---|
| 60 | 0.125, 0.124, 0.126; 0.178 | 0.116, 0.115, 0.105; 0.199 | 0.200, 0.198, 0.201; 0.399 | 0.363, 0.365, 0.328; 0.689 |
| 400 | 0.477, 0.440, 0.447; 0.695 | 0.358, 0.353, 0.329; 0.633 | 0.552, 0.510, 0.520; 0.851 | 0.824, 0.809, 0.757; 1.175 |

## Ablation

`benchmarks/estimator/ablate.sh` at e9bab52: 20 runs of 200 gateways and 20 minutes over nine scenarios, four of them with a fire inside, on
development seeds. The widths are not fitted again, so a part that is taken out may narrow bounds and lose runs.

| Without | Runs that miss | Sensor score | District score | District MAE |
|---|---|---|---|---|
| Nothing | 0 | 12.7 | 1.11 | 0.0583 |
| Wind | 0 | 14.6 | 1.07 | 0.0602 |
| Surprise | 1 | 13.2 | 1.14 | 0.0583 |
| The room | 4 | 9.97 | 0.751 | 0.0583 |
| Rises at the rim | 3 | 11.8 | 0.944 | 0.0583 |
| Shadow outages (the prior alone) | 0 | 13.2 | 1.11 | 0.0583 |
| Screening | 0 | 14.3 | 1.21 | 0.0686 |
| The root scale | 1 | 12.9 | 1.11 | 0.0597 |
| Live sensors, bar one, in the second stage | 0 | 13.6 | 1.2 | 0.0644 |

## What is still wrong

- **The room is most of a calm bound**, and it is sized for our generators' fires. A city may face larger ones, or none.
- The slack is a share of a run, whose length nobody knows in advance. The rule counts on 12 minutes, so shorter runs miss more.
- No run that the widths were fitted on has a fire in a long, scattered or half-city outage. The room there follows from the argument alone.
- In long outages the weather drifts from where it was when the hole began, which probably passes for a rise. A shorter memory might save a good
  part of the room there. It was not tried, since without fires in such runs the gain would have been free.
- One test limited a bound's width to 8 times the RMS error. Without the room it is now up to 10.4, and with it from 24 to over 250 in that very quiet town.
  The limit was raised to 11, and the room is capped apart.
