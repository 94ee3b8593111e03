# Candidate plumes in place of fitted widths

**Problem.** The bounds of 0.1.0 held, but on independent cities they scored 0.8 to 1.4 times what plain inverse distance does, though the
means were far better. Its `widths.json` left room in every outage for one fire at the worst place for each result. In a calm outage that
room was most of the bound. The targets were 0.62 of its district score and 0.76 of its sensors', with coverage first.

Scores are 95% interval scores with unknowns charged, as geometric means over runs and kinds. A run *holds* if it is within 2 points at
0.8, 0.9, 0.95 and 0.99: *pooled* over all its estimates, or for *each* kind and scope.

## The first sketches

270 real replays on three generators, 100 with fires. Scores are over 0.1.0's.

| Bounds | District | Sensor | Pooled | Each, of 170 calm | Each, of 100 fires |
|---|---|---|---|---|---|
| 0.1.0 | 1 | 1 | 269 | 170 | 97 |
| Slack, a rim term and a fixed hazard | 0.64 | 0.71 | 241 | 144 | 35 |
| 256 plumes weighed by the rim, with a third of the caution | 0.51 | 0.60 | 256 | 159 | 53 |
| The same at full caution (the *sketch*) | 0.64 | 0.76 | 269 | 167 | 80 |

The second row looked good offline on one generator and failed in replays. No gain came from more hold-out districts, shrinking to the
sensors' quantiles, a range fitted beside the hole, or conformal hold-outs. Our own variances, scaled with hindsight, score 0.33.

## Fitting the constants

Bounds do not feed back into the model. So the error, the deviation, the hold-out quantiles, the plume terms and a dozen features were
saved for up to 600 sensors' and 320 districts' results of each channel in 1,110 runs (seeds from 800000, 390 with fires). The constants of
`intervals/inflation.py` were then found by gradient descent, on the mean log score plus a price for each run that misses, and rounded.
The scripts were not kept. Scores in this section are over the sketch's, and are in sample. Some rows are of an earlier set of 675 runs.

| Tried | Result |
|---|---|
| A low price on misses | 0.58 for districts and 0.68 for sensors, but 15% of calm runs and two thirds of fires missed |
| No room for a source at all | 0.82 and 0.78, against 0.95 and 0.94 with it, and half or more of the fires inside the hole missed |
| Wind from PM2.5 alone, since cloud shadows mislead temperature's | No change (0.766 against 0.763) |
| A quarter of the plumes in any direction; no wind at all | 0.755; 0.770. Knowing the wind is worth 1 to 2% to the room |
| Likelihoods tempered by 1 or 0.2, weaker sources, fewer that pool | Along the same trade of score for misses |
| Twelve features on the slack | 1 to 5%. Kept: depth, surprise above 1, and the size of the estimated change |
| The hazard times the dark districts^−0.75 | Kept. Pooled district misses fell from 15 to 9, and the score by 2% (with three other features) |
| Less hazard in holes at the city's edge | A gain in the fit. Dropped: it only learned that our generators light no fires there |
| One concave hazard for all kinds | The same as a gain for each transform, which is simpler |

I expected better knowledge to reach 0.5. The frontier is flat instead. A district's error lasts for a whole outage, so a run is about one
draw, and holding in 99% of runs takes 2.6 deviations or more at any confidence. That, and not the fire, is most of the width. What is left
is the means, whose district errors are 11 to 21% over an oracle's. Learning the city's own rate of fires was not built: a run's
history holds no fire, so it would only lower the dial. `source` is a site setting instead.

One calm run in 1,110 broke the pooled promise under every rule tried. A front entered a dark edge of the city from outside, and the
district's temperature was 30 deviations off before any live sensor moved.

## Campaigns

330 real replays each, 230 calm and 100 with fires, beside 0.1.0 on the same seeds.

| Estimator | Seeds from | District | Sensor | Pooled | Districts apart | Each, calm | Each, fires |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 900000 | 1 | 1 | 330 | 330 | 230 | 98 |
| First fit | 900000 | 0.649 | 0.734 | 330 | 326 | 225 | 86 |
| 0.1.0 | 910000 | 1 | 1 | 329 | 328 | 229 | 94 |
| With cold starts doubted, small cells learning sooner, less slack at 0.95 and more at 0.8 | 910000 | 0.603 | 0.718 | 329 | 322 | 229 | 78 |
| With more room for smoke | 910000 | 0.614 | 0.754 | 330 | 322 | 229 | 81 |
| 0.1.0 | 920000 | 1 | 1 | 329 | 329 | 230 | 95 |
| **The same constants on fresh seeds: the product** | 920000 | **0.624** | **0.754** | **329** | 320 | 229 | 76 |

The pooled miss from 910000 was an ordinary fire that stayed unseen for five minutes, in which sensors' PM2.5 held 78% at 0.95. The fit had given them
little room at that confidence, since the other kinds' surplus covered for them in its runs. The next row raises that room, so its seeds
are not fresh for that choice.

The last campaign was run once, and nothing was tuned on it. [coverage-runs.md](coverage-runs.md) listed its misses at `f1a5c4b`. It falls short of four aims:

| Aim | Result |
|---|---|
| Every run over all estimates | 329. A triple fire in a town of 60 gateways held 91.0% at 0.95 and 94.5% at 0.99. 0.1.0 misses the same run, with 92.4% at 0.95 |
| Districts apart in 97% | 320 of 330, one run short |
| Each kind and scope in 80% of fires | 76%. Of the 60 in the hole or at its edge it holds 36, where 0.1.0 holds 55 |
| A district score of 0.62 | 0.624. At 0.8, 0.9 and 0.99 it is 0.64, 0.58 and 0.65, and the sensors' is 0.70, 0.65 and 0.78 |

## Fronts

Bounds for PM2.5 and noise seemed not to widen at a front: the median ratio was 1.02 and 1.00. That was over three fronts of one generator, and
took no account of the errors. `benchmarks/accuracy/fronts.py` runs 48 fronts of all three, each with and without. Each cell is the ratio of
errors, then of 95% widths, by the time from when the front's middle passes a sensor.

| Kind | Runs | −120 to −60 s | −60 to −30 s | −30 to 0 s | 0 to 30 s | 60 to 120 s | Least held |
|---|---|---|---|---|---|---|---|
| Temperature, where errors grew by half | 37 | 1.34, 1.48 | 1.59, 1.96 | 2.19, 2.50 | 2.76, 3.48 | 2.80, 2.91 | 99.4% |
| PM2.5, where they did | 15 | 1.11, 1.05 | 1.64, 1.16 | 2.58, 1.21 | 2.48, 1.51 | 2.55, 1.67 | 98.5% |
| PM2.5, the rest | 33 | 1.01, 1.08 | 1.03, 1.05 | 0.97, 1.06 | 1.06, 1.10 | 1.08, 1.01 | 99.4% |
| Noise: none grew by half | 48 | 1.00, 1.00 | 1.00, 1.01 | 1.00, 1.01 | 1.00, 1.00 | 1.00, 1.00 | 98.7% |

Noise's error is each street's own, and the front's step is read off the neighbours. A front that clears the air leaves PM2.5's errors alone.
One that brings smoke raises them, and the modelled deviation follows: in three such runs it rose 4.6 to 7.4 times, and the width 4 to 6 times.
Otherwise the width grows less than the error, since most of a calm bound is room for a fire, which does not grow. Coverage did not fall,
so nothing was changed.

## Other kinds

`benchmarks/accuracy/kinds.py` has towns of one kind each, whose physics the bounds never saw: humidity, PM10, NO₂, ozone, three kinds that a site
defines, and PM2.5 at its floor. All 72 runs held for each scope, in small holes, in large ones and with a fifth of the readings lost.
Districts at a floor, with readings lost, held 98.8% at 0.8 in the worst run.

But up to 74% of a run's sensors were unknown at a floor, and 10% at humidity's ceiling. Live sensors that all read the same have no spread, so any
estimate seemed worse than a guess. That test is now skipped where most of them sit at one end. Those runs have no unknowns and still hold. Their
interval scores rise, by up to 43% in large holes and up to threefold in a small one, because an unknown is charged the city's range, which is then next to nothing.

## Ablation

135 runs of the estimator alone, under the sketch's widths. Percent on the score, for temperature, PM2.5 and noise.

| Change | Sensors | Districts | Verdict |
|---|---|---|---|
| No hold-outs | +12, +9, +25 | +11, +6, +19 | Kept |
| No wind | +1.8, +3.2, 0 | +4.7, +3.5, +0.3 | Kept |
| No innovation scale | +0.9, +0.7, +1.5 | +1.5, +0.3, +3.2 | Kept; 14 runs miss without it, against 9 |
| No local scale | +0.4, +1.1, +1.1 | +0.2, +0.6, +0.3 | Kept |
| No far clusters | 0 | +0.3, +0.1, +0.2 | Dropped |
| 8 near clusters for 5 | 0 | −0.1 | Not taken |
| No common course | 0 | 0 | Kept: ten lines, for a swing of the whole town that no generator has |
| No doubting of cold starts | 0 | 0 | Dropped, **wrongly** |

Two of the first campaign's five calm misses were cold starts, one with a loud event in the only windows heard, which is just what that
stage is for. A mean over runs cannot show a stage that saves one run in a hundred. It is back.

## Bounds that were wrong

| Case | Cause | Remedy | Before, after |
|---|---|---|---|
| All sensors slower than the window | Those not heard in the first window never got an offset. So clusters had data in every other window, and a rise counted twice | Newcomers count where they are all that was heard. Turns are tied by the cluster's last mean, and what zigzag remains is added to the variance | A mean 90 µg/m³ too high, to under 0.2; 0.84 to 0.99 |
| The same, every third window | A gap's bridge summed its steps, and drifted | It returns to the cluster's own values | Errors of 4 µg/m³, to 0.8 |
| Frost sent as −3276 | Silent sensors are the cold ones, so their errors add up | They add linearly, and such sensors are no evidence. The gateway widens part-filled windows | Districts 0.02, to 1.0 |
| Readings at a floor | Estimates lie a little above it, all the same way | The share of live sensors at the floor is the correlation of that excess | Districts 0.84, to 1.0 |
| Small networks with 5-minute windows | The kernel's variance passed the spread of the few live sensors, which meant unknown | Fall back on the peers. Learn pairs after a week | 12 to 22% unknown, to none |

Learned pairs after only a day were sharper in some networks (0.50 of inverse distance against 0.91), but held 78% at 0.95 in another.

## Smoke as a sign of heat

In the triple fire that broke the promise, PM2.5's rim term stood at 35 µg/m³ for eight minutes, while temperature's was zero and its
bounds held 63%. The heat stayed inside the hole, and each kind weighed only its own signs. So one kind's rim term, as a share of its
`source`, now sets a floor under another's. It was scored on saved results of 57 runs from 920000, 34 of them with a fire in the hole.

| Share passed on | Runs that miss: sensors, districts | District score with a fire in the hole | In 6 calm outages | At 6 fronts |
|---|---|---|---|---|
| None, for temperature | 5, 7 | | | |
| Smoke to heat, 0.3 | 4, 5 | −7% | +3% | 0 |
| **0.4** | 2, 5 | −5% | +4.5% | 0 |
| 0.8 | 2, 5 | +3% | +10% | 0 |
| 0.4, with heat's own term × 0.7 | 3, 6 | −8% | +1% | −9% |
| None, for PM2.5 | 5, 13 | | | |
| Heat to smoke, 0.3 | 5, 11 | +3% | +24% | +50% |

I expected it to work both ways, but the shadows of clouds make heat a poor witness. Nearly all the cost in calm outages was in one run.
Trusting heat's own term less is sharper, but misses more, and some sources have no smoke. On 36 later paired runs, mostly of 60 gateways and
with few fires, it cost temperature 2 to 3% of its score, and so 1% over all kinds, and changed no verdict.

The campaign was then run once, on seeds from 930000. 0.1.0 was not run beside it.

| Seeds from | Pooled | Districts apart | Each, calm | Each, fires | Each, fires in the hole |
|---|---|---|---|---|---|
| 920000, before | 329 | 320 | 229 | 76 | 36 |
| 930000, after | 329 | 322 | 227 | 86 | 47 |

The seeds differ, and earlier campaigns' fires ranged from 76 to 86, so the table does not by itself show a gain. **One run still breaks the
promise**: a smokeless source of 12 °C stayed inside the hole, and no live sensor moved. It held 93.6% at 0.95 and 95.1% at 0.99. 0.2.0 misses
that run too, and the three calm ones. Covering it would take an upper bound of several degrees in every small outage, where it is now 0.3.
