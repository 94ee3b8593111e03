# Nothing was sent again after a short rollback

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Nodes came back within a window on disks that lacked the last. It stayed partial, though the
  gateways had its reports.
- **Cause:** A stop of under three windows did not count as one.
- **Fix:** Any stop of a majority does.
- **Test:** `tests/replication/test_recovery.py::test_even_a_blackout_within_one_window_asks_gateways_to_resend`.
- **Script:** `no-resend-after-short-rollback.py`
