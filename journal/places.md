# Places and points

**Problem.** People ask about their own address. A spot has no past, so the estimator's main evidence, a sensor's own level, is missing. A model made these trials.

## From the block, not from the model

The first plan was to ask each worker's estimator. A point would then have needed a call to a worker that also builds live windows, and no past window could
have been answered. That was not built. A spot is instead a function of one block: kriging of its screened rows, with the variogram and the quantiles
chosen by hiding real sensors in the same window. So the read process answers alone, nothing is learned or kept in snapshots, and a place cannot change another result.
The price is that a spot at a cell's edge does not use the halo.

Weights depend only on positions, and are kept for each of twelve variograms. With them, 10,000 places take 14 ms, and the first window 1.4 s more.
Curves are shared by rounding each row's own figures up, and never by averaging over rows, or adding a place would have moved the others' bounds.

## Few sensors

Synthetic cities held at the first try, in 32 of 32 runs. Real networks did not. These are 20 random splits of the first 60% of each recording, with a sixth of the
sensors hidden. Each cell has the splits that held 93%, and the score over that of kriging with its variogram and width chosen in hindsight.

| Rule | `aqi36` | `intel-lab` | `dublin-noise` |
|---|---|---|---|
| The best three variograms; the furthest error or Student's quantile, whichever is more | 20, 1.17 | 18, 1.15 | 12, 1.99 |
| That, with a fixed weight on the neighbours' scatter, of 0.5; of 2 | 20, 1.31; 20, 1.21 | 18, 1.17; 18, 1.28 | 13, 2.11; 14, 2.02 |
| All twelve, by a tempered likelihood | 20, 1.14 | 18, 1.15 | 16, 1.92 |
| **That, with only Student's quantile where not one error should lie beyond** | 20, 1.07 | 18, 1.15 | 16, 1.92 |

A slack of (6 / n)² was then added for networks like Dublin's, of seven stations. It does little from 30 up.

## Spots unlike any sensor

That rule then held only 91% in one of six runs on the part of `intel-lab` that had been kept back. It was no fluke: 17 of 400 hidings missed, down to 83%.
One wall of the lab is colder and patchier than the rest. When the two or three thermometers that show it are hidden, those that are left agree, so both
the local scatter and the quantile are small. Their error lasts, and one of nine places is 11% of a run.

Each cell has the hidings that missed 93%, the worst coverage, and the score over kriging's. Both parts of each recording were used, so none is now unseen.

| Rule | `aqi36`, 160 | `intel-lab`, 400 | 24 of its sensors, 200 | 12 of them, 200 |
|---|---|---|---|---|
| As above | 2, 91%, 1.00 | 17, 83%, 1.21 | 41, 76%, 1.35 | 10, 76%, 1.69 |
| × 1.3 | 0, 96%, 1.18 | 9, 87%, 1.47 | 18, 79%, 1.59 | 4, 85%, 2.13 |
| × 1.6 | 0, 98%, 1.42 | 2, 89%, 1.77 | 10, 88%, 1.88 | 1, 87%, 2.59 |
| Wider where the neighbours lie on one side | 0, 95%, 1.32 | 10, 86%, 1.43 | 18, 82%, 1.65 | 2, 87%, 2.26 |
| Wider with the distance to a sensor | 1, 91%, 1.61 | 13, 84%, 1.31 | 34, 76%, 1.56 | 4, 83%, 2.05 |
| At least 1.5 times what the neighbours' own errors ask | 0, 96%, 1.16 | 8, 87%, 1.43 | 12, 78%, 1.65 | 7, 77%, 1.84 |
| A: 1.5 times as far as the lowest and highest of six neighbours | 0, 94%, 1.05 | 4, 86%, 1.35 | 18, 80%, 1.54 | 9, 77%, 1.90 |
| B: 3 / n − 2% of spots may read a third of the `margin` apart | 0, 95%, 1.07 | 1, 93%, 1.57 | 3, 92%, 1.79 | 0, 95%, 2.78 |
| **A and B, with Student's quantile alone under 80 sensors** | 0, 95%, 1.12 | 0, 94%, 1.60 | 0, 94%, 1.95 | 0, 93%, 2.80 |

**A wrong guess:** that the misses were spots at the edge or far from a sensor, which could be called unknown. They were not, and no multiple of the
sensors' own errors mends them either, since those are what is too small. It takes a scale from outside the window, and the kind's `margin` is one. B is the rule of
three less the promise's two points, and has no fitted constant. A's 1.5 was chosen among 1, 1.25, 1.5 and 2. The price is `intel-lab`'s score, whose target was 1.1.
That peer knows which sensors were hidden when it picks its width, so we see no way to meet both targets, and coverage comes first.

Cities of 16 gateways also missed, in 5 of 64 runs at 0.8. So the slack now goes as a quantile's standard error does, and is greater at low confidences.

No width holds for every single place: with this rule, up to 3% of the hidden stations were still inside their bounds for under 93% of the time, where it had been 8% to 11%.
[Accuracy](../docs/accuracy.md#places) has fresh hidings.

## Hot spots

The first room for hot spots was a quantile in units of each spot's own deviation, and began with three suspects. Fresh stories showed two faults in that. A stove adds as much
among calm neighbours as among lively ones. And where a sixth of the sensors are hot, the screen calls few of them suspect.
The trials are on three windows of each of 1,200 `hotspots` stories from seed 7000000.

| Rule | Stories that miss | Score at 0.95 |
|---|---|---|
| The first | 42 | 66.6 |
| The same room at every spot, from three outlying sensors, suspect or not | 20 | 62.4 |
| From one, with a lone suspect cut to a third of the `margin` | 11 | 62.8 |
| **From one, up to the `margin`** | 2 | 63.2 |

In both that are left, some places are 1.5 to 2.6 times as hot as any sensor. The price is that one drifting sensor of a small network keeps its places undecided until it is muted.
If one spot in fifty is seen to be over, though, no other is under at 99%. A sensor is outlying only beside its own neighbours' spread too, or a plume would widen the whole cell.

With `benchmarks.accuracy.places --direct`, the synthetic cities' scores and those of `dublin-noise` and `intel-lab` moved by 1% at most. That of `aqi36` rose from 1.17 to 1.31 of kriging's, on 18 hidings.

## Hot spots that no sensor shows

Those two stories in 1,200 broke the promise for a whole run. If k sensors would make a share that spoils a run (7% at 0.95, 3% at 0.99), then the chance that hot spots are that common and no sensor
stands at one is about exp(−k). No statistic of the sensors can mend that, so the room must go by k alone. The rules were compared on a model of the story that has no kriging, and so misses about ten times as often as the real one.

| Room for spots that no sensor shows | Of 60,000 modelled towns, miss |
|---|---|
| None | 1,141 |
| The `margin` up to k = 3, fading out by 6 | 68 |
| The same from 2 to 5 | 198 |
| The same from 4 to 8 | 38 |
| From 3 to 6, and twice the hottest sensor up to k = 6, fading out by 12 | 30 |
| **The same, but with 0.7 of the `margin` in the first (two thirds were taken)** | 39 |

Most of what is left are spots beyond the `margin`, where a sensor would be taken for broken.

**The cost is large in a small network.** Among 40 thermometers that agree, a 95% bound reaches 6 to 7 °C above the mean, where it reached 1.7. From 86 sensors with no hot spot, nothing changes at 0.95, and from 200 nothing at 0.99.
With this room in verdicts, no place among under about 130 dust sensors could ever be all clear. So verdicts leave it out, and are as they were. That agrees with districts, whose alerts also pass over a lone sensor that stands apart.
The price is that a place's verdict can be `under` while its published bound is not.

## Alerts

A track is a rule and a district, all through hand-overs, corrections and delivery. A second kind of subject would have touched all of those. So a rule at a
place is run as a rule of its own, `RULE@PLACE`, in the place's district, and only its samples differ. The summary holds just the watched places.
At first a place that was unknown made its district dark.

## Points under load

At 1,000 points a second, the slowest hundredth took 215 ms while each request made its own rows. Making the rows of a whole batch together, and gathering for
15 ms in place of 10, brought that to 62 ms. Both were measured on a busy machine.

## Many cells

Finding a spot's cell reads only the positions in the sensor list, once for each configuration: 0.2 s for a million sensors. What grew with the city was the weights. A cell's
take 0.9 s to solve, and a node keeps those of 32 cells, so points all over a larger site would have solved them again and again. On a site of over 8 cells, every node now passes a point to the
first replica of its cell. That was tested on three read services, and not at that size.

## What did not make places cheaper

In a calm window 10,000 places take 15 to 20 ms, beside 35 to 50 for the rest, and about 150 ms more the first time that each variogram is chosen. No step has over a fifth of that.

| Tried | Result |
|---|---|
| The weights as sparse matrices, kept for each blend | No gain: 14 to 22 ms, against 15 to 21 |
| Choosing the variogram on 375 hidden sensors, in place of 1,500 | A cell's first point took 0.5 s in place of 1.2. But the choice wavered, and 7 of 23 windows solved anew, in place of 3 |
