# A stuck hygrometer halved the corrected air

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** With 6 of 24 hygrometers at 99.9%, 15% to 35% of those devices' bounds held.
- **Cause:** Any humidity was believed, and a missing one was taken for 50%.
- **Fix:** Hygrometers that have stopped moving are left out. One that is missing or far from its neighbours' takes their median.
  With none at all, the bound allows for all that the fit says humidity could change.
- **Cost:** A sound hygrometer that lastingly reads 12 points from its neighbours is replaced too. The Antwerp sets have no
  humidity, so this is untested on real data.
- **Test:** `tests/quality/test_air.py::test_bounds_hold_when_hygrometers_stick_or_die`.
- **Script:** `stuck-hygrometer-spoils-the-corrected-air.py`
