# Beside sensors at their floor, a missed reading was put far too high

- **Found by:** A model tester, in a long run of the accuracy benchmark on 0.2.0.
- **How it showed:** One quiet meter leapt by 27 dB, and a sibling's gap was filled up to 100 dB too high, with a tight
  bound.
- **Cause:** Sensors are compared in units of their own usual change, which is next to nothing at a floor. The leap
  counted as hundreds of those, and so of the sibling's.
- **Fix:** A far quieter sensor that leaps is scaled like its liveliest sibling for that window. A sensor with over four
  times the usual scale borrows nothing from the quiet ones, and does not take their calibration.
- **Tried first:** Ignoring siblings that are flat in the window left the leaping one as the only witness, and tripled
  the error. Rescaling every sensor that leaps, and not only the far quieter, narrowed bounds under a front.
- **Test:**
  `tests/publisher/test_missed_readings.py::test_siblings_at_their_floor_neither_inflate_a_guess_nor_narrow_its_bound`.
- **Script:** `gateway-imputes-far-too-high-at-floor.py`
