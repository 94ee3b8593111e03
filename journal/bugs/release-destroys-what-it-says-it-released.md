# `release` destroyed withheld readings, and exited 0

- **Found by:** A model tester.
- **How it showed:** Readings stamped an hour ahead were released with no shift, or a mistyped one. None counted, and
  none was left to release rightly.
- **Cause:** A reading whose new time was refused was only tallied, and its report was dropped all the same.
- **Fix:** A sensor's window stays withheld unless all its readings have a place, so the command fails and says why. A
  period that reaches into the future needs a shift.
- **Cost:** Readings with no right time wait for `--discard`, unless their input says that sensors stamp them.
- **Test:** `tests/gateway/test_withheld.py::test_a_release_gives_up_no_reading_that_it_cannot_place`.
- **Script:** `release-destroys-what-it-says-it-released.py`.
