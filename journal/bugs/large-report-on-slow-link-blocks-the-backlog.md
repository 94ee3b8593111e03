# One large report on a slow link blocked the backlog

- **Found by:** A model tester.
- **How it showed:** A report of 1 MB never got through 500 kbit/s, nothing behind it moved, and `status` was healthy.
- **Cause:** Every request had 10 s, whatever its size.
- **Fix:** A large report gets more time at each try, and one copy uses the link at a time. A backlog that does not move
  makes the site unhealthy.
- **Cost:** None.
- **Test:** `tests/gateway/test_slow_link.py`.
- **Script:** `large-report-on-slow-link-blocks-the-backlog.py`.
