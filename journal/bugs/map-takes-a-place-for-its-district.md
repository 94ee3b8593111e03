# The map gave a place's value as its district's

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** A district's line and label had the school's 6.5 in place of its own 11.7, and the school's panel had no verdict.
- **Cause:** A rule at a place is filed under the place's district, and the page did not read the place out of its name.
- **Fix:** Such lines are the place's in the headline, the lists, the labels and its panel.
- **Cost:** None.
- **Test:** `tests/web/test_reassurance.py::test_a_places_rule_is_the_places_and_not_its_districts`
- **Script:** None.
