# A read of a damaged file gave 500

- **Found by:** The history check, before 0.2.0. A model tester wrote the script, to confirm the fix.
- **How it showed:** Eight reads of a history file that had just been damaged got 500, and not 503 or the right rows.
- **Cause:** `FileDamaged` could not be unpickled on its way from a read worker.
- **Fix:** 0.2.0 has the fix, which had only a unit test. The script confirms it on real nodes.
- **Test:** `test_damage_keeps_its_meaning_on_the_way_from_a_read_worker`
- **Script:** `damaged-file-gives-500.py`
