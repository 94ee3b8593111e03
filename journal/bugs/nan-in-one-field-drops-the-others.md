# A bare NaN dropped a device's other readings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** PM2.5 from four devices was lost because their temperature was `NaN`.
- **Cause:** The message was read as strict JSON.
- **Fix:** Bare NaN and infinities are null. Trailing NULs, a byte order mark, bytes that are not UTF-8 and numbers that
  overflow no longer spoil a message either.
- **Test:** `tests/gateway/test_payloads.py::test_a_failed_probe_spoils_only_its_own_field`.
- **Script:** `nan-in-one-field-drops-the-others.py`
