# A district that comes back gets its ended alerts dropped from the list, or open again under a lower version

- **Found by:** A model tester.
- **How it showed:** In `returning-district-revives-or-loses-its-alerts.py`, which passed at 3e6476cb.
- **Cause:** Each district was dated from its cell's first window, as if it had never left.
- **Fix:** A returning district starts afresh (24038b5e).
- **Test:** `tests/alerts/test_status.py::test_an_alert_stays_withdrawn_when_an_edit_brings_back_the_district_that_a_recut_removed`.
