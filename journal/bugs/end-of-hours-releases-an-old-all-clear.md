# When a rule's hours end, a held-back all-clear is sent in the middle of the hazard

- **Found by:** A model tester.
- **How it showed:** In `end-of-hours-releases-an-old-all-clear.py`, which passed at 3e6476cb.
- **Cause:** `off` was stored as under, which let the held message go.
- **Fix:** Every all-clear rests on one test of sound readings (8961c8ad).
- **Test:** `tests/heat/test_days.py::test_outside_its_hours_a_rule_is_clear_only_if_the_air_is`. It checks the verdict that the message now goes by.
