# New gains for all made nearly every district unknown

- **Found by:** A model tester, on a live national network, on 0.4.0.dev2.
- **How it showed:** After a change of 4% in all gains, 95 of 100 districts were `unvouched`, and one stayed so.
- **Cause:** A recalibrated sensor lost its past when it was next heard, in case it had a new device. Once most had, the silent ones lost theirs too, and slow devices are mostly silent.
  Habits, stations' offsets and a small network's learned pairs were dropped at once, and with the first two went their room.
- **Fix:** [All of that is converted](../national-bounds.md#recalibration), and a past is dropped only if the next reading points to a new device.
- **Test:** `tests/estimator/test_recalibration.py`
