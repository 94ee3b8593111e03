# The test of the scrub failed now and then

- **Found by:** CI, which refused a release for it.
- **How it showed:** `test_the_scrub_reaches_old_damage_though_the_node_restarts_after_every_span` recorded one span
  three times.
- **Cause:** It patched `SqliteStore.scrub` for everyone. The worker cannot read the test's empty blocks, and so scrubs
  them too. If it started before the upkeep's first pause ended, its call was counted. With the pause raised to 6 s, all
  three recorded calls came from `WorkerBuilder._call`.
- **Fix:** The test watches only the store that the upkeep is given, and asserts the same order. It now runs with both
  pauses. No other test that stores made-up blocks patches a method that the worker shares.
- **Test:** That test, in `tests/node/test_upkeep.py`.
