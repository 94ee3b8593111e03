# The CAP area of a place's alert leaves out the place

- **Found by:** A model tester.
- **How it showed:** In `cap-area-of-a-places-alert-leaves-out-the-place.py`, which passed at 3e6476cb.
- **Cause:** CAP always gave the district's shapes.
- **Fix:** A place has its own area (24038b5e).
- **Test:** `tests/alerts/test_cap.py::test_a_places_alert_has_that_place_as_its_area_and_valid_references_under_each_sender`.
