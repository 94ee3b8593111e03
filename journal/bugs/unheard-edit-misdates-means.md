# Means that came before a gateway heard of an edit were exact in the wrong window

- **Found by:** A model tester.
- **How it showed:** A gateway was down while `mean_start` became `mean_end`. It filed the broker's queue by its old
  list, so each mean was exact one window late.
- **Cause:** A reading was interpreted once, and the nodes could not tell by which list.
- **Fix:** Nodes answer `retry` to a report of a window whose terms its gateway lacks. The gateway takes up a schedule
  before it sends anything more, and mends its undelivered reports: a sheet now keeps each mean's own stamp and period,
  so `gateway/rework.py` can take out what the new terms would file otherwise, log it, and file it again. The schedule
  is saved only once the old reports are gone. Rebuilding from the message log was set aside, as every datagram of an
  outage would have to be logged, and filed again at each start. Left: when `mean_end` becomes `mean_start` at an edge
  of both, two means share one stamp, and a gateway that had not heard takes them for a conflict. A report whose
  readings have left the disk is sent as it is, and named.
- **Then:** The shared stamp was reproduced, with a worse case: the new mean alone was exact in the old one's window. A sheet now keeps when each mean
  came. One that came before the next period could have ended stays, and its rival moves on. Any other goes to `uncounted.csv`, as it does on a gateway that
  had heard. Nodes also hold back the hour before an edit that applies, since they took that window before the gateway could mend it. Below level 4
  the arrival is not spooled, so two values are both withheld, and a lone one stays where it is. See
  `test_a_stamp_that_ends_one_mean_and_starts_the_next_has_one_meaning_or_is_withheld_by_name`.
- **Cost:** Mending holds up the gateway for a few milliseconds a window. Complete windows' readings are kept, up to 64
  MiB, while reports wait. A report that races an edit is sent twice.
- **Test:** `tests/gateway/test_edits.py::test_a_gateway_that_hears_of_an_edit_late_reports_what_one_that_knew_it_does`.
- **Script:** `unheard-edit-misdates-means.py`.
