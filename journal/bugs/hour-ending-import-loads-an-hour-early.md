# An hour-ending import was loaded an hour early

- **Found by:** A model tester.
- **How it showed:** A `mean_end` station's file, imported with `--shift -3600` as the manual advised, made the wrong
  hours exact.
- **Cause:** `import` moved the stamps to the periods' starts, and `load` took them for ends.
- **Fix:** The recording notes its shift. `load` refuses one that would move a listed mean's stamp to its other end, and
  says what to do. It cannot just undo it, since the same shift may mend a time zone.
- **Cost:** None.
- **Test:** `tests/replay/test_ways_in.py::test_means_that_were_shifted_to_their_other_end_are_not_shifted_again`.
- **Script:** `hour-ending-import-loads-an-hour-early.py`.
