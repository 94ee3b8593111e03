# `status` was healthy while the store was down

- **Found by:** A model tester.
- **How it showed:** After two minutes and 63 refused reads it exited 0.
- **Cause:** An idle archiver did not touch the store for an hour.
- **Fix:** Each node probes each store every 15 s.
- **Cost:** Three small requests each time, and the archiver's process now stays in memory on a site with an archive.
- **Test:** `tests/archive/test_keeping.py::test_one_stores_outage_is_told_and_holds_up_no_late_data`.
- **Script:** `status-healthy-while-store-is-down.py`.
