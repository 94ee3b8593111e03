# One sample from a device that also gives means crashed both hubs

- **Found by:** A model tester.
- **How it showed:** Both hubs exited with a `TypeError`, and again at each start, as the broker sent the message again.
- **Cause:** A list was multiplied by a NumPy truth value. Only the parser was guarded against exceptions.
- **Fix:** An `if`. Accounting, templates, filing, reports and chores are now guarded too: what raises is exported or stays owed, and is named.
- **Test:** `tests/hub/test_inputs.py`: `test_a_sample_counts_from_a_device_that_also_gives_means`; `tests/hub/test_holding.py`: those on what breaks the parser, the filing and the reports; `tests/hub/test_fuzz.py`.
