# A day's version went back after a retraction that spanned several plans

- **Found by:** A model tester, as a lead.
- **How it showed:** On three real nodes, seven short plans were retracted with a step back. The day's version then fell by 104,104.
- **Cause:** One window that is published again must outweigh all that were retracted. That weight was twice the heaviest cell's, but a period adds up a cell of each plan.
  Besides, a replica did not wait for that window if it was a later plan's first, or an ended plan's last.
- **Fix:** The heaviest cell counts once for each plan in the retraction, and once more. A replica waits for those windows too.
  Having nodes weigh each plan would be tighter, but earlier releases could not answer.
- **Cost:** A retraction over several plans reaches the limit of versions sooner.
- **Test:** `tests/admin/test_clocks.py::test_it_outweighs_a_period_that_has_a_cell_of_each_of_its_plans`, and
  `tests/archive/test_progress.py::test_no_sum_is_confirmed_while_a_retraction_ends_with_a_plan_that_lacks_that_window`.
- **Script:** `versions-go-back-over-a-retraction-of-three-plans.py`.
