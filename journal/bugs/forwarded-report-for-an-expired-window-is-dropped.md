# A forwarded report for an expired window was acknowledged, and never counted

- **Found by:** A model tester.
- **How it showed:** After a recut and a rise of `lateness_days`, ten late reports were called `stored`. Their hour kept its
  version, and `status` was healthy.
- **Cause:** A node refused reports only by what had expired in its own cells.
- **Fix:** Nodes tell each other, as they do of deletions. The gateway keeps the refused reports, and has a notice.
- **Cost:** One more field in nodes' news, which earlier releases pass over.
- **Test:** `tests/node/test_member.py::test_a_node_knows_which_windows_have_expired_in_cells_that_it_only_forwards_to`.
- **Script:** `forwarded-report-for-an-expired-window-is-acknowledged-and-dropped.py`.
