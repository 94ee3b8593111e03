# A report called a limit kept while a day that it cut was far over

- **Found by:** A model tester.
- **How it showed:** After one clean day and 14 hours at 200, a daily limit of 25 had `at_most` 0 and the verdict `under`.
- **Cause:** The rule that a day needs 75% of its hours was applied to the range as well as to the measured figure, and no
  mean counted as under.
- **Fix:** For the range, the hours that are cut off stand in at their least and most first.
- **Cost:** None.
- **Test:** `tests/report/test_figures.py::test_a_day_is_never_under_a_limit_for_being_cut_short`.
- **Script:** `cut-day-gets-a-sure-under.py`.
- **Changed test:** One expected `at_most` 2 of two days and a cut one, and now expects 3.
