# Marks for an empty cell were taken for text in a changes file

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** `NaN` or `.` was refused as a number or an id. `NA` became a label, or made an unrelated `role` column count.
- **Cause:** Only three marks were known, and not in every column.
- **Fix:** The marks of the usual tools are emptied in every column but the id, before anything else reads the row.
- **Cost:** A changes file cannot set a label to one of those marks. The whole list can.
- **Test:** `tests/admin/test_batches.py`
