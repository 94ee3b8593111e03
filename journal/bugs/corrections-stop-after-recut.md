# Corrections stopped 360 windows after a recut to other nodes

- **Found by:** A model, in the manual of 0.2.0.
- **How it showed:** Late data for a district's earlier cell, on other nodes, was published but brought no correction once
  the new cell was 360 windows old, or if it was for more than 360 windows before the recut.
- **Cause:** Only live blocks announce corrections. The new cell fetched its forebears' last 360 windows again each minute,
  and only for that long.
- **Fix:** For as long as late data can come, it compares the digests of their spans. It fetches those that have changed,
  with the windows that a review of them needs.
- **Still open:** Those windows stay in the worker's memory, so it goes back 8,640 at most. A worker that starts has no
  earlier digests, and reviews only the last 360 windows. Reviewing all 8,640 at each start would hold up fresh corrections
  for eight minutes. Both would end if the new nodes kept their forebears' summaries on disk, which I did not build.
- **Test:** `tests/alerts/test_worker.py::test_late_data_for_an_earlier_cell_on_other_nodes_is_corrected_once`. Its last
  two cases are expected to fail
