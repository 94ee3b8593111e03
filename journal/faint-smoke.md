# Faint smoke, revised room and points' bounds

[The last campaign](released-event.md#the-whole-campaign) left three regressions against the release, ec1130d2. A model made these trials.

## Districts missed under drifting smoke

In the fires 43005002, 43000020 and 43005103, one district's PM2.5 lay above its bound for minutes. Smoke that drifts added 1.2 to 3 times the room for the stated bell.
The rim pointed to it, but faintly: its term was about a tenth of the error. That term is what a plume adds, times the root of its chance, and it joins the room in quadrature. So it added next to nothing until the plume was certain.

The trials rescaled the saved district bounds of 52 fires and 9 calm runs from seed 43000000, which include those three. So **the constants were fitted on the campaign's seeds.** Scores are of PM2.5 districts at 0.95, over those of 2aa65bc0.

| The rim's term for districts | Of the three, hold | Score: fires, calm | Taken |
|---|---|---|---|
| Twice as much | 2 | 1.10, 1.01 | No |
| Three times | 3 | 1.24, 1.03 | No |
| Four times, up to three times the room | 3, and 43005042 | 1.24, 1.05 | No |
| Four times, up to 0.17 of a `source` on each silent sensor | 3. In a replay 2, since 43005002 held 92.4% at 0.95 | 1.02, 1.03 | No |
| **The same, up to 0.25** | 3, in replays too | 1.04, 1.04 | Yes |
| The same, up to 0.42 | 3 | 1.09, 1.05 | No |

A plume with a chance of one in 16 now counts in full. Above the limit the rim leaves no doubt, and more weight only costs. The rule is for kinds that are smoke, and not for sensors or the likely range.

**It costs a target that was met.** In the board's 12 runs of alerts, 165 of 781 minutes in clean air are undecided for `smoke`, where 121 were. That is 0.80 of the release's 207, for a target of 0.65. With a limit of 0.17 they were 145.

## The whole campaign

All runs are of a3d32339, and each ran once. Figures in brackets are the release's. Those marked * are from [the earlier run](released-event.md#the-whole-campaign) on the same seeds.

| Part | Seed | Runs | Hold over all estimates, from 0.5 to 0.99 | For each kind and scope | Score over the release's: districts, sensors |
|---|---|---|---|---|---|
| Cities | 43000000 | 330 | 330 | 329 (at most 329) | |
| Their first round | | 33 | 33 | 33 (33) | 0.840, 0.972. For 2aa65bc0, 0.835 and 0.972 |
| **Fresh fires,** every second one | 47000000 | 50 | 50 | **47 (49)** | 0.781, 0.969 |
| Countries | 42000000 | 100 | 100 | 97 (at most 83, since it holds 13 of the first 30*) | |
| `unseen` | 41000000 | 112 | 112 (111*) | 111 (111*) | |
| `stories` | 41000000 | 100 | 100 (99*) | | |
| `worst` | 41000000 | 60 | 60 (60*) | 60 (60*) | |

The shares of unknowns are as before. The release did not run on all 330 cities, but it misses in the one that misses here. The real recordings were not run again.
With the limit of 0.17, only the three fires and the alerts ran.

| Minutes, in the board's alerts and faults | Now | The release* |
|---|---|---|
| Missed, of 257 over | 31.8 | 32.2 |
| False | 5.5 | 6.3 |
| Wrongly `under`, and false all-clears | 0 | 0 |
| Undecided for `smoke`, of 781 in clean air | 165 | 207 |
| False warning from the wrong scale; from the sun | 9.7; 0 | 27.8; 20.3 |

| Runs that miss for a kind and scope | What held at 0.95 | The release |
|---|---|---|
| `heldout-plume-60-30-43005042` | PM2.5 districts 65%, and sensors 90% | Misses |
| `synth-inside-200-30-47005006` | PM2.5 districts, 92.7%. Without the new rule, 86.5% | **Holds** |
| `synth-inside-100-30-47005062` | The one temperature district, 89% | **Holds** |
| `varied-inside-60-30-47005076` | Thermometers, 90% | Misses, with 92.9% |
| Countries 42000005, 42000012 and 42000053; `unseen-sparse-front-6-41010097` | As before | See the earlier run |

**So on fresh seeds, fewer fires still hold for each kind and scope than in the release.** All four fires have triple strength. I did not tune on the fresh ones.
In 47005062 the smoke on the rim is plain, but the room that it leaves for heat is too little. The next trial should be a greater `smoke.SHARED` for districts, on several hundred fires, since one in 25 misses.

## The estimator's CPU

Core-ms for an outage's window of 40,000 sensors, as in the board's row, with seed 41070000. The versions took turns on a loaded machine, which shows in the spread.

| | Five runs | Median of the ratios |
|---|---|---|
| The release, to estimate | 182, 168, 125, 161, 170 | |
| a3d32339 | 179, 152, 141, 169, 168 | **0.98,** from 0.90 to 1.13. The target is 1.1 |
| The release, with observing and learning | 271, 250, 184, 238, 252 | |
| a3d32339 | 263, 224, 205, 245, 244 | 0.97 |

The release's benchmark has no flapping gateways, so my first attempt failed on its side. In it a3d32339 took 183 to 190 to estimate, and 164 to 169 for all three with such gateways.

## A revised district kept its outage's room

A hole's bound is its deviation times a curve, and the curve holds the room. Late data shrinks only the deviation. So one sensor that was left of 24 kept about five times what a source could add to it.

Now a revised district's upper end is at most the sum of its silent sensors'. Each counts at its own bound, or at the whole source and its everyday error if that is more. The limit goes by the block's rows alone, so the order of late data does not matter, and no format changes.
First results are as they were. Running the search again would be sharper, but a revision has no estimator, and replicas must agree.

In six fires from seed 48000000, of which three had triple strength, gateways came back in turn with their data, but for two.

| Of 3,424 revised district results | 2aa65bc0 | a3d32339 |
|---|---|---|
| The worst run's coverage at 0.8, 0.95 and 0.99, % | 99.0, 99.3, 99.3 | 98.8, 99.0, 99.3 |
| Each run's typical width, over the first column's | 1 | 0.85 to 1.01 |

## Points' bounds differ from the release's

The strict check was not restored. A point has no version to raise. If the level decided, every window from before the upgrade would keep bounds that are known to miss hot spots, and the old interpolator would need a twin in C.
`tests/formats/test_release_points.py` now has a strict expected failure on the release's own files. Beside it, a test holds that point's mean equal and its bound no narrower.
