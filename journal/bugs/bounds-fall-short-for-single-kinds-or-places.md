# Bounds fell short for single kinds or places

- **Found by:** The developers, who are models, in the accuracy campaign and on real data.
- **How it showed:** Of 330 runs, 2 to 6 missed for one kind and scope, depending on the seeds. Up to 3% of hidden stations held under 93%.
- **Cause:** Errors in one outage, or at one spot, go the same way, so a part of a run can miss while the whole holds.
- **Attempt:** With [today's room](../bounds-where-little-is-known.md), [one run](../coverage-runs.md) misses where two did, and none at 0.95 or 0.99. In that one, the truth lies below
  the bounds of three gateways' thermometers, near a fire of triple strength. For places, [no width that was tried](../places.md) held at every one, and
  [room for a whole source](bounds-exclude-some-unseen-events.md) would keep every place from an all-clear.
  In a hole of 40 gateways, one district of four misses the whole stated source at 0.5 and 0.8, and none from 0.9 up. Room for all of it mended that, but made districts' 95% bounds 1.2 to 1.6 times as wide
  in calm holes of 12 and 60 gateways. It was not kept, and `tests/estimator/test_room.py` has the expected failure.
- **State:** The promise is about all of a run's estimates, and held in every one of these runs. The rest is not fixed.
