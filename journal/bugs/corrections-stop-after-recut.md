# Corrections stopped, or came late, after a recut

- **Found by:** A model, in the manual of 0.2.0. Models found the rest on 0.3.1.
- **How it showed:** Late data for a district's earlier cell was published, but brought no correction. On other nodes that
  happened if it was for over 8,640 windows before the recut, or came while the heir's worker was down. On any nodes it
  happened if it was for an old hour, and came just before the recut. One correction took 85 s.
- **Cause:** Only live blocks announce corrections. The heir kept all that it fetched in memory, and so went back only so
  far. It began to watch for changes 30 windows after the recut, and again from scratch at each start. Nobody took up what
  the old cell had yet to review.
- **Fix:** The heir notes the spans' digests as soon as its worker opens, and saves each once nothing is owed for it. Its
  worker holds 24 changed spans at a time, with their neighbours and every window that has a record. It also reviews what
  the old cell's last blocks list as unreviewed.
- **Not built:** Reviewing everything at each start would hold up fresh corrections for hours. A copy of the old summaries on
  the heir's disk would need its own repair and retention.
- **Cost:** For the first late data that is a month old, a worker reads that month's summaries once, behind live windows.
- **Test:** In `tests/alerts/test_worker.py`, `test_late_data_for_an_earlier_cell_on_other_nodes_is_corrected_once` and the
  three after it. `tests/alerts/test_corrections.py::test_an_old_revision_that_comes_just_before_a_recut_is_corrected_by_the_heir`
