# Bounds missed when the town stepped and a silent area stayed

- **Found by:** A model tester, in [an earlier check](../checks/room-for-unseen-events.md).
- **How it showed:** Noise that stepped by 14 dB held 11%. In the new story `stay`, 9 of 40 runs missed, and the worst held 5% at 0.95.
- **Cause:** A step had to be eight times the range of the clusters' usual changes. Bounds then reached the last level, with next to nothing for the sensor's own noise.
- **Fix:** `intervals.steps` goes by the median move of the clusters around, which shows a step of about twice a typical move. A bound reaches back by the step and by its usual error.
- **Cost:** [Little](../bounds-where-little-is-known.md#what-each-fix-costs), and nothing in the likely range.
- **Left:** A step as small as the weather cannot be told from it. One of 0.4 °C (story 18053) holds 87% at 0.95. Windows of over two minutes keep the old rule.
- **Test:** The story `stay` in `tests/estimator/test_stories.py`.
- **Undone in part:** With room below a rise of a pollutant, the demo's smoke gave only a warning until its gateways returned, with the air at
  106 and a bound from 59. That room is gone again, so story 5300038 holds 84%, and is an expected failure. The campaign's figure for `stay` is from before that.
