# A late retraction set aside reports that were acknowledged since

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** One node saved a retraction, and power failed. The other two went on past the leap's time, and lost
  20 of 20 windows when the first came back.
- **Cause:** Retractions were merged as a set, however old.
- **Fix:** The timeline has a term, which rises whenever a node starts and joins a majority. A retraction that a later
  term lacks is dropped, and its node fetches the windows again. A node that is about to retract takes no reports.
- **Attempts that failed:** On paper: saving it on a majority first. A node with only a proposal cannot tell whether a
  peer that is down has acted on it, so it needs the term anyway.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_retraction_that_reached_no_majority_is_dropped`.
- **Script:** `late-retraction-erases-acknowledged-reports.py`
- **Closed:** A retraction is now an entry in the chain, so no node has one that the others went on without. The test is
  `Episodes.late_entry`. See [the rule](../running-nodes-keep-their-time.md).
