# A retraction of a time that had yet to come held back every all-clear

- **Found by:** A model tester's script, in [a fix](retraction-gives-an-all-clear.md) that no release had.
- **How it showed:** After a `--retract-from` that lay 90 s ahead, publishing went on, but no alert cleared until then.
- **Cause:** A newest block from before a retraction's first window was taken for one that the retraction had laid bare.
- **Fix:** A retraction that begins after the site's time took no block, and is left out of that test.
- **Cost:** None.
- **Test:** `tests/alerts/test_retracted.py::test_a_retraction_of_windows_that_are_yet_to_come_holds_back_no_all_clear`.
- **Script:** `alert-version-falls-after-a-retraction.py --future`.
