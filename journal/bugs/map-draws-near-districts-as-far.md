# Once a district was dark, the map drew others as far from a threshold

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** Districts at 52.4 were folded away under `smoke`, and shown against `dense-smoke`.
- **Cause:** One undecided district put the severest rule first, and the first was taken for the nearest.
- **Fix:** The nearest rule is found by distance. While nothing is surely over, the mildest comes first.
- **Test:**
  `tests/web/test_truthfulness.py::test_a_dark_district_stays_dark_and_the_others_are_shown_against_their_nearest_rule`.
