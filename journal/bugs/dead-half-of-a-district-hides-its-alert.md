# A district's dead half hid its alert

- **Found by:** A model tester.
- **How it showed:** With one of two gateways at 0, smoke over the whole town gave only a warning there. No release had it.
- **Cause:** Dead values counted toward a majority of suspects that may be right.
- **Fix:** They no longer do.
- **Cost:** None.
- **Test:** `tests/alerts/test_all_clears.py::test_dead_sensors_do_not_outvote_the_sound_ones_of_their_district`.
- **Script:** `dead-half-of-a-district-hides-its-alert.py`.
