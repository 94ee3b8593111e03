# Bounds on an hour

## The problem

A block stores each window's bound, but nothing about how its error moves with the next window's. An hour's bound
needs that. All figures are from `benchmarks/alerts/coverage.py` or throw-away variants of it, at 95%, on the
estimator as it stood that day.

## Errors from silent sensors: add the bounds

District hours, 100 gateways, eight runs (seeds 2000 and 2001). Coverage pooled and in the worst run, then the
interval score:

| Kind | Variances added | Bounds added (chosen) |
|---|---|---|
| Temperature | 68.9%, 0%, 0.057 | 100%, 100%, 0.118 |
| PM2.5 | 49.6%, 0%, 3.46 | 100%, 100%, 0.93 |
| Noise | 60.9%, 9.5%, 0.98 | 100%, 100%, 0.84 |

In a 19-hour outage (20 gateways, one run), adding variances covered 17% of PM2.5 hours and 27% of temperature
hours; adding bounds covered all. That run holds only three district days of each kind, all covered, which is too
few to call a measurement.

Full correlation is too wide: 50% bounds hold 86% to 98% of district hours, and for temperature the wrong method has
the better score. A correlation between the two, learned by the estimator from its shadow outages and stored in
the block, should be sharper. I did not fit a constant instead, because the right value depends on the city and
coverage comes first.

Dropped readings are another matter: their errors are new each window, and adding their bounds would make every
ordinary hour 19 times too wide. So a block says which part of its error is fleeting. That part gets a correlation
of 0.02, a guess at imputation's bias that I did not tune.

## Leq broke the rule

I assumed that adding bounds is always the safe side. It is not for heavy tails. A burst that is too rare to be in
any one window's bound is likely somewhere in an hour, and outweighs the rest. Silent sensors' true energy was up
to 12 dB above the sum of their estimates. Sensor hours, eight runs on development seeds:

| Upper bound | Worst run at 50% / 80% / 95% | Mean reach upward |
|---|---|---|
| Bounds added in energy | 26% / 54% / 79% | 5.8 dB |
| Plus 0.04 / tail x ln(windows) x the missing energy | 47% / 62% / 92% | 8.1 dB |
| Plus 0.32 / sqrt(tail) x the same | 61% / 66% / 93% | 8.5 dB |
| Plus 0.64 / sqrt(tail) x the same | 64% / 73% / 94% | 9.9 dB |

I took 0.5. One burst is heard by many sensors at once, so a run holds few independent trials, and none of these
met 80% in the worst run. On two sets of new seeds the worst run at 95% was 93% and 99%.

The principled fix, adding each window's expected excess over its bound, covered better at low confidence but reached
57 dB upward for district hours against 12. It leans on the 99.9% bounds, where the estimator gave up to 281 dB.
Such windows still make a dark district's hourly Leq bound very wide (score 68 dB).

## Unknown and missing windows

One unknown window must not void a day, and ignoring it would claim what nobody saw. Up to a quarter of a span is
taken at the mean of the rest, with a deviation of the distance to the furthest window seen plus a floor for the kind.
Tested by hiding a random stretch:

- A floor of 1 °C covered 92% of hours under a front (87.5% in the worst run): the front came inside the gap.
  It is now 2 °C.
- For Leq, a burst that was heard made the bound over 30 dB wide, so I capped the distance at 3 dB. Coverage fell to
  85%. I blamed unheard bursts and widened the upper side, which changed almost nothing (85.1% to 85.5%). The misses
  were below: the mean of the rest was the burst's, and the gap was quiet. Capping only the upper side gave 98.7%.

## The same bits on every node

A version has one value, but nodes group windows differently, as their caches allow, and float addition depends on
order. Integers would overflow on energies, which span 15 orders of magnitude. Each term is split into a multiple of
2^10 and a multiple of 2^-26, and both sums are then exact in float64, short of absurd levels. Results are rounded to
2^-24 to hide processors' differences in powers and logarithms; that makes a mismatch rare, not impossible.
Changing a constant in `rollup.py` changes old hours' bounds under their old versions.

## Measured again under the narrower bounds

`benchmarks/accuracy/averages.py` replaced the first script. It runs all three generators with outages that last to the end, some with a fire, a front or a
tenth of the readings lost. A run holds if it is within 2 points at 0.8, 0.9, 0.95 and 0.99. The arithmetic above was not changed.

In 48 runs of three hours, 5-minute and hourly averages held over all estimates in every run, with or without a hidden stretch. 95% bounds held 99.6% of
sensors' truths and 99.9% of districts'. Taken apart, one fire missed for PM2.5 (80% of district hours at 0.95), and sensors' hourly Leq missed in
two runs (88.5% and 92.9%). Release 0.1.0 has the same 88.5% on that run. Four times `BURST_ROOM` only brings it to 94%, for 4 dB more reach,
and would change old hours under their old versions, so it stays.

24 runs of 25 hours found a wrong answer that no short run could. One generator's trend takes noise to its floor or ceiling and leaves it there.
After some hours the sensors' kernel had no motion left (10⁻⁶ dB²), while the clusters' flow, which goes on from its last fit, still had 1 dB².
The second stage then took a rim sensor's change for a hundred times as much in the dark cluster. Means reached 150 dB for a true 20, and one run's
days held 90% at 0.95 over all estimates. A kernel with no motion now takes the flow's, and the largest error in the last seven hours of those two runs
fell from 283 dB to 12. Calling such results unknown was the other choice, but they can be estimated well. Of the 24 runs, 19 were then
repeated on the same seeds, and both of those now hold for each kind and scope. The other five, all with lost readings, keep their first results, in which
they held over all estimates. That makes 24 days' runs that hold over all estimates, from 23, and 22 for each kind and scope, from 20.

Not fixed: where most of a gateway's noise sensors sit at their floor and one leaps by tens of decibels, a sibling's lost readings can be imputed
30 to 50 dB too high, with a tight bound. It was about a dozen results in some thousands of windows, but one is enough to spoil a district's daily Leq, as it did in one run.
