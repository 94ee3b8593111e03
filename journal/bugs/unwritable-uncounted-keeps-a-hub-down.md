# An unwritable `uncounted.csv` kept a hub down

- **Found by:** A model, in a review of the design.
- **How it showed:** By reading.
- **Cause:** The error was taken for a failed log. After each reopening the same readings were withheld again.
- **Fix:** They stay in the log until the file can be written, and the site is unhealthy meanwhile.
- **Test:** `tests/hub/test_holding.py`: `test_while_uncounted_csv_cannot_be_written…`.
