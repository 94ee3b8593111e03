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

No honest width holds in every split. With nine sensors hidden, one that is unlike all the others is 11% of the run, and its error lasts.
[Accuracy](../docs/accuracy.md#places) has the part of each recording that was kept back.

## Alerts

A track is a rule and a district, all through hand-overs, corrections and delivery. A second kind of subject would have touched all of those. So a rule at a
place is run as a rule of its own, `RULE@PLACE`, in the place's district, and only its samples differ. The summary holds just the watched places.
At first a place that was unknown made its district dark.

## Points under load

At 1,000 points a second, the slowest hundredth took 215 ms while each request made its own rows. Making the rows of a whole batch together, and gathering for
15 ms in place of 10, brought that to 62 ms. Both were measured on a busy machine.
