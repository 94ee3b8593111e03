# Readings of a long leap were filed again among the misdated ones

- **Found by:** A model, on unreleased 0.3.1, once the nodes retracted the passed part of a leap too.
- **How it showed:** In virtual stories, a leap outlasted its size. Misdated readings were sent again after the
  retraction, and the right ones were dropped. After a reboot, the passed windows were not filed again at all.
- **Cause:** Until a receipt named the retraction, the right clock took up the leap's reports of a window as its own. And
  only a clock of the same boot that had jumped there and back was known as a leap.
- **Fix:** No report is taken up from a clock that was a minute or more ahead, for the times that it showed. All that a
  receipt retracts of such a clock, or of the leap under which the last boot ended, is filed again.
- **Test:** `tests/gateway/test_exactly_once.py::test_all_that_a_retracted_leap_dated_gets_its_true_time`.
