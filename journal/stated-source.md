# How fast and how sharp the stated source is

[The first decision here was reversed](released-event.md), as was that on verdicts.

Two tests were expected to fail: a source that is whole in a silence's first window, and one with a flat top. Each had to be covered, or lie outside what 0.4.0.dev2 promised.
Scores are on saved inputs from seeds 21000000 on, at 0.95, as districts and then sensors.

| Case | Covering it costs | Decision |
|---|---|---|
| A source that is whole at once | 1.065, 1.044 in cities, and 1.10 for districts' PM2.5. A silence of one window has up to 12 times the room | Outside. That release excludes an event that is "faster" than the stated one, and its room took two minutes to grow. But its manual named no pace, so the guarantees now do. It was built first, and taken out for this price |
| A loud event that is whole at once | 1.023, 1.012 for noise | Covered, since sound has no pace |
| A flat top that ends inside the rim | Not run. One dead gateway's room would be nearly twice as wide | Outside. That release's width is a plume's standard deviation, and it excludes "a step that nothing on the outage's rim shows" |

Both that are outside have a harmless twin in `tests/estimator/test_limits.py`. To cover the first, make `plume.room._grown` treat every kind as it does decibels.

## Narrower districts

| Change by itself | Cities' districts | Taken |
|---|---|---|
| 0.8 of the usual error below, where the upper end cannot miss | 0.984, mostly for noise | For decibels, with 0.84: the one-sided quantile |
| Half as much of the usual error on top of the room | 0.967. One `worst` run missed, for noise | For decibels, 0.45 in place of 0.55 |
| The greater of the room and the rim's plumes, and not their quadrature | 0.995 | No |
| [All three, for every kind](../experiments/search) | 0.985 more. On the board, 0.988 more, with as many runs that hold | No: one window of the board's alerts was wrongly `under` |

The two that were taken pay for the sudden loud event, and no more. On the board, cities score 0.998 and 1.004 of c27dbd8c's, and the real recordings' districts 0.994.
So the targets of 0.78, 0.90 and 0.85 over 0.4.0.dev2 are still missed, at 0.82, 0.95 and 0.86. Nothing new was tried for a country's districts: [the stated source can use their room](national-bounds.md#the-room-in-a-calm-country).

## Sensors that were never heard

A model tester's 173 thermometers in valleys held 90% at 0.95. That generator was not kept, and **the failure was not reproduced**: of 304 countries like those of `benchmarks.accuracy.uplands`, one fell short, at 91%.
But with every other term switched off, the room for offsets fell short in 65 of 128. It took the heard sensors' quantile as it was, and from one window's readings, which are few among slow sensors.

| The room for offsets, by itself | Of 128, fall short at some confidence | A country's sensors' score |
|---|---|---|
| As it was | 65 | 1 |
| A margin of 1.5 standard errors, for at least 50 strangers, and slow sensors' last readings | 20 | 1.08 |
| **The same for at least 150** | 23 | 1.03 |

With all terms, 72 of 72 fresh countries hold.

## A place's verdict

In a small network, a place's published bound has room for a hot spot that no sensor shows, and its verdict had none. So it could be `under` while the bound was not.
With that room in verdicts, no alert among under about 50 dust sensors could ever clear, since the room lasts. So verdicts go by the published bound, and the summary also holds that room apart.
An alert ends when it would have cleared without it, but as `withdrawn` unless the verdict is `under`. The all-clear's further step to 99% still leaves that room out, or it would take 130 sensors.

## Faults that vouch for each other

| Minutes of false warning, of 30 | Before | Now | Rule |
|---|---|---|---|
| A third of the thermometers in the sun | 21.4 | 0.8 | Warm ones that are strewn among the others, with few as cold, echo nothing |
| Four adjacent gateways that send ten times their dust | 18.5 | 0 | A patch that leapt by just 10, 100 or 1,000, with its scatter, on up to seven gateways, is not believed |

The second rule is narrow on purpose. A factor of 7, or eight gateways, is still taken for the air. Its first form, which also asked for 0.4 of the network's scatter, lost the patch again in one of three towns.
False flags in `benchmarks.screening`, and all flags in two real recordings, are unchanged.

## On fresh seeds, and what is left

At d238f272, the board from seed 31000000 held over all estimates in all 305 runs of the campaign's first round, `unseen`, `stories` and `worst`. One fire of triple strength missed for a kind and scope (31005006).
Its 30 national runs held too, and one young network of 300 missed for a kind and scope, as before. The campaign's other nine rounds were not run.

Two NaN warnings were once seen in `kriging/baselines.py` and `history.py`. Neither the whole suite nor 532 random histories with gaps, leaps, forgetting and restores showed them again, so nothing was changed.
