# A short loud street got only a warning

- **Found by:** A model, by [undoing an excuse](../checks/eased-checks.md) of the history check.
- **How it showed:** A real noise lifted about ten microphones on parts of two or three gateways. Its district's bound left out the loudest, and fell by up to 1.1 dB.
- **Cause:** A street was believed only from 13 microphones on three gateways. Each of a shorter one counted as a sensor that stands apart.
- **Fix:** Over six on parts of two gateways are believed, unless they are grossly odd or already suspect.
- **What failed:** Believing all such patches. `benchmarks.screening --seeds 100 102` then missed 25% of the microphones at their ceiling in place
  of none, and 77% of the blocked ones in place of 58%.
- **Cost:** A mild fault of seven adjacent microphones is believed.
- **Test:** `tests/screening/test_patches.py::test_a_short_loud_street_is_believed_unless_it_is_grossly_odd`.
