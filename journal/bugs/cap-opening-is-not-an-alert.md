# The manual called every CAP opening an `Alert`

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a warning, the opening was an `Update`.
- **Cause:** The code follows CAP, in which only the first message about an incident is an `Alert`.
- **Fix:** The manual says so.
- **Test:** `tests/alerts/test_cap.py`
