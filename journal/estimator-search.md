# One search for what could be hiding

## The problem

After the last round's fixes, districts' scores were 1.84 times the earlier ones, and room for the stated source was two thirds of that. A study of saved inputs found that the formula gave 1.3 times what any stated source could add, and in
a tenth to a fifth of results too little. Its prototype tried the sources themselves, and scored 0.81. It nearly doubled the estimator's CPU in an outage.

## Method

Replays are too slow to tune on, so the estimator was pickled at 8 to 12 windows of each of 460 runs, and at 150 of each real recording, with the truth. One trial on all of them takes half a minute on five cores.
Their seeds are from 13000000, 19000 and 29000. Figures are of those unless they name the board, whose seeds are from 14000000. Scores are at 0.95, as districts and then sensors.

## Toward the floor

| Change by itself | Calm cities' scores | Taken |
|---|---|---|
| The prototype, over ec1130d2 | 0.825, 1.02 | Yes |
| Sensors' room between 0.95 and 0.99 is found from its own count of misses, and the knot of 0.99 gives up to 30% of it | 1, 0.95 | Yes. The prototype's rule raised the lower knot, and did not even ensure that room |
| The room takes the place of a sensor's usual error, with a quarter of that on top among 50 or more, and not in quadrature | 1, 0.97 | Yes, with a fifth |
| No usual error on top at all | 0.94, 0.97 | No: a calm run missed. Districts keep 0.4, and 0.55 in decibels, where they had 0.65 |
| A district's test margin and usual error in quadrature | 0.985, 1 | No. It needs a second search, and one more `worst` run missed. See `experiments/search` |
| Sources taken strongest first, counting only sensors that still lack room | 1, 0.96. Greedily, 0.89 | No. It needs a sort for each knot. The greedy form leaves the deepest sensors next to no room |
| A margin of 2.25 deviations, and rises below zero counted | 0.99, 0.99 | No: two `worst` runs missed for their districts |
| A margin of 1.5 | 0.98, 0.97 | No |
| The knots of 0.8 and 0.9 have the room for 0.87 and 0.93 outright | Not at 0.95; wider below it | Yes. Raising them only by what was lacking let a bound shrink as a silence grew |
| A loud event has its room after 60 s, not 120 | About 1.01, 1.01 | Yes. Road works start at once, and two runs of `unseen` missed for their districts that ec1130d2 held |

I guessed that the test's margin was much of the room. It is 2%: most holes are deep enough to hide the whole source, so the room is already what a stated source adds. Dense random sources reach 0.99 of it.
What is left is the lower side. It was not cut, since `heldout-blackout-200-40-7710004` already misses there for its PM2.5 districts, exactly as on ec1130d2.

**Fronts, steps and habits stay outside the search.** Leaving each out altogether bounds what a search could gain:

| Without | Calm cities | Real recordings | Why it stays |
|---|---|---|---|
| Fronts | 0.95, 0.96 | 1, 1 | Districts already go by the worst direction. Where half a city is dark, the stated front can use all of its room |
| Habits | 1, 1 | 0.65, 0.61 | No live sensor can rule out a silent one's habit, so there is nothing to search. Heeding only the same hours of earlier days would cover less than is stated |
| Witnesses and edges | 0.97, 0.97 | 0.96, 0.97 | They measure, and assume no event |
| The rim's plumes | 0.99, 0.98 | 1, 1 | Drifting smoke is longer than the stated source, and the likely range needs them |

## The prototype left sensors too little room

A slow twin tries 3,000 sources that are wholly hidden, and counts the sensors that the worst one would make miss. The worst place is amid a few sensors, and is a sharp peak.

| Search | Of 80 holes of under 100 sensors, too many miss at 0.95 | At any of eight confidences, summed |
|---|---|---|
| ec1130d2's formula | 0 | 13 |
| Amid up to 4 sensors, half a width apart, as in the prototype | 6 | 35 |
| The same, and again around each knot's two worst sources | 5 | 31 |
| **Amid up to 8, a quarter of a width apart** | 1 | 1 |

In the one that is left, 2 of 24 sensors miss where 1 may. Among 27 larger holes, one is over by 0.5 points at 0.99 and by 0.2 at 0.98; ec1130d2 had one too. No replay has shown either, even with the source put at the sensors' worst place.

## On the board

No constant was tuned on the board's seeds. It ran twice. The first run showed [an older bug](bugs/strong-fire-is-forgotten-once-its-rim-is-believed.md), and a model tester found [a regression](bugs/search-rules-out-a-walled-in-source.md).
The second has both fixes, and [the manual](../docs/accuracy.md#the-scoreboard) has its figures. The second fix raised `worst`'s district score from 0.81 to 0.92. Afterwards the margin for a hidden step went from 3.5 to 4, which should add under 1%.

| Over ec1130d2's | Target | Result |
|---|---|---|
| Districts' score | 0.78 | 0.82 |
| Sensors' score | 0.90 | 0.95 |
| The real recordings' districts | 0.85 | 0.87 |
| Undecided minutes for `smoke` in clean air | 0.65 | 0.37 |
| CPU to estimate an outage's window | 1.1 | About 1.15. Under heavy load, three pairs gave 1.42, 1.11 and 0.86 |

The first three are missed. The fixes to wrong answers took back about 3 points of what the trials gained, and each further gain that I tried made a run miss or cost CPU. Faulty sensors are on the board, but nothing was tried for them.

## Cost

Times are in core-ms to estimate one window of 40,000 sensors with 60 gateways dead, on a busy machine. ec1130d2 takes about 140.

| Step | Time |
|---|---|
| The prototype | 250 |
| One tree for all queries, one far query for places that lie together, and a coarse grid where many sensors may miss | 216 |
| Sensors' room from the coarse grid alone, and traces by one matrix product | 174 |
| A tree of only the clusters around, and no medians for steps that are not there | About 161 |
| No second pass for a lone sensor, no past of the targets where there is no edge, and no plumes of next to no weight | 160, 164 and 172, in turn with 138, 157 and 149 for ec1130d2 |

I did not keep results from window to window. Single sensors come and go in every window, so a cache would have to go by parts of the hole, and replicas would no longer find the same from the history alone.

## A step that the weather hides

If the town steps while its weather goes the other way, the live sensors show less than the step, or nothing. The story `nudge` draws steps of 0.7 to 4 times the weather's deviation, and 11 of 120 broke the promise.
An [earlier attempt](bugs/silent-area-stays-while-the-town-steps.md) added two typical moves of a cluster, and doubled thermometers' scores. But a step of the town is common to all its clusters, so only the weather that they share can hide it.
In a city of 200 gateways that is little. The trials are on saved inputs, and scores are over those with no such room.

| Room | Of 120 towns, hold: over all estimates, each scope | Calm cities' scores: districts, sensors |
|---|---|---|
| None | 109, 100 | 1, 1 |
| The clusters' move, plus 1.5 deviations of the cell's. Districts get it only where they are many | 116, 112 | 1.002, 1.002 |
| The same with 2.5 | 120, 115 | 1.004, 1.006 |
| The cell's move beyond its trend, plus 2.5 deviations, for every district too | 118, 115 | 1.008, 1.002 |
| The same with 3.5 | 120, 118 | 1.013, 1.005 |

Of 100 fresh towns, one then held 95.9% at 0.98 (15000022). **So the margin is 4,** with which it holds. That was not run on fresh towns.

Leaving out the trend is what lets districts have this room without holding back a heat wave's alert. On hourly windows the same room raised the real recordings' district scores by 24 to 29%, since the course of the day passes for a step.
So windows of over two minutes keep their stated limit.
