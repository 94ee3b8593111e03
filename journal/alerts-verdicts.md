# When to warn, and when to be sure

## Sure verdicts

A verdict is sure when the two-sided 95% bound clears the threshold. A one-sided 95% would fire sooner, but a duty
officer would then see "over" beside a bound that still holds the threshold. An undecided window keeps a pending
alert's count, since a district near the threshold flickers and would never fire. It restarts a clearing one's.

Release 0.1.0 had only that level. It made no sure mistake, and paid in silence: 16 of 62 alerts in outages never
fired, against 3 on the average of the live sensors. A dark district was truly over for 410 s, at a chance of 0.8.

## The warning's chance

A first trial of 314 runs, whose script is not in the repository, had suggested 0.4 for heat and 0.5 for smoke, and clearing at 99%, which left none of the
13 minutes of false all-clear that 95% gave in hidden fires. It had no holds. These are 144 runs with them
(`benchmarks/alerts/levels.py`, seeds 1000-1023), as missed / false minutes:

| Warn at | End when under | Heat | Smoke, from outside and inside |
|---|---|---|---|
| The live sensors' average | | 68 / 53 | 542 / 39 |
| 0.35 | Half of that, for 60 s | 0 / 153 | 175 / 167 |
| 0.4 | That, for 60 s | 9 / 111 | 212 / 99 |
| 0.45 | Half of that, for 60 s (my first guess) | 13 / 100 | 242 / 88 |
| 0.45 | That, for 60 s | 13 / 78 | 246 / 58 |
| **0.5** | **That, for 60 s** | 14 / 56 | 293 / 34 |
| 0.5 | That, at once | 15 / 50 | 302 / 29 |
| 0.6 | That, for 60 s | 23 / 49 | 353 / 22 |

A lower level for ending cost over a third more false minutes and saved almost no flapping: 236 warnings against 237.
Instead, a warning that comes back within half an hour must stay unfounded for `clear_s`. Of heat's false minutes,
44 are alerts that cannot clear while their district is dark, which no chance changes.

On fresh seeds (2000-2023) heat gave 2 / 50 against 41 / 49, and smoke 247 / 68 against 409 / 77. The aim was 0.15 and
0.6 of the missed minutes with fewer false ones. That is 0.05 and 0.604, and one false minute too many for heat.
Fires inside the hole are two thirds of what is missed: until smoke reaches the rim, the data is that of a calm outage.

### Second tuning

On 54 runs (seeds 1000-1008), the live sensors had 12 / 11.5 missed and false minutes for heat, and 258 / 10 for smoke.
I had blamed heat's false minutes on dark districts. In fact all of them had readings. The clear time only began once
the 99% bound was under, minutes after the average itself.

| The clear time counts windows that are | Smoke warns at | Heat | Smoke |
|---|---|---|---|
| Under at 99% | 0.5 | 0.7 / 18.8 | 142 / 6.3 |
| Under at 95%, the last minute at 99% | 0.5 | 0.7 / 14.3 | 142 / 5.2 |
| The same | 0.475 | | 132 / 7.2 |
| The same | 0.45 | | 117 / 8.7 |
| The same | 0.425 | | 109 / 19.5 |
| **Probably under, the last minute at 99%** | 0.5 | 0.7 / 3.0 | 142 / 3.7 |

None had a false all-clear. I chose the last row with 0.47 for smoke, which keeps clear of the cliff at 0.425. Heat at
0.45 had 12 more false minutes, so I left it at 0.5. Ending a warning after 30 s saved 2 false minutes of smoke, but lets
a hovering value flap, and I left it. The last row was later undone for the first, since it broke the promise that all of
the clear time is surely under: see `bugs/all-clear-counts-undecided-windows.md`.

On fresh seeds (3000-3023) smoke gave 178 / 47 against 367 / 72, a ratio of 0.49 with fewer false minutes. **Heat failed:**
19 / 16 against 37 / 39, a ratio of 0.51. Two districts had levelled off 0.2 °C over the threshold, with a chance between
0.43 and 0.48, and the nine tuning seeds had no such case. So I pooled the 33 heat runs, where the live sensors have
49 / 51, and tuned again:

| Heat warns at | 0.5 | 0.47 | 0.45 | **0.43** | 0.4 |
|---|---|---|---|---|---|
| Missed / false | 20 / 18 | 11 / 32 | 9 / 38 | 6 / 45 | 5 / 55 |

A second set of fresh seeds (4000-4023, heat only) then gave 10 / 22 against 98 / 28, a ratio of 0.10. The live sensors'
missed minutes range from 37 to 98 between sets of 24 seeds, so one set settles little.

### Back to an even chance

With all of the clear time at 99% again, the lower chances bought little. The aim became no more missed or false minutes
than 0.2.0, so I ran 0.2.0 itself on the same seeds, and went back to its 0.5. Nothing was tuned on seeds 2000-2005. These
are missed / false minutes, and in brackets the false ones in which an alert was held open. None had a false all-clear.

| Seeds | Release | Heat | Smoke from outside | Fires inside |
|---|---|---|---|---|
| 1000-1003 | 0.2.0 | 0 / 13 (12) | 18 / 5 (3) | 30 / 0 |
| 1000-1003 | 0.3.0 | 0 / 26 (14) | 14 / 11 (7) | 26 / 0 |
| 1000-1003 | 0.3.0 at 0.5 | 0.5 / 14.5 (13.5) | 18.5 / 9 (7) | 30 / 0 |
| 2000-2005 | 0.2.0 | 0 / 11 (9) | 8 / 32 (6) | 42 / 0 |
| 2000-2005 | 0.3.1 | 0 / 13 (11) | 8 / 35 (9) | 42 / 0 |

The missed minutes and the false warnings are as they were. **The aim is missed by five false minutes**, all of them alerts
that are held open. They have one cause: the room for a source that no live sensor sees (`plume.room`, from f35cacd). Seven of
the 36 runs differ in false minutes. With that room set to zero, 0.3.1 gives exactly the minutes of 0.2.0 in each of them.

| Run | 0.2.0, and 0.3.1 without the room | 0.3.1 |
|---|---|---|
| Heat 2000, 2001, 2003, 2004, 2005 | 1.2, 0, 2.2, 3.5, 4.2 | 1.3, 0.2, 2.7, 3.7, 5.2 |
| Smoke 2001, 2005 | 0.7, 10.2 | 1.7, 12.3 |

The mean and the lower bound are the same in both, and only the upper bound is higher. In smoke 2005, with 70% of a district
heard and a mean of 50.7 µg/m³, it is 79.1 and not 53.3, so the all-clear comes 17 windows later. Without the room, 95% bounds
held 56% through a fire (`bugs/fire-in-outage-breaks-coverage.md`), and an all-clear that ignored it would break the promise of
99%. No `chance` helps: for smoke on seeds 1000-1003, the held minutes alone are more than all of 0.2.0's false ones.

## Fleets that do not report each second

| Fleet | What failed | Now |
|---|---|---|
| All readings 12 s late | I allowed for newest windows that were unknown. Live, they were estimates with bounds up to 70 °C, so nothing cleared | The span ends with the last window that has arrived, if that one arrived late |
| One reading in 5 minutes, 10 s windows | Each window's estimate leans on readings up to 5 minutes old. Smoke of 150 µg/m³ gave a warning after 275 s, and no alert in 425 s | The mean of the span's readings, with their standard error: warnings within 120 s, alerts within 270 s |
| The same | `dark` opened on one unknown window, and on districts that had not yet had their turn | Silence is the gateways' word, and slow rows get 15 minutes |

I planned to learn each district's cadence from its counts. Gateways know each sensor's, and now send an empty report
while none is overdue, so that was never built.

## Suspects

"Under both as screened and as read" would never clear a district with one old broken sensor. So the value as read
counts only the sensors that turned suspect after the alert opened and are not muted: a fire that pins them holds
the alert, and a sensor that was already broken does not.
