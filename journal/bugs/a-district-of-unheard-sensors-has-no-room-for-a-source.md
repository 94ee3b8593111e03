# A district whose sensors were never heard had no room for a source

- **Found by:** `benchmarks.accuracy.national_room`, on c177108e.
- **How it showed:** A county whose only device was never heard had an upper end 23 to 45 µg/m³ above its mean. A stated source adds 300, so it could be all clear through a fire.
- **Cause:** Without a joint error, a district's bound is the sum of its sensors' own, and among many silent sensors those have no room for a source.
- **Fix:** Such a district has room for at least the whole source on one sensor.
- **Cost:** Its score grows about eightfold. With short windows, few other districts have a truth, so such ones can rule [a run's figure](../national-bounds.md#on-fresh-seeds).
- **Test:** `tests/replay/test_slow_fleet.py`
