# One gateway's padded reports stopped its cell

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 560 reports of one window, each with 1 MB after its last field, were stored. Both replicas then
  called `hot.db` damaged every 5 s, and nothing was published.
- **Cause:** The decoder ignores extra fields. Nothing limited one gateway's waiting bytes. A window's reports were read
  as one text, which passed SQLite's limit, and that error was taken for damage.
- **Fix:** A padded report is refused. A node takes 4 MiB of one gateway for one window and 64 MiB of its backlog, and
  answers `retry` until those are published. Reports are read row by row, and `SQLITE_TOOBIG` is no damage.
- **Test:** `test_a_padded_report_is_refused`, `tests/node/test_quota.py`, and
  `test_reports_that_together_pass_the_limit_of_sqlite_are_no_damage`.
- **Script:** `oversized-reports-stop-the-cell.py`
