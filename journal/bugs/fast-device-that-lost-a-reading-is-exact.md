# A fast device with a listed period lost a reading, and its window was exact

- **Found by:** A model tester.
- **How it showed:** With 4 s in 10 s, readings of 10, 70 and 10 lost the 70, and were exact at 10. A property test then showed the same on a gateway, until it had learned the rhythm.
- **Cause:** A hub asked only for the fewest readings that a window can have. A gateway did not use the listed period.
- **Fix:** Both look for a gap, or room at an edge, by the listed period.
- **Cost:** A device that is slower than its listed period, or jitters at a window's edge, is exact less often.
- **Test:** `tests/hub/test_summary.py`: `test_a_listed_period_that_does_not_divide_the_window_shows_any_lost_reading`, and `tests/hub/test_beside_a_gateway.py`.
- **Script:** `fast-device-that-lost-a-reading-is-exact.py`.
