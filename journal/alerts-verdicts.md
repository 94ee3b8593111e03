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
