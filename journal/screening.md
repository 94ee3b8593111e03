# Finding sensors that lie

## The problem

The screen of 0.1.0 looked for leaps and repeats in each sensor's own past. A fire that pinned 42 sensors at 999.9 was
called stuck, and the smoke alert cleared with the district at 140 µg/m³. One sensor of 16 at 900 opened the alert in
clean air. A fault that was there from the start was never found, and a later one was trusted again after 21 minutes.

## The sketch that chose the design

A sketch compared each reading with its neighbours in the same window: real air fades at its edges, and a fault has a
cliff. It was tuned on 10 cities of 10,000 sensors and scored on 20 others. titanlib was tuned for each kind. The
sketch and its faults are not in the repository, so this table cannot be run again.

| | 0.1.0 | titanlib | The sketch |
|---|---|---|---|
| PM2.5: faulty time missed / false flags, % | 70 / 0.29 | 50 / 0.18 | 25 / 0.12 |
| Temperature | 65 / 0.09 | 34 / 0.14 | 17 / 0.10 |
| Noise | 75 / 0.001 | 77 / 0.04 | 66 / 0.07 |
| False alert minutes | 1,849 | 3,078 | 442 |

Each rule, removed alone: patches, false alert minutes 442 to 2,022; support by two neighbours, missed alerts 8 to 34;
the immediate flag, 442 to 744; the wait of six windows, flags on real data 7 to 367; the adaptive margin, 7 to 3,808.
Learned offsets gained little, and raised 2,394 false flags on real data. Estimating a suspect as if it had just gone
silent gave 56.8 for a true 61.0; forgetting the minute before gave 61.0 to 61.2.

## From the sketch to the product

`benchmarks/screening` has other faults than the sketch had, so only these columns compare. Seeds 100 to 107 were not tuned
on. That of 0.1.0 is its central screen alone, without its gateways' flags.

| Missed / false flags, % | 0.1.0 | The sketch | The product |
|---|---|---|---|
| PM2.5 | 67 / 0.000 | 35 / 0.143 | 22 / 0.033 |
| Temperature | 61 / 0.000 | 32 / 0.112 | 19 / 0.016 |
| Noise | 67 / 0.004 | 66 / 0.055 | 51 / 0.012 |
| Frozen PM2.5 sensors missed | 12 | 97 | 13 |
| Flags in 1.17 million real readings | 77 | 40 | 53 |
| ms a window, 40,000 sensors | | 11.7 | 10 to 14, with the memory's update |

Of the 53, 51 are in the Intel lab. Every onset that I looked at there but one is a sensor falling from about 22 °C to
near zero. The changes, with figures from seeds 0 to 3:

- **The old persistence check, with an exception for ceilings and floors.** The sketch waited for neighbours to move away
  from a frozen sensor, which in half an hour they rarely do. Frozen sensors missed: 98% to 10%. The exception first
  needed a witness at the same value, and flagged a lone station at AQI-36's ceiling of 500. The network's highest and
  lowest values are now exempt as well.
- **Strikes wear off instead of vanishing.** Sensors that lie on and off, missed: 83% to 72%. Letting them wear off by
  the window held hourly stations for hours, so they wear off in a minute.
- **Three strikes for long windows: rejected.** AQI-36's flags rose from 2 to 46, nearly all real smog at the edge of
  the network.
- **Only close witnesses echo in a small network.** Three bad sensors of 16 crossed the smoke threshold in 4 of 20
  layouts of the sketch's trial, and now in none of 200. Networks of three and four are judged against every witness.
- **Wild witnesses with nothing in between are no skirt.** Found by accident, in a test of the map. With a tenth of the
  sensors wild, up to a third of those had two wild witnesses, and were believed. Now over 90% are found in the first
  window, and ceilings missed fell from 11% to 2%. In 20 fires from three generators, the worst district's screened
  average still equalled the true one.
- **Only candidates are scored.** A sensor near the network's median, with no raised neighbour, cannot be odd. Patches
  are sought among the rest alone, and neighbours are looked up when first needed. Tightening the candidates for
  patches took 14.4 ms to 9.4 and changed no miss rate by more than a point.
- **A wide patch is believed.** Many gateways do not fail at once. This is a judgement: a missed alert costs more than a
  false one. See below.

## Hazards with a sharp edge

Whole districts were lifted over a threshold, flat or noisy, in networks of 6, 16, 54, 200 and 1,360 sensors, and run
through the default rules. 20 of those 30 runs gave a wrong alert. There were four causes.

| Cause | Effect | Change |
|---|---|---|
| A wide patch of one number was taken for a code | A district pinned at 999.9 cleared its alert; a flat 200 raised none | Codes are recognised by value, at the gateway too, as one reading of ten hides in a mean. Any other number is believed |
| Only a raised patch could be believed | With half the network in smoke, the clean half was suspect, and got the alert | A low one is too, unless it reads what a blocked or dead sensor does |
| The gateway test overruled a believed patch | A district of five gateways in a row stayed at a warning | Its members are exempt |
| Six links split a patch at gaps between gateways | The same | Twelve links. Scattered faults then link up too, so a patch must also be solid |

All 30 are now right. On the benchmark, false flags went from 0.033% to 0.026% for PM2.5, and misses from 22% to 23%.
The price is that four adjacent gateways which all send 999.9 now raise an alert.

Other layouts and faults found four more. None of these changes moved the benchmark by more than a point.

| Case | What failed | Change |
|---|---|---|
| A gateway's sensors huddle within 90 m, and all send 999.9 | Their nearest were each other, so there was no verdict, and a false alert | The six nearest gateways witness, two sensors each |
| They go wild, each to its own level | The doubled margin made them wait a minute, which was enough for a false alert | It decides only whether they are odd |
| A third of the town freezes, and smoke comes | So many peers repeated that none was stuck, and the low patch was believed | A low patch that has stopped moving is not |
| A fire pins one gateway of nine | 1 of 60 fires lost three quarters of its district's average | A peak is judged by its nearest sensors on other gateways. None of the 60 loses over 1% |

Backlogs come a gateway at a time, so the first of a hot district stood alone and was suspect for good, and its spell was
never corrected. A revision now judges again the patches that it touches. Giving those sensors a new version was tried
and dropped: nodes serve exact rows without a majority, since they never change. So only the district's screened value follows.

## Where it runs

The screen runs before the estimator, which sees suspects as silent. Its answer is the screened view. The view as read is
that one revised with the suspects' readings, by the code that takes late data. Calling the estimator twice was the
alternative, at 100 ms a call with 60 gateways dead. The price is that one suspect makes a window with no silent sensor
call the estimator, about 8 ms for each kind that has one.

Strikes are stored in the block, so a standby takes them in under half a millisecond and never runs the buddy check.
Memory is kept by sensor and not by window, so it also advances when every reading comes late.

## Gateways' errors

A claimed error is compared with the sensor's usual step between windows. The limits are wide, since a gateway knows
more than the centre. Of honest part-filled results, they overruled none of 123,000 under radio loss and a fire, 2 of
12,869 with 5-minute windows, and 32 of 19,415 on AQI-36 with 6-hour windows. A lie of ten times passes.

## What the estimator forgets

At first it forgot a suspect's last three minutes. Run through the real alert rule, three adjacent gateways with blocked
inlets then kept a district at a warning for good: their sensors were estimated at 35 for a true 60. Two things were wrong.

| District mean, true 52.4 or 61.3 | Three minutes | And their gateways' means | All of the past |
|---|---|---|---|
| Blocked from the start, found at once | 57.1 ± 3.1 | 61.1 ± 0.1 | 61.1 ± 0.1 |
| Blocked in air too clean to show it, then smoke | | 50.9 ± 1.4 | 52.4 ± 0.04 |

So a suspect's whole past goes, unless it only spiked.

## A faulty sensor that falls silent

The promises are about what sensors read. A gateway that sent 6553.5 and then died was estimated as clean air, and 0 of
50 district bounds held. Publishing the district as unknown would last as long as a dead sensor does. So the sensor is
unknown, and for a day the district's bound as read leaves room for its last reading. The screened view does not.
