# Bounds missed when the town stepped and a silent area stayed

- **Found by:** A model tester, in [an earlier check](../checks/room-for-unseen-events.md).
- **How it showed:** Noise that stepped by 14 dB held 11%. In the new story `stay`, 9 of 40 runs missed, and the worst held 5% at 0.95.
- **Cause:** A step had to be eight times the range of the clusters' usual changes. Bounds then reached the last level, with next to nothing for the sensor's own noise.
- **Fix:** `intervals.steps` goes by the median move of the clusters around, which shows a step of about twice a typical move. A bound reaches back by the step and by its usual error.
  A smaller step is still part of a move that the clusters made. So sensors' bounds reach back over the greatest since they fell silent, up to three typical ones. Districts' do so only where they are enough of the estimates to spoil a run.
- **Cost:** [Little](../bounds-where-little-is-known.md#what-each-fix-costs), except that thermometers' bounds are a fifth wider while a heat wave builds. Nothing in the likely range.
- **Test:** The story `stay` in `tests/estimator/test_stories.py`.
- **Second fix:** Weather that went the other way could hide a small step, so that the live sensors showed nothing. One of 0.4 °C (18053) held 89% at 0.95, and 11 of 120 towns of the new story `nudge` missed.
  Bounds now have [room for the greatest step that the whole cell's move has not ruled out](../estimator-search.md#a-step-that-the-weather-hides). Windows of over two minutes keep 4dece0a's rule of eight times the usual range.
- **Earlier attempt:** These trials are on the 18 stories that still missed, of some 700. Scores are over those with neither room.

  | Room for a step that is not found | Stories that hold | Thermometers' score: heat wave, scattered gateways |
  |---|---|---|
  | The clusters' move, for sensors only | 12 | As below |
  | **That, and for districts that are 3% of the estimates** | 15 | 1.22, 1.05 |
  | And one typical move more, for weather that hides a step | 17 | Not run |
  | And two | 18 | 2.12, 1.99 |

  The last two widen every bound on every calm day, for a case outside the fault model, and were not kept. Given to all districts, such room raised a heat wave's minutes with no alert open from 107 to 133, of 253.
