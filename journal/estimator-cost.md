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

## Trimming an estimate, with the same answers

Estimating lies between a window's last report and its block, so it was profiled again line by line, for 40,000 sensors of three kinds.
Milliseconds a window on a quiet machine, as the range of three alternating runs of 40 windows:

| Silent sensors | Before | After |
|---|---|---|
| One of each kind | 28–30 | 27–30 |
| 0.2%, drawn anew in each window | 49–54 | 35–42 |
| 2%, drawn anew | 117–124 | 82–96 |
| 60 adjacent gateways | 112–116 | 97–105 |
| The first window of that | 134–173 | 117–131 |
| 60 gateways and the 2% | 220–248 | 182–202 |
| Observing a window, in any of these | 5.1–6.5 | 4.0–5.1 |

Means moved by about 10⁻⁷ of a bound, widths by under 10⁻⁶, and no reason or neighbour changed. What each change saved by itself, under the
profiler and on a busy machine, so only roughly:

| Change | Saves, ms |
|---|---|
| Districts' totals, bounds and audits as arrays, not a loop | 30 with 2% silent, which reaches every district; 4 in a hole |
| Sums down the history's columns by rows, with `fmax` and matrix products for masks | 10 with 2% silent; 3 in a hole |
| Shallow trees for one query, and the standing tree where every cluster is live | 7 with 2% silent |
| Each leaping sensor's neighbours looked up once, and medians by sorting | 3 |
| Counting in place of `np.unique`, which hashes | 2 |
| Sparse matrices for the gateways' shares | **Cost** 1.5 more: making one takes longer than the dense product |

I expected to halve it, and did not. No line is now over 5% of an estimate, which makes some thousands of small array calls for each kind.
One silent sensor costs 9 ms a kind because its liveliness, its baseline and the common course are judged against all 800 clusters'
56 blocks, the present among them. Keeping those between windows would change answers. Keeping a stable hole's groups and their covariances
would save about a tenth, but not in its first window, nor whenever a sensor on its rim comes or goes, so it was not built. Cholesky solves
of the groups' systems were no faster than `np.linalg.solve` (1.6 ms against 1.3). What is left needs compiled code.
