# After a change of period, means counted twice

- **Found by:** A model tester.
- **How it showed:** Five ten-minute means and the hour's own mean gave `observed` 1.83.
- **Cause:** A mean went by the list at its end, whatever had held when it began, and an old stamp took the newest
  list's meaning.
- **Fix:** `gateway/windowing/mean_dating.py` lists all that a stamp may stand for. A mean counts only if one period and
  type held for all its time. One across the change, or a stamp with two meanings that is no repeat, gets 422 and is
  kept in `uncounted.csv`. Delaying the sensor's change to the next hour was set aside: a partner that has already
  changed would have its hour's mean taken for the last ten minutes', and its samples refused.
- **Cost:** One mean at such an edit does not count, unless the edit is timed for an edge of both periods.
- **Test:**
  `tests/gateway/test_edits.py::test_a_mean_across_a_change_of_its_period_is_kept_by_name_and_overlaps_no_other`.
- **Script:** `changed-period-counts-means-twice.py`.
- **On the nodes:** An earlier gateway, or one that gets the sensor with the same edit, cannot know. So at level 3 the nodes
  leave out a long mean that began under another period, and `status` names it (`node/workers/false_means.py`).
