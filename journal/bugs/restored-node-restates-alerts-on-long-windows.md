# On long windows, a restored node could restate alerts that had been told

- **Found by:** A model, by argument from [chaos seed 13006](../alert-versions.md#silent-peers).
- **How it showed:** It was seen only on 10 s windows, where a restored node that was cut off sent 20 openings again under new keys.
- **Cause:** The fix for that waited 30 s for silent peers. A node that is cut off trusts its block for two windows, which can be longer.
- **Fix:** The wait is three windows, and at least 30 s (08bc92b2).
- **Cost:** Where no peer answers, a restatement that is needed comes that much later.
- **Test:** `tests/alerts/test_delivery.py::test_a_node_that_is_cut_off_awaits_receipts_for_as_long_as_it_trusts_its_block`. It checks the wait alone, and plays no restore.
