# A sum fills in the windows in which its sensor did not exist

- **Found by:** A model tester, on 0.3.2, by moving a district's only thermometer to another district.
- **How it showed:** The old district's rolling `sum` was partial, 3960.3 [3950.4, 3970.0], for a true 3916.2, while the
  new district counted those readings too. So it is for any id that exists for three quarters of a period or more.
- **Cause:** A tally holds only the windows that have its row. All the others are taken for gaps, and filled in.
- **Fix:** See below.
- **An attempt that failed:** In `349ec42`, `ad072e6` and `6353e15`, a replica also said how many windows it had published.
  Those without the row were taken off the period, and each added one to its version. The sums were then right, also on
  real nodes across edits, a recut and an upgrade. It was undone, since it sent versions back:
  - A model tester saw 362 on one node, and then 360 on one that had not heard of a scheduled edit. That was mended.
  - A retraction in an hour in which the id had been retired lowered its version from 360 to 331. Mending that needs a
    new format for the hourly cache.
  - By the code, so would an edit that brings a dropped id back in two cells.

  It also changed an hour that 0.1.0 had published, which the tests of that release's data forbid.
- **Rejected:** Counting from the configurations. A block can name an older one than is due, and a node that had not yet
  heard of an edit would give another value under the same version.
- **Test:** `tests/api/test_lifetimes.py`, an expected failure
- **Closed** by the rules in [periods.md](../periods.md). Its tests pass, or went with their rule.
