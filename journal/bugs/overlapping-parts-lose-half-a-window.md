# One shared period lost half of a window

- **Found by:** Two models.
- **How it showed:** A sensor changed gateway with stamps of 4.01 and 4.98 s. The smaller part of that window never counted.
- **Cause:** A report has only the mean of its part, so a shared period could not be taken out, and the part was dropped.
- **Fix:** Its own periods count, at the mean of the whole part. The result stays partial, and is still named.
- **Cost:** None.
- **Test:**
  `tests/publisher/test_parts.py::test_parts_that_overlap_count_in_every_period_that_either_has_and_are_never_exact`.
- **Then:** A model tester showed that a sum's wide error was taken for a gateway's absurd claim, and cut to about ±1. Sums are now
  left out of that check.
