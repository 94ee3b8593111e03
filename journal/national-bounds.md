# Bounds in a national network

**The problem.** A model tester ran 0.4.0.dev2 on 3,000 to 12,000 devices that send every 60 to 300 s, each on its own clock and with its own offset.
With 60 s windows, 95% bounds on temperature held 76%. In one recording the estimator failed, and a recalibration blanked the map. No generator of ours had mixed paces, so
`synth.country` came first. It has about the tester's paces and offsets, but another map and weather, and the tester's script was kept as a held-out check. Seeds under 1,000 were for tuning.

## One variance for unlike pasts

The first guess was that the kernel's constant term was fitted too low, since slow sensors fill few of its filters. It was not the cause. The second stage solves a cluster's silent
sensors as one group, whose variance is that of their *mean* change. At 300 s nearly all silent sensors are offline, so the group is alike. At 60 s most are between two readings, and the one that
was never heard got their variance. Hold-outs could not show it, since they hide all their sensors for one length of time.

Groups are now split wherever ages differ by a factor of six. That also helps the slow sensors, whose change no longer takes in a part of their neighbours' levels.
Scaling each target's variance within the group was considered and not built: it would leave the means as they were.

| Each change by itself, on tuning seeds | Sensors' temperature score | Other effects |
|---|---|---|
| Groups by age (20 runs) | 0.91 | Runs that miss for some kind and scope fall from 11 to 0. Mean errors fall by 4 to 10%. Sensors' unknowns rise from 0.2% to 0.8%, all at 10 s |
| A wide cluster's variance, approximated like its covariances | 1.00 | Least eigenvalue over the noise, at 12,000 devices: from −12 to 0.09 |
| Clusters whose sensors take turns stay in the hull for fronts (10 slow runs) | 0.65 | Before, no cluster was live at 10 s, so all had room for a front. 24 of 24 slow towns still hold through one |
| The spread of few live sensors is at least the recent one (the same runs) | Measured with the row above | Sensors' unknowns fall from 2.1% to 1.2% |
| The never heard reach the quantiles of the heard ones' offsets (7 harsh runs) | 1.01 | Where a tenth of the dust sensors read six times too high, coverage goes from 92% to 95%. PM2.5 scores 0.97 |
| Ten times as many exact ranges in the second stage | 1.00 | Not taken |

## On fresh seeds

`campaign --generator national --seed 7750000` has 100 runs of 300 to 12,000 devices. "Before" is ce7f7b18, and "after" is b46cce6f, which also has [room for a hidden step](estimator-search.md#a-step-that-the-weather-hides).

| | All: before, after | 10 s | 60 s | 300 s |
|---|---|---|---|---|
| Runs that hold over all estimates, from 0.5 to 0.99 | 70, 100 | 24, 33 | 13, 34 | 33, 33 |
| For each kind and scope, from 0.8 | 49, 100 | 11, 33 | 7, 34 | 31, 33 |
| The same from 0.5 | 49, 97 | 11, 30 | 7, 34 | 31, 33 |
| Runs with a `failed` result | 2, 0 | 0, 0 | 0, 0 | 2, 0 |
| Sensors unknown, % | 0.66, 0.25 | 0.57, 0.59 | 0, 0.002 | 1.29, 0 |
| Districts unknown, % | 0.17, 0.05 | 0.15, 0.17 | 0, 0.007 | 0.22, 0 |
| Sensors' score at 0.95, after over before: temperature, PM2.5 | 0.73, 0.98 | 0.67, 0.96 | 0.62, 1.02 | 0.95, 0.97 |
| Districts' | 1.06, **1.54** | 1.24, **3.59** | 1.03, 1.40 | 1.00, 1.10 |

The three runs that miss under 0.8 have only 17 to 28 district results with a truth. An earlier campaign, from seed 7720000 and without the last change to the never heard, also held in 100 of 100.

Districts' PM2.5 is worse because [a district of unheard sensors now has room for a source](bugs/a-district-of-unheard-sensors-has-no-room-for-a-source.md). With short windows a district has
a truth only when all its devices read in one window, so the scored ones are those of one or two devices.

On the tester's script, temperature holds 99.0 to 99.9% in eight runs of 300 to 12,000 devices, and `score` passes them all.

**Elsewhere,** with these changes alone, the cities' 33 runs (`campaign --rounds 1 --seed 7710000`) score 1.000 of before for each kind and scope, with the same unknowns: 0.35% and 0.93%.
The same two of them miss for districts' PM2.5. `real --runs 1 --seed 7740000` prints the same figures before and after.

**What still misses.** With offsets of 1.3 degrees of freedom, a tuning run's districts held 84% for temperature, on 141 results.
At 10 s, each turn's level is off by about 0.2 °C, and sensors between readings have twice the error that they have at 60 s.

## Recalibration

A change of calibration may stand for a new device, so a past used to be dropped when its sensor was next heard. Now the reading decides. The past is dropped only if the step from it fits
the size of the change better than it fits no step, by a log likelihood of 3. A wrong drop is cheap, since the sensor has just been heard. Blending the two pasts was considered and not built:
noise would pull every past the same way. The test takes no sign, so that snapshots keep their format.

It was run on three nodes and four gateways, with 600 devices that send every 10 to 50 s, and 10 s windows. All gains changed by about 4% four times: alone, with a recut into three cells,
20 s before all nodes were killed, and just before one was.

| | Most districts unknown in a window, of 106 | Sensors still unknown at the end | Least coverage in a window after the first change |
|---|---|---|---|
| 0.4.0.dev2 | 62 to 72 after each change | 18 | 92.8% |
| Now | 0 | 0 | 98.5% |

## The room in a calm country

Districts' PM2.5 scores 3 to 12 times worse than inverse distance's, and more where few have a truth. The aim was 0.6 of that score. `benchmarks.accuracy.national_room` computes what the stated source could
really add: 300 µg/m³ on one overdue sensor, over the district's size. It is 10 m wide, so no neighbour can rule it out.

| Devices | Window, s | Results | Score | Inverse distance's | Usable room | Its share of the score | Score with no such room |
|---|---|---|---|---|---|---|---|
| 3,000 | 300 | 2,791 | 23.2 | 2.51 | 20.7 | 0.89 | 2.94 |
| 12,000 | 300 | 3,954 | 7.75 | 0.75 | 6.79 | 0.88 | 1.06 |
| 3,000 | 60 | 17 | 114 | 9.61 | 99.4 | 0.87 | 24.8 |
| 12,000 | 60 | 4 | 81.8 | 0.64 | 75.0 | 0.92 | 6.38 |
| 3,000 | 60, also between readings | 5,569 | 15.0 | 4.54 | 11.8 | 0.79 | 3.91 |
| 12,000 | 60, also between readings | 5,920 | 8.94 | 2.24 | 7.00 | 0.78 | 2.24 |

**The aim is missed, and cannot be met while a district's own bound has room for the whole source.** The usable room plus inverse distance's score, with hindsight, is 0.93 to 1.09 of ours.
The last column is [an experiment](../experiments/district-budget) that lets one district miss, as the promise over a run would allow among 40 or more. It reaches 0.08 to 0.26. It was not taken, since
the district with the fire could then be all clear. Keeping the room for verdicts alone would prevent that, but the published bound would still be wrong there, so it is a change to the guarantees.
