# Sensors that froze at a possible level cleared an alert

- **Found by:** A model tester, for microphones. The other cases came from freezing a district of each kind at several levels.
- **How it showed:** Sixteen microphones froze at 30 dB in noise of 85, with the town at 58. The all-clear came after 20 s, as on 4dece0a.
  So it did for any level of sound, for a site's own kind, for any kind at a floor where it had once rested, and after a fall of under a margin,
  such as from 36.5 to 34 °C.
- **Cause:** `screening/dropouts.py` excused all four, whatever the other sensors read.
- **Fix:** A floor is believed only if the town is about as low, and no witness is left in the hazard. A microphone's floor may be new, if it is
  at most 45 dB and not above the town. A site's own kinds may still leap to 0, and have [a rule of their own](own-kinds-floor-is-taken-for-frozen.md) for other floors. For several sensors that stop together, a
  sudden fall of a third of a margin is enough.
- **What failed:** A first trial only asked that sound be within two margins of the town. That leaves every level over 35 dB, and the other kinds.
- **Cost:** Sensors that really leap to a floor far below the town, or beside a witness in the hazard, are suspect until they or those move.
- **No fix is possible** where they freeze at their floor, in a town that is as quiet, and no live sensor is in the hazard. A concert's end gives those readings.
  A test [finds the two cases' reports equal](../checks/limits-alerts.md).
- **Tests:** `tests/screening/test_frozen.py`, and the last test in `test_faults.py`.
- **Script:** `frozen-microphones-clear-an-alert.py`.
