# An older `export` or `sql` failed once an upgrade was finished

- **Found by:** A model tester.
- **How it showed:** The export of 0.4.0.dev1 exited 2 with "a block has format 6", though readers need not follow an
  upgrade. No release had it.
- **Cause:** Level 3 gave blocks and the archive's progress new formats, for fields that neither command needs.
- **Fix:** Nodes give blocks for export in format 5, without those fields. The progress keeps format 1, and names its added
  fields by an `edition`.
- **Cost:** A node packs each exported block of format 6 again.
- **Test:** `tests/results/test_codec.py::test_a_block_for_export_has_a_format_of_level_2_and_the_same_results`, and
  `tests/archive/test_progress.py::test_the_release_before_can_read_the_progress_of_level_3`.
- **Script:** `old-export-fails-after-finish.py`.
