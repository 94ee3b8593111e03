# A recut that got a lost recut's number made SQL give windows twice

- **Found by:** A model tester.
- **How it showed:** After a restore, the same recut was made before any gateway was back. 276 of 672 rows then repeated a sensor's window.
- **Cause:** The new cells had the lost ones' ids, and so their folders. The cells before them published the same windows again, and archived them.
- **Fix:** As for [a lost recut](lost-recut-drops-archived-results-from-sql.md). An ended cell also looks in later cells' folders, and SQL treats a cell's spans from before its start as lost ones.
- **Cost:** An ended cell lists one folder of each later cell for each upload.
- **Test:** The cases `remade` of `tests/archive/test_progress.py::test_sql_keeps_a_lost_recuts_span_until_the_operator_moves_its_folder`.
- **Script:** `remade-recut-doubles-rows-in-sql.py`.
