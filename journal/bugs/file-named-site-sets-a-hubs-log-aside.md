# An operator's file named `site-...` made a hub set its log aside

- **Found by:** A model tester of the fix for a trial's log, which had caused it. It was never released.
- **How it showed:** With `site-notes.txt` in its data folder, a restarted hub deleted that file and began an empty log. A confirmed reading that the nodes lacked never counted. A folder with such a name made the start raise.
- **Cause:** Every name that began with `site-` passed for another site's mark.
- **Fix:** A mark's name must end in a site's id, which is 16 hexadecimal digits.
- **Test:** `tests/hub/test_log.py`: `test_an_operators_file_is_not_taken_for_another_sites_mark`.
