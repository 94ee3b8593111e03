# Reports under a written-off list stay refused

- **Found by:** A model tester.
- **How it showed:** The lost edit had added one sensor. The gateway's four others got none of ten confirmed windows back,
  though it kept them.
- **Cause:** `made_under` knows only the chain's rosters.
- **Fix:** The gateway keeps the rosters that a schedule has displaced, so a window that is open at the switch keeps its
  first part. It rewrites each refused report of such a roster for the one in force, as nodes do for known rosters. The
  readings of sensors that this lacks go to `uncounted.csv`.
- **Cost:** Up to 32 rosters in `plan.json`. A sensor that the lost change had moved here from another gateway is kept by
  name, and does not count.
- **Test:** `tests/gateway/test_lost_change.py::test_each_reading_under_the_lost_list_counts_or_is_kept_by_name`.
- **Script:** `accept-loss-strands-confirmed-reports.py`.
