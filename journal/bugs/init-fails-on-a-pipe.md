# `init --sensors` ended in a traceback on a pipe

- **Found by:** A model tester.
- **How it showed:** It was given its list by a pipe.
- **Cause:** A table is opened once for its headings, and again for its rows.
- **Fix:** Each command first saves a pipe to a temporary file.
- **Cost:** Messages name that file. A pipe has no suffix, so it is read as CSV.
- **Test:** `tests/recording/test_pipes.py`.
- **Script:** None.
