# Smaller untruths on the map

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** The title was plain for a pending district. 99.9% and 150 s read as 99% and 3 min. `Whole city`
  left out an added sensor. Changing the kind opened an unrelated district.
- **Cause:** A missing case, rounding, bounds worked out only once, and a suggestion made after the reader had chosen.
- **Fix:** Each is mended where it arose.
- **Test:**
  `tests/web/test_truthfulness.py::test_a_rules_terms_are_not_rounded_and_the_title_tells_of_a_pending_district`,
  `tests/web/test_truthfulness.py::test_an_edit_retires_a_chosen_sensor_and_widens_the_whole_city`,
  `tests/web/test_officer.py::test_find_forgives_case_and_spaces`.
