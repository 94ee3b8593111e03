# The export did not mention some unpublished windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It said nothing of those at the range's ends, nor of any by hour or day.
- **Cause:** It counted only between the first and last windows that it read.
- **Fix:** It asks the nodes how many windows of the range are published.
- **Test:** `tests/client/test_whole_answers.py::test_an_export_counts_the_unpublished_windows_of_its_whole_range`.
- **Script:** `export-hides-unpublished-windows.py`
