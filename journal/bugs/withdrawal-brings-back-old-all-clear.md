# A withdrawal released an earlier alert's all-clear

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The webhook and CAP got a held-back all-clear at 200 µg/m³.
- **Cause:** A rule with no verdict counted as clear.
- **Fix:** An ending is told only while a verdict that answers for its own terms bears it out.
- **Test:** `tests/alerts/test_delivery.py::test_a_withdrawal_releases_no_all_clear_that_was_held_back`
- **Script:** `withdrawal-brings-back-old-all-clear.py`
