# A dark district stopped looking dark on the map

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** After 30 s it was amber and `undecided`, with no reason.
- **Cause:** Its rules turn undecided, which ranked above `dark`.
- **Fix:** `dark` ranks higher.
- **Test:**
  `tests/web/test_truthfulness.py::test_a_dark_district_stays_dark_and_the_others_are_shown_against_their_nearest_rule`.
