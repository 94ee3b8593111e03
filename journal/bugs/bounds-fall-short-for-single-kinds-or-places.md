# Bounds fell short for single kinds or places

- **Found by:** The developers, who are models, in the accuracy campaign and on real data.
- **How it showed:** Of 330 runs, 2 to 6 missed for one kind and scope, depending on the seeds. Up to 3% of hidden stations held under 93%.
- **Cause:** Errors in one outage, or at one spot, go the same way, so a part of a run can miss while the whole holds.
- **Attempt:** With [today's room](../bounds-where-little-is-known.md), [one run](../coverage-runs.md) misses where two did, and none at 0.95 or 0.99. In that one, the truth lies below
  the bounds of three gateways' thermometers, near a fire of triple strength. For places, [no width that was tried](../places.md) held at every one, and
  [room for a whole source](bounds-exclude-some-unseen-events.md) would keep every place from an all-clear.
  A district now has [room for the whole source](district-lacks-room-for-the-whole-source.md). In a large hole a sensor does not. The source can be on any of them with the same inputs,
  so each would need all of it: 330 µg/m³ in a hole of 60 gateways, where the median is 58. That widens every bound, and no place there could be all clear.
- **State:** The promise is about all of a run's estimates, and held in every one of these runs. The rest is not fixed.
- **Test:** `test_each_sensors_own_bound_holds_the_whole_stated_source` in `tests/estimator/test_room.py` is an expected failure.
