# A site's own kind was taken for frozen at its floor, and then believed when frozen

- **Found by:** Two model testers. The first fault was in [a fix](frozen-microphones-clear-an-alert.md) that no release had. 4dece0a has the second.
- **How it showed:** In fog, visibility fell from 900 m to the sensors' floor of 50, and a `below` rule opened no alert. CO2 that fell to a floor of 400 never cleared.
  With any low value believed, CO2 sensors that froze at 400 cleared their alert while their neighbours read 2,500. Those that froze at 100, in a town at 450, were believed too.
- **Cause:** Nothing is known of an own kind's range, and its floor may be the hazard. The first fix asked for a floor that had been seen, and the second for nothing but a low value.
- **Fix:** The kind's rules decide. A fall is believed if all of them are `below`, or if it ends at or under the threshold of one that is. Otherwise three quarters of the other
  sensors must read as high or higher, the town must be about as low, and no neighbour still raised. With no rules, a leap that is more one away from the town than one back to it is believed too.
- **What failed:** That last test was first used under `below` rules too, and a third tester showed that it missed fog when the town turned hazy at the same time.
  The screen also kept the rules of its start, so a rule that `apply` added missed fog, or was cleared by frozen sensors. It now gets them with each window.
- **Cost:** Sensors that really leap to a floor far below the town, which no rule is about, are suspect until they move. Those that freeze under the threshold of a `below` rule
  are believed, as fog gives the same readings. They can open its alert, and clear one about the high side.
- **Tests:** In `tests/screening/test_frozen.py`, those of CO2 and of an own kind.
- **Scripts:** `fog-at-the-sensors-floor-opens-no-alert.py`, `co2-back-at-its-floor-never-clears.py`, `frozen-own-kind-clears-an-alert.py`,
  `added-below-rule-misses-fog.py`, `added-rule-is-cleared-by-frozen-sensors.py`, `fog-in-a-hazy-town-opens-no-alert.py`.
