# A cheaper promise, by the source's footprint

**Problem.** The room for an unseen source was 1.4 to 3.2 times what any rule must leave. Its formula takes sensors to be spread evenly, and it grew
with the rim's alarm, which is a fifth to a third on in calm weather. A model made these trials.

The inputs of the bounds were saved in every fourth window of 159 campaign runs (seeds from 2100000) and 308 dense runs of `unseen` (2200000 and
2210000), and rules were scored on those, for sensors alone. Scores are over the old rule's, at 0.95 in the campaign runs. A run is *short* if its
coverage is under any confidence from 0.5 to 0.99, and *breaks* the promise if it is over 2 points under.

| Rule | Score | Campaign runs that hold for each kind | `unseen` runs short, broken |
|---|---|---|---|
| The old one | 1 | 158 | 2, 1 |
| The lesser of it and the footprint × 1; × 1.1 | 0.93; 0.95 | 158 | 3, 1 |
| That × 1.1, with the alarm squared; cubed; half as keen | 0.93; 0.92; 0.91 | 158 | 3, 1 |
| The alarm squared and half as keen | 0.88 | 158 | 4, 1 |
| The alarm squared, and the room added to hazard and rim by a 4-norm | 0.90 | 157 | 9, 2 |
| The footprint also as a floor, with the alarm squared and half as keen | 0.92 | 159 | 4, 1 |
| **The footprint × 1.1 in the old rule's place, up to 0.95 only, less what live sensors pass on** | 0.89 | 158 | 3, 1 |
| The same × 1.05; with the alarm a third as keen | 0.88; 0.87 | 158 | 3, 1 |

The last row looked no worse, but an earlier study broke the promise at 0.88, so we stopped. The thin margins of the other rows were at 0.99, so from
there up the old rule stays, and so does all that an all-clear rests on. Districts keep their room. By kind, the chosen rule scores 0.87 for
temperature, 0.80 for PM2.5 and 1.01 for noise. On 19 runs of the fresh campaign that were repeated with the old rule, sensors scored 0.902 and
districts 1.000. On the `varied` generator alone, sensors scored 0.95, and 1.08 at a confidence of 0.8.

In a hole of one gateway the footprint broke the promise by 3 points, since road works stood between the sensors that sources are tried at. So it serves from 60 silent sensors.

## Four breaches that the old rule had too

| Run | Held | Cause | Change | Cost |
|---|---|---|---|---|
| Heat at the rim of 60 dark gateways: the broken run of every row above | 91% at 0.95 | Kriging spread the heat over the hole, and a fifth of the truths lay *under* their bounds | Where the rim points to a strong source, the lower side allows for the lift as it does in smoke | Under 0.1% |
| A front into a town 250 m across | 93.5% at 0.99 | A network narrower than a source had no room at all | It has room for a front from 75 m across | Not measured |
| A front into 2 gateways | 95.3% at 0.99 | Most of the hole lay inside the live clusters' hull, but the front had passed that before it was believed | Under 60 silent sensors, their hull is that of the clusters' middles | Not measured |
| A front into 1 gateway of a sparse town | 77% at 0.8 | The same | The same | |

We first took the heat run for too little room, and tried the footprint as a floor. That left it exactly as it was. The three fronts were the only
misses in the first fresh check, of 336 runs (seed 2410000). All four are now tests, and 84 more fronts on fresh seeds all held. So did all 336 when they were run again.
`benchmarks.alerts.levels` gave the same minutes before and after, on seeds 2000 to 2005, and no false all-clear. [The campaign](coverage-runs.md) has the other fresh seeds.
