# With a clock far from the store's, the first read of evicted history got 503

- **Found by:** A model tester.
- **How it showed:** The nodes' clocks were two hours from MinIO's. After each start, a read of an evicted hour got 503 with `ACCESS_DENIED during HeadObject`. The next reads, uploads and SQL worked. 0.4.0.dev1 has it too.
- **Cause:** S3 refuses a request that is dated over 15 minutes from its own time. The client learns the difference from that refusal, and is right from its next attempt on. A node's reads make only one, so that
  a hung store does not hold them up.
- **Fix:** Such a read is tried once more if it failed within a second. A hung store is waited for no longer than before.
- **Cost:** A store that refuses at once is asked twice.
- **Test:** `tests/archive/test_stores.py::test_a_nodes_first_read_succeeds_though_its_clock_is_hours_from_the_stores`. On real nodes, 2 of 24 reads failed before the fix, and none after.
