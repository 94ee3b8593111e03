# Halving the estimator's cost, and sharing its learning

**Problem.** With 60 of 800 gateways dark, a replica spent 0.32 core-seconds a window on estimating and learning, and all three learned.
At a million sensors, learning took 8 core-seconds a window, and standbys all refitted in the same window. Only 21% of a worker's profile was BLAS.

Milliseconds a window under the profiler, at the start: refits 96, hold-outs 75, factoring ahead 73, estimating 129, observing 6.

| Change | Saves, ms | Costs |
|---|---|---|
| Refit every 60 s, not 20 | 60 | Up to 1.6% of the score, and 2 to 4% at fronts. Every 120 s would cost 1 to 3.5% more |
| A hold-out every 40 s, not 20 | 43 | 0.1 to 1.2%. Every 80 s would cost up to 0.7% more |
| Use a patch's factor again while its lags stay within 15%, and no longer factor ahead | 51, with far clusters dropped | Nothing measurable. Over half of the windows reuse it, and the rest factor on the way to the block |
| Keep the plumes' layout while the hole and the wind stay the same | About 15 | Nothing |
| No plumes for lone silent sensors | 50 of 178, with 2% of sensors dead and no hole | Nothing: they hide no source |

A cell of 200 clusters or fewer keeps about the old pace, since it is cheap and has less data for each fit. The pace is in seconds, so a site
with long windows learns in each.

On a quiet machine, alternating three times over three seeds, the total went from 0.298–0.320 core-seconds a window to 0.150–0.174.
Estimating alone is unchanged, at 0.10: it gained the factoring and lost as much elsewhere. No line is now over 7% of the whole, so a
further halving would need native code for many small array operations.

**Sharing.** `learn_step` does one refit or one hold-out of one kind, in 35 to 75 ms, the most overdue first. `parameters` has all that
those make, and names no sensor. A standby only observes, in 6 ms. A kernel is used for up to 10 minutes, or as long as the history that
it saw, with its variances times 1 + (the share of that life)². The share itself, unsquared, cost about 1% at the ordinary pace.
A snapshot carries the parameters, and restoring one takes 0.54 s for 40,000 sensors, where it took 0.82 s and then a fit.
