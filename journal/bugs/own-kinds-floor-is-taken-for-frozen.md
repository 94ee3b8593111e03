# A site's own kind was taken for frozen at its floor, and then believed when frozen

- **Found by:** Two model testers. The first fault was in [a fix](frozen-microphones-clear-an-alert.md) that no release had. 4dece0a has the second.
- **How it showed:** In fog, visibility fell from 900 m to the sensors' floor of 50, and a `below` rule opened no alert. CO2 that fell to a floor of 400 never cleared.
  With any low value believed, CO2 sensors that froze at 400 cleared their alert while their neighbours read 2,500. Those that froze at 100, in a town at 450, were believed too.
- **Cause:** Nothing is known of an own kind's range, and its floor may be the hazard. The first fix asked for a floor that had been seen, and the second for nothing but a low value.
- **Fix:** A value is no floor if a quarter of the other sensors read lower. Otherwise it is believed if the town is about as low and no neighbour is still raised.
  A leap that is more one away from the town than one back to it is believed too, unless the kind has rules and none is `below`.
- **Cost:** For a kind whose rules are all about the high side, sensors that really leap to a floor far below the town are suspect until they move.
  For any other, those that freeze so are believed, as fog gives the same readings.
- **Tests:** In `tests/screening/test_frozen.py`, those of CO2 and of an own kind.
- **Scripts:** `fog-at-the-sensors-floor-opens-no-alert.py`, `co2-back-at-its-floor-never-clears.py`, `frozen-own-kind-clears-an-alert.py`.
