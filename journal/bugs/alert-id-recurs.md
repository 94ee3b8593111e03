# An alert's id could recur

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one node down and another on an empty disk, the next alert had the id of one that both had
  missed. When the third node returned, one of the two left the list.
- **Cause:** An id counted its track's endings, so that replicas which open an alert in different windows agree on it.
- **Fix:** A builder that goes on after a gap in which a whole alert could have come and gone begins a new epoch, and ids
  count endings within their epoch. Blocks name each gap until its windows are on the disk. A checkpoint then links the
  alerts that ended there into the record, and withdraws one that was left open if another has taken its place.
- **Attempts that failed:** Readers listed the loser of two open alerts as withdrawn whatever blocks they lacked, and in 3
  of 40 schedules it then came back. They now call its district unconfirmed until they have every block.
  A site's first builders each began an epoch of their own, and a model tester saw one alert told under two ids in about
  17 starts. With no history, they now round it to the shortest time in which an alert can end, which leaves a rare one.
  `journal/alerts-state.md` has the designs that were not built.
- **Cost:** Alert states have format 3. In 300 simulated faults, three alerts that nobody had been told of were listed as
  withdrawn.
- **Test:** `tests/alerts/test_gaps.py`, and
  `tests/alerts/test_forks.py::test_a_builder_that_missed_a_whole_alert_does_not_use_its_id_again`
- **Script:** `new-alert-reuses-delivered-key.py`
