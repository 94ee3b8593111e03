# Making a lost edit again dropped its sensor's earlier readings

- **Found by:** A model tester, reading a fix.
- **How it showed:** The edit was written off and made again before its gateway returned. The added sensor's 27 readings
  neither counted nor were in `uncounted.csv`.
- **Cause:** The nodes knew the roster again, so they stored the reports, and only refused ones were looked at.
- **Fix:** A gateway that hears of a fork keeps its terms. Once it has the site's, it names every spooled reading that only
  the lost ones let in, whatever became of the report.
- **Cost:** One pass over the spool after a lost change.
- **Test:** `tests/gateway/test_lost_change.py::test_readings_are_kept_by_name_though_a_later_change_has_the_same_sensors`.
- **Script:** `same-edit-again-drops-the-new-sensors-readings.py`.
