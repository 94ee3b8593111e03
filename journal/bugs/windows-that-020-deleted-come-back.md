# Windows that 0.2.0 deleted came back under their old version

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After the upgrade, `lateness_days` was raised. An exact version 1 that retention had deleted was
  then an unknown version 1.
- **Cause:** The floor came only from the file `deleted`, which 0.2.0 never wrote.
- **Fix:** Each retention of an older configuration closes the windows that it would have deleted by its end. That floor
  refuses and fills nothing below it, but deletes nothing.
- **Tried and failed:** On paper: taking the oldest stored span for the floor. A node that has fetched only part of the
  history would then make its peers delete the rest.
- **Test:** `test_what_an_earlier_release_deleted_with_no_note_stays_closed`
- **Script:** `windows-that-020-deleted-come-back.py`
