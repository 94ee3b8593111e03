# A sum filled in the windows in which its sensor did not exist

- **Found by:** A model tester, on 0.3.2, by moving a district's only thermometer to another district.
- **How it showed:** The old district's rolling `sum` was partial, 3960.3 [3950.4, 3970.0], for a true 3916.2, while the
  new district counted those readings too. So it was for any id that existed for three quarters of a period or more.
- **Cause:** A tally holds only the windows that have its row. All the others were taken for gaps, and filled in.
- **Fix:** A replica also says how many windows it has published, under the same claim. Those without the row are taken
  off the period. Each adds one to the version, so every new value has a higher one, also across the upgrade. No result
  that was exact changes, nor one whose row is in under three quarters of the period. Stored tallies are unchanged.
- **With a recut:** A plan that was cut without the id has no cell for it, even if an edit retired it earlier. Before the
  id's first plan, no edit can add it, so those windows are taken off unasked. For a later plan, every cell is asked, and
  the lowest count is taken until one of them shows a row of the id. A node that does not know why it does answers 503.
- **Rejected:** Counting from the configurations. A block can name an older one than is due, and a node that had not yet
  heard of an edit would give another value under the same version.
- **Failed:** Asking only the later plan's first cell. When an edit brought the id back in a cell that was behind, its
  hour went from exact at version 360 to partial at 300. Counting by the cell that such an edit names also failed: a model
  tester saw 362 on one node, and then 360 on a node that had not heard of the edit, which was only scheduled.
- **Cost:** Such a period's version is above its rows' sum, and [a retraction can lower it](retraction-lowers-a-retired-sensors-hour.md).
  Until a period ends, its coming windows are still gaps. A period in which a recut dropped the id needs every cell.
- **Still open:** While one id has sensors in two cells of a plan, neither cell's count is used, so that plan's windows
  without one of them stay gaps. If an edit brings a dropped id back in two cells, within the period of the recut, that
  period gets those gaps again, under a lower version. That follows from the code, and was not run. No fix was tried.
- **Tests:** `tests/api/test_lifetimes.py`, with an expected failure for what is open
