# Drift, and correction by stations

**The problem.** On Antwerp's real data the `smoke` rule's threshold was passed in 402 hours by the sensors' mean, and in 14 by the stations'.
Nothing listed dead or drifting devices either. A study had chosen the method for correction, on four sets of data.

## Choices

**Both are clients, and go a day at a time.** The study held every hour in one array and sliced out the past. Here a day is answered and then learned from,
so no later hour can leak in, and memory does not grow with the period. That made a sensor's level the median of its days' medians, not of its hours.
The figures did not move: RMSE 2.34 and 3.50, against the study's 2.3 and 3.5.

**Room for an unlike site goes by the stations within 30 km,** not by all. The study had one city at a time. In a country, 200 stations would have left almost none.

**A lone station is not scored against its own correction.** The study let it be, which makes its errors zero. It now falls back on the fit alone, whose bound is wider.

**Sensors that are only evidence are a model of their own,** and are not the cheap sensors' neighbours. Otherwise a station that the user had not named, 20 m from one that was, would have taught as a cheap sensor.

**Tables of hours gained the share heard, and the share due.** They had hidden any hour under 75%, so a weak device looked dead. The column is optional, and the
edition was not raised, as that would build every compacted day again. Days from before it count toward `last_heard`, but not `capture`.

## The threshold for drift

The study flagged a change of 30%, which cannot find most steps of exactly that. Thresholds are shares of that step, in logs. Steps were injected into sensors that were not flagged anyway.

| Threshold | Set | Days flagged as recorded | ×0.7 | ×1.3 | ×0.85 | ×1.15 |
|---|---|---|---|---|---|---|
| 0.6 | PMS5003 | 4.7% | 57 of 57 | 57 of 57 | 49 of 57 | 34 of 57 |
| | OPC-N3 | 22.1% | 32 of 32 | 31 of 32 | 24 of 32 | 23 of 32 |
| **0.75** | PMS5003 | 4.1% | 59 of 59 | 59 of 59 | 29 of 59 | 17 of 59 |
| | OPC-N3 | 19.3% | 38 of 38 | 36 of 38 | 17 of 38 | 18 of 38 |

The higher one still meets the target, and sends fewer people out. It was chosen on these sets, so there is no fresh check. Whether the OPC's flags are true drift is not known.
The step for kinds that go by difference, a sixth of the margin, is a guess with no real data behind it.

## Not done

The count beside each rule goes by hourly means, not by the alerts that really opened.
