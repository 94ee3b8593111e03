# `status` kept showing a node as catching up

- **Found by:** A model tester, before 0.3.0.
- **How it showed:** It said "8 of 9 windows" a minute after the last fault.
- **Cause:** Read in the code: a window that a sweep had counted came by another way, and the count was never lowered.
- **Fix:** A sweep that ends has nothing left to fetch.
- **Test:** `tests/replication/test_backlog.py::test_a_replica_that_has_caught_up_has_nothing_left_to_fetch`.
