# A district counted a far, silent group of its sensors at a guess

- **Found by:** A model, following a tester's lead, on 0.3.0.
- **How it showed:** Five silent sensors stood 30 km from the other 15, and cooled by 4 °C. They were unknown, but their
  districts had bounds, which held 20 to 74%.
- **Cause:** A district gave up only if over half of its sensors were unknown, or over a tenth had no past.
- **Fix:** Sensors that are unknown and far from any live one count toward that tenth.
- **Test:** `tests/estimator/test_grounds.py::test_a_district_is_unknown_if_a_quarter_of_it_is_a_silent_island`.
