# A restart lost the correction of an old spell

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Late data showed smoke three hours earlier, and nobody was told.
- **Cause:** Old revisions were found by comparing digests with a copy in memory, and a start took the present ones as
  its copy.
- **Fix:** A node keeps on disk the digests of the old spans that owe nothing.
- **Test:** `tests/alerts/test_corrections.py::test_a_restart_before_an_old_revision_is_noticed_loses_no_correction`
- **Script:** `restart-loses-correction-of-old-spell.py`
