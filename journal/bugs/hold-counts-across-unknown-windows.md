# A hold counted across windows that were under

- **Found by:** The history check, on 0.3.0, with seed 4010 under slow disks.
- **How it showed:** Two windows were over, three under, and one over. The last opened an alert with a hold of three.
- **Cause:** Its builder had neither blocks nor reports for the three, and took them for undecided, which keeps a count.
- **Fix:** A missed window that nothing is known of restarts the count, until its reports or its block come.
- **Cost:** If they never come, an alert whose hold spans the gap waits for a whole hold after it. Its warning does not.
- **Test:** `tests/alerts/test_forks.py::test_a_gap_that_was_or_may_have_been_clean_ends_a_hold_that_began_before_it`
