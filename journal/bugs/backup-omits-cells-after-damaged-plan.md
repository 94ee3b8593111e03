# A backup left out the present cells after one damaged plan file

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** With one flipped bit in an edit that a recut followed, `backup` exited 0 with only the first plan's
  cell.
- **Cause:** It walked the cells of the chain, which stops at the first damaged link.
- **Fix:** It refuses, and names the file, if the data folder has a later configuration or a later plan's cell.
- **Test:** `test_a_configuration_that_cannot_be_read_stops_a_backup`
- **Script:** `backup-omits-cells-after-damaged-plan.py`
