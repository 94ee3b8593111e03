# The shipped rules paged a healthy site in every window

- **Found by:** A model tester.
- **How it showed:** On windows of a minute, `VicinalNotPublishing` fired for half of the time.
- **Cause:** It compared the newest window's age with 25 s.
- **Fix:** Nodes give `vicinal_overdue_seconds`, which does not depend on the window's length.
- **Cost:** The rule needs nodes of this release.
- **Test:** `tests/deploy/test_rules.py`.
