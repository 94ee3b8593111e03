# A sum filled in the windows in which its sensor did not exist

- **Found by:** A model tester, on 0.3.2, by moving a district's only thermometer to another district.
- **How it showed:** The old district's rolling `sum` was partial, 3960.3 [3950.4, 3970.0], for a true 3916.2, while the
  new district counted those readings too. So it was for any id that existed for three quarters of a period or more.
- **Cause:** A tally holds only the windows that have its row. All the others were taken for gaps, and filled in.
- **Fix:** A replica also says how many windows it has published, under the same claim. Those without the row are taken
  off the period. Each adds one to the version, so every new value has a higher one, also across the upgrade. No result
  that was exact changes, nor one whose row is in under three quarters of the period. Stored tallies are unchanged.
- **Rejected:** Counting from the configurations. A block can name an older one than is due, and a node that had not yet
  heard of an edit would give another value under the same version.
- **Cost:** Such a period's version is above its rows' sum. Until a period ends, its coming windows are still gaps.
- **Still open:** If a recut itself adds or drops the id, the other plan has no cell for it, so its windows stay gaps and
  the `sum` is too large. Asking some other cell would make the id's history depend on that cell's nodes. Not tried.
- **Tests:** `tests/api/test_lifetimes.py`, with two expected failures for what is open
