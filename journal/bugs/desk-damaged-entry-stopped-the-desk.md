# One damaged entry stopped the whole desk

- **Found by:** a model reviewer, by reading 2aa65bc0.
- **How it showed:** With an old acknowledgement cut short, the desk did not start.
- **Cause:** Reading the log raised at the first damaged object.
- **Fix:** The desk works on, and lists the entry. The validated hours go on too if the entry was the clerk's, or if the last files that counted it have the same amendments without it. Otherwise they wait, since it may be a void.
- **Test:** `tests/desk/test_store.py`
