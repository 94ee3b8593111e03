# A hold counts across a missed window that was under

- **Found by:** The history check at 800 gateways, with seeds 9187 and 4010, during the work on 0.3.2.
- **How it showed:** After slow disks or a blackout, an alert opened although a missed window in its hold was under. In
  four runs, a spell in missed windows was also told 69 to 85 s after the majority returned.
- **Cause:** Two were found by reading, and each opens such an alert on the virtual clock. Those runs' records are gone,
  so which of them struck is not known.
  1. A missed window with no reports looked like one whose readings are late, and took the verdict of a revised one before it.
  2. A missed window that was undecided by a part of its reports, or in the builder's own proposal, kept the count.
- **Fix:** Only a window that has a result can be late. A missed window that is in doubt restarts the count until its
  block comes.
- **Cost:** A true alert whose hold spans such a window waits for that block, or for a whole hold. Its warning does not.
- **Tests:** In `tests/alerts/test_forks.py`, `test_a_missed_window_does_not_take_the_verdict_of_a_revised_one_before_it` and
  `test_a_missed_window_that_is_in_doubt_stops_a_hold_until_its_block_comes`
