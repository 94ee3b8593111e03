# Sensors that returned to their floor were taken for dead

- **Found by:** A model tester, in [a fix](common-zeros-clear-an-alert.md) that no release had.
- **How it showed:** After a concert, a park's microphones rested at 35 dB again. All turned suspect, and the alert never cleared.
- **Cause:** Only at 0 could a sensor's habit excuse a leap that ends in repeats.
- **Fix:** The screen remembers the lowest value that each has repeated while sound, and believes a return to it. Microphones may leap to any level but a dead one's.
- **Cost:** Microphones that freeze at a likely level were believed too, until [a later fix](frozen-microphones-clear-an-alert.md).
- **Test:** `tests/screening/test_faults.py::test_sensors_that_return_to_their_floor_have_not_dropped_out`.
- **Script:** `microphones-back-at-their-floor-never-clear.py`.
