# An alert at a place whose id has a space is not valid CAP, and its updates refer to nothing

- **Found by:** A model tester.
- **How it showed:** In `place-id-with-a-space-breaks-cap.py`, which passed at 3e6476cb.
- **Cause:** The CAP identifier held the place's id as it was typed.
- **Fix:** CAP gives a place's alert a valid id (24038b5e).
- **Test:** `tests/alerts/test_cap.py::test_a_places_alert_has_that_place_as_its_area_and_valid_references_under_each_sender`.
