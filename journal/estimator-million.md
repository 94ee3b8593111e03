# The estimator at a million sensors

**Problem.** A million sensors are 18 cells of 55,000, or 85,000 with the halo. When 7.5% of the gateways die in one patch, one cell has
35,000 silent sensors. Its estimate took a second, between its last report and its block, and its readers are the slowest 1%. The aims were
0.3 s for that cell, 0.05 s for an ordinary one, 3.5 core-seconds a window for all estimating, observing and learning (0.12 at 40,000),
60 MB for a cell, and no step of learning over 50 ms. Answers were to stay the same.

**The floor.** Counted, not measured: the darkest cell needs about 20 million exponentials and 0.2 GFlop, and reads 13 MB of history and
60 MB of factors. That is about 25 ms on one core. It takes 400 now, in some thousands of NumPy calls, and no line has over 5%.

## Result

`benchmarks/estimator/million.py`, in three alternating runs on a machine of its own. Milliseconds a window, as the range of the runs.

| | 0.2.0 | Now | Aim |
|---|---|---|---|
| Darkest cell's estimate, mean | 905–1,105 | 439–482 | 300: **missed** |
| Its slowest window | 1,212–1,947 | 852–1,360 | |
| Its first window | 964–1,077 | 642–738 | 300: **missed** |
| A cell with only a few silent sensors | 32–36 | 27–29 | 50 |
| A cell with 28 scattered late gateways | 144–178 | 82–91 | 50: **missed** |
| All cells on three nodes: no outage | 1,802–2,256 | 1,153–1,348 | 3,500 |
| The outage | 3,602–4,376 | 2,569–2,898 | 3,500 |
| The outage and late gateways | 5,566–6,885 | 4,498–5,208 | 3,500: **missed** |
| Longest step of learning | 109–166 | 51–66 | 50: narrowly **missed** |
| 40,000 with 60 gateways dead: the estimate | 107–119 | 80–97 | |
| All its work | 160–178 | 148–182 | 120: **missed**, and no gain |
| Restoring a cell (CPU, on a busy machine) | 780–930 | 420–480 | |
| MB between calls: a standby, a leader, the darkest cell's leader | 71 for a standby | 58, 85, 164 | 60 for a leader: **missed** |

An earlier trial, with a busy host, read up to twice as high for both. In its two noisy pairs the new code was slower at 40,000.

## What each change gained

Milliseconds of the darkest cell's 1,370 under the profiler, on a busy machine, so only roughly.

| Change | Before, after | Effect on answers |
|---|---|---|
| Trace plumes 256 neighbouring targets at a time, and only those that reach them. No traces are kept, where they held 24 MB a kind | 350, 57 | Widths by 0.1% on average, and 5% at most. A small hole pays some 5 ms, as its traces used to be kept |
| A district reads only its own clusters' covariance. The dense product had also met denormals, from an unclipped exponential | 203, 30 | Rounding |
| Factor a standing outage after the window before, as a job of learning | 161, 0 on the path | None. It costs 5 to 8 ms a window more in all. It foresees every window but those in which gateways come or go |
| Solve groups in batches of one size, and eliminate the clusters before the rim | 242, 129 | Rounding |
| Bridge gaps in single precision; zero NaN by multiplying the bits | 50, 23 | Rounding |
| Sum a drift's shapes together | A third of its share, in small patches | Rounding |
| A few lone silent sensors no longer count as an outage, and a large young cell with none learns at half pace | Learning with no outage, all cells: 900, 400 | The pace that a cell with nothing silent had |
| Learning is a generator, put down every 20 ms | The longest step, above | None |
| Counts in 16 bits | 11 MB a cell | None |
| Spacing and cluster shape from a sample of 5,000 | About half of the geometry's time | Ranges move slightly, in kinds of over 5,000 sensors |

On 36 paired replays of small towns, the scores of noise and PM2.5 moved by 0.4% or less. Those of temperature have the cost of
[sharing smoke's signs](estimator-plumes.md#smoke-as-a-sign-of-heat).

Factoring ahead had been [dropped](estimator-cost.md) to save CPU. It is back because the wait counts for more, and because it now builds
only what the window would have built.

## Not done, and why

- **Planning the whole estimate before the close.** About half of what is left does not depend on the window's values, if liveliness leaves
  out the present. But one new suspect changes the targets, so it needs a second solve and a merge, and the slowest windows would gain nothing.
- **Native code.** The largest piece, the groups, is a third. It would put a compiler into every install for about 100 ms in one cell.
- **Threads for the kinds.** 430 against 399 ms in the darkest cell and 83 against 91 at 40,000, since small calls hold the interpreter's lock.
- **Smaller patches** would halve the first window's factoring, by my count, but more districts would straddle two, whose errors are joined only crudely.
- **Factors in single precision.** The unknown level makes their rounding a tenth of a deviation, by my estimate. They are 80 MB of the darkest cell.
- **A lighter standby.** 34 MB is the history, without which taking over costs a restore. Half-precision values would save 10 MB.

NumPy's costs that surprised me, in ns an element of single precision: `maximum` or `fmax` with a scalar 0.6, against 0.2 for a two-sided
`clip` and 0.09 for two arrays; `where` 3.3 and a boolean index 4.5 on a random mask, against 1.1 for `compress`.
