# `import` mixed quantities under a vague heading

- **Found by:** A model tester.
- **How it showed:** Under `measurement` or `_field`, rows of `Nitrogen dioxide` and `temp_f` became PM2.5.
- **Cause:** Such a cell counted only if it was a bare short name.
- **Fix:** It may be written out, or be followed by a unit.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_a_quantity_may_be_written_out_or_have_its_unit`.
- **Script:** `import-mixes-quantities-under-a-vague-heading.py`.
