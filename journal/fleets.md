# Fleets whose devices are unlike each other

A model tester found that bounds missed, and alerts were false or missing, once devices failed by maker or by carrier.
The campaign had not shown it, since its silent sensors are like its live ones. `benchmarks/accuracy/fleet.py` now drives a hub's own summary and a real publisher with any readings, and `fleets.py` has the stories. A model made these trials.

## Options

Scores are interval scores at 0.95 over those of 8521ad25, in nine runs of the campaign's generators from seed 51000000.

| Problem | Option | Result | Taken |
|---|---|---|---|
| A maker's gain | The ratio of values plus the root scale's knee | The knee hid a fifth of the gain. Sensors held 79%, and districts 28% | No |
| | The plain ratio, within a factor of 3, on the rise since | 100% and 100% | Yes |
| A maker's noise | Its own scatter as the least reach, after the hold-outs' calibration | 97%. With the gain, scores are 1.004 for sensors and 1.002 for districts | Yes |
| A blocked sensor | Always leave the nearest live sensor out | Scores 1.094 and 1.037, with the above | No |
| | Only if the second is half a width further | 1.028 and 1.014 | No |
| | Only if it is a whole width further | The same coverage in the story | Yes |
| Room through revisions | Keep the first version's offsets | That version can be unknown, and its everyday error cannot be told from its room | No |
| | Store the room with the hole | A new block format | Yes |
| The share that may miss | Count it for each hole | Not built. Every lone dead sensor, and each of many dead gateways, would get nearly the whole peak | No |
| | Count it among the overdue, and give watched places the whole room | | Yes |
| Frozen devices | Many that stop in one round, with the runs just shorter as the test of calm air | At first calm air passed, since sensors that had moved no longer counted as lively. They now count among the shorter runs | Yes |
| Two levels | Doubt them only while some of the lesser one are believed | Frozen or broken majorities won, since the sound devices were the suspects | No |
| | Always doubt them | A fifth of blocked inlets would hold back every alert | No |
| | Doubt them unless under a third are outvoted by sensors that still move | | Yes |
| Places among slow devices | Keep the room in the verdict, and leave it out of the ending | It changes from window to window, so alerts still never ended among 40 devices | No |
| | Leave it out of both, as for districts | | Yes |

A blocked sensor on an outage's rim is still trusted, if the next live one is within a source's width of as near. The district's room then comes from the hole's middle.

## All together

One round of the campaign from seed 51000000, cut to at most 100 gateways and 30 minutes, has 43 runs. Nine of them chose the options above.
Over 8521ad25, the scores are 1.011 for sensors and 1.003 for districts. The worst run is `varied-scattered`, with 1.36 and 1.25 for PM2.5, from the rule for lone survivors.
`national-tails-1000-20-51000002` has two scores that fall short, before and after, and no other run has any. CPU was the same, on busy cores. The board of alerts was not run.

The worst of three fresh runs (`python -m benchmarks.accuracy.fleets --seed 52000000`) held as follows, at 0.5, 0.8, 0.95 and 0.99.

| Story | Sensors | Districts |
|---|---|---|
| `alike` | 84% 97% 100% 100% | 98% 98% 100% 100% |
| `low-gain` | 92% 98% 100% 100% | 92% 97% 98% 100% |
| `high-gain` | 88% 96% 99% 100% | 95% 98% 100% 100% |
| `falling-smoke` | 91% 98% 100% 100% | 94% 97% 98% 100% |
| `sparse-gain` | 100% 100% 100% 100% | 100% 100% 100% 100% |
| `noisy` | 55% 84% 97% 100% | 89% 95% 100% 100% |
| `noisy-in-smoke` | 57% 84% 96% 100% | 98% 100% 100% 100% |
| `noisy-slow` | 61% 90% 99% 100% | 100% 100% 100% 100% |
| `noisy-thermometers` | 56% 85% 96% 100% | 83% 92% 97% 100% |
| `noisy-microphones` | 53% 84% 96% 100% | 86% 95% 98% 100% |
| `lost-in-clean-air` | 57% 85% 98% 100% | 96% 100% 100% 100% |
| `lost-in-smoke` | 57% 84% 98% 100% | 96% 100% 100% 100% |
| `most-lost` | 61% 88% 98% 100% | 100% 100% 100% 100% |
| `late-around-a-fire` | 14% 55% 82% 93% | 100% 100% 100% 100% |
| `blocked-survivor` | 78% 89% 97% 100% | 100% 100% 100% 100% |

In `late-around-a-fire` only the sensors in the fire are still silent, and late data does not revise their bounds. That is a known issue.

## Levels

From level 5: stalls, two levels, a district's last sensor, the errors of hubs' sensors, sensors whose readings may be on their way, places' verdicts, and holes' rooms.

At any level: the estimator's own widths, the order of equally near sensors, a verdict's lag on long windows, that stuck suspects outvote nobody, and the counts of outages. None of those changes what a stored field means.
