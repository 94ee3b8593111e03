# SQL took another site's retractions

- **Found by:** A model tester. It was a regression from [asking the nodes in every query](stale-mirror-brings-back-retracted.md).
- **How it showed:** A loopback site was stopped, and another ran at its ports and retracted a time. `vicinal sql` on the first gave 0 of its 30 rows.
- **Cause:** `sql` believed whoever answered `/v1/status`. Loopback sites have no token or certificate that tells them apart.
- **Fix:** The status names its site, and `sql` heeds only its own.
- **Cost:** `/v1/status` has one more field, `site`.
- **Test:** `tests/archive/test_progress.py::test_sql_does_not_heed_another_site_that_runs_at_its_nodes_addresses`.
- **Script:** `sql-takes-another-sites-retractions.py`.
