# The mirror's outage held up late data

- **Found by:** A model tester.
- **How it showed:** An evicted estimate stayed for as long as the mirror was down, though the other store was sound.
- **Cause:** The first failure ended the archiver's round, and blocks were brought back late in it.
- **Fix:** Blocks come back first, and each stage of a round fails by itself. Uploads go on without the mirror. They do
  not go on without the first store, since SQL would go back when that returned.
- **Cost:** None.
- **Test:** `tests/archive/test_keeping.py::test_one_stores_outage_is_told_and_holds_up_no_late_data`.
- **Script:** `mirror-outage-holds-up-late-data.py`.
