# Imputing missed readings

**Problem.** A part-filled sensor's mean needs a bound. Taking seconds as independent covers 82% of sensors and
83% to 88% of districts at a nominal 95%, because gaps come in bursts and readings are correlated. The gateway must
do better in about a millisecond, with NumPy alone, from a cold start. Current figures are in `docs/accuracy.md`.

**Chosen.** Exact Gaussian conditioning in precision form, over one kind's sensors and 13 seconds. The precision is
a sum of two Kronecker products, for slow and quick changes, so the solve is only as large as the number of missing
readings. A test compares it with dense conditioning. The model is fitted only when something is missing, so a
healthy gateway pays for a copy into its history and no more.

## What each part is worth

Six development runs of 24 gateways for 8 minutes, with one part changed at a time. Scores are geometric means of
the 95% interval score over the kinds. Coverage is that of the worst run and kind.

| Variant | Sensor score | District score | Sensors at 0.95 | Districts at 0.95 |
|---|---|---|---|---|
| The design at that point | 0.762 | 0.133 | 94.6% | 96.4% |
| No shared slope | 0.777 | 0.135 | 93.6% | 90.6% |
| No correlation between sensors, but the slope kept | 0.767 | 0.131 | 94.5% | 96.4% |
| Roughness judged for each sensor only, not its kind too | 0.759 | 0.132 | 92.7% | 95.3% |
| Local averages in place of conditioning | 0.898 | 0.153 | 88.7% | 82.3% |

- **We expected siblings to matter most. They barely do in the synthetic city**, where change within ten seconds
  is nearly all a sensor's own. They stay because they cost little, and because where sensors do move together
  (95% shared, in `tests/gateway/test_closer.py`) they cut the error to under half.
- **The shared slope was not in the plan.** The first version missed in 4 of 16 runs, all for districts under a
  front or smoke. A gap at a window's end is extrapolated flat, so on a ramp every sensor errs the same way. That is
  too small to show in one sensor's bound, and adds up over hundreds. A slope common to the kind is a rank-one
  change to the precision, and removed those misses.
- **Local averages** serve long windows. They then gained the slope and the roughness too. Their calibration also
  lagged, because refits were counted in windows; they are now counted in readings.

## Leq

| Tried | Result |
|---|---|
| Raising guessed energies by the log-normal factor exp(σ²/2) | Worst district coverage at 0.8 fell from 87% to 82%, and to 62% with three times the exponent. Dropped |
| For 60-second windows, averaging energies in place of levels | With the faster refits, runs that missed fell from 10 to 4 of 16, and district Leq's score from 0.78 to 0.65. Kept |
| A much wider district curve, 4.3 deviations up at 0.95 | No miss in 16 long-window runs, but the score at 10 s was no better than independent seconds (0.75 against 0.77), and on Dublin's noise it was worse (6.0 against 4.6) |
| 3.4 deviations, with a quarter more on long windows only | 0.59 against 0.79 at 10 s, and 3.5 against 4.9 on Dublin. On new seeds 3 of 16 long-window runs miss at 0.99. Kept, as 10 s is the product's window |

Every window now averages energies, and the district curve is wider: see bugs/lost-readings-bias-district-leq.md.
Loud events have a power-law tail, so a district's Leq is often one event at one sensor. If that falls wholly
inside a gap, nothing that the gateway heard shows it.

## Fresh seeds

The first 208 fresh runs (seeds 100 to 112) had 4 misses, all district PM2.5 under fast-rising smoke or a front, the
worst 92.3% at 0.95. PM2.5 gets rougher as it rises, faster than the model is refitted. Trusting the window's own
roughness four times as much lifted the worst to 93.3%. Also freeing the slope and refitting twice as often reached
94.3%, at 7% on the district score, so the PM2.5 district curve was widened by 13% at 0.95 instead. The next 208 (seeds 200
to 212) had no miss. The nearest were sensor PM2.5 at 93.2% and district temperature at 93.3%, so the margin is thin.

## Real data

Three patterns of synthetic loss on each public data set, with the same defaults; sensors at 0.95. No run missed at
any confidence, for sensors or districts. Dublin's score was one reason for the last change to the Leq curve.

| Data | Window | Coverage | If independent | Score over independent's |
|---|---|---|---|---|
| Intel Berkeley lab, temperature | 10 readings of 30 s | 96.7% | 75.5% | 0.48 |
| AQI-36, Beijing PM2.5 | 6 of 1 h | 96.8% | 80.5% | 0.66 |
| Dublin, noise | 8 of 1 h | 97.6% | 77.6% | 0.62 |

## Cost

The aim was a few hundred microseconds for a part-filled window. That holds for light loss, and is missed at 15%
(1.2 ms). A profile shows many small NumPy calls and little arithmetic, so the next step would be one pass over
all three kinds.

## Suspects

The gateway flags only what one gateway can be sure of, since a false flag hides a real plume from the alerts.
`benchmarks/gateway/suspects.py` found no false flag in 2.7 million sound sensor-windows, fronts and local releases
included. It flagged 87% of the windows with a temperature spike and 81% for PM2.5. It flagged none of the 41 noise
spikes, which at up to 45 dB look like horns, and 44% of stuck windows: half of those faults stick at the last true
value, which only a longer and wider view can tell from calm.
