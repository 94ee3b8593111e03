# Bounds fell short for single kinds or places

- **Found by:** The developers, who are models, in the accuracy campaign and on real data.
- **How it showed:** Of 330 runs, 2 to 6 missed for one kind and scope, depending on the seeds. Up to 3% of hidden stations held under 93%.
- **Cause:** Errors in one outage, or at one spot, go the same way, so a part of a run can miss while the whole holds.
- **Attempt:** With [today's room](../bounds-where-little-is-known.md), [one run](../coverage-runs.md) misses where two did, and none at 0.95 or 0.99. In that one, the truth lies below
  the bounds of three gateways' thermometers, near a fire of triple strength. For places, [no width that was tried](../places.md) held at every one, and
  [room for a whole source](bounds-exclude-some-unseen-events.md) would keep every place from an all-clear.
- **State:** The promise is about all of a run's estimates, and held in every one of these runs. The rest is not fixed.
