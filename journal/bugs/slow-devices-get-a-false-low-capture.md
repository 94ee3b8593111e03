# Slow devices that lost nothing had a low capture

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Periods of 40 minutes, 2 hours and 6 hours gave 0.84, 0.50 and 0.17.
- **Cause:** Each hour's share was cut off at 1 before the hours were added.
- **Fix:** An hour may hold as much as a punctual device can send in one, and only the week's quotient is cut off at 1. Days that are
  already compacted are kept, so such a capture is low until a week after the upgrade. Building them all again failed a test that forbids it.
- **Test:** `tests/quality/test_devices.py::test_slow_devices_have_the_capture_of_what_came`.
- **Script:** `slow-devices-get-a-false-low-capture.py`
