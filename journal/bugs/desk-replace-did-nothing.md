# A `replace` of hours without a result was `applied`

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** No reader had two of its three values, and the log did not say so.
- **Cause:** An amendment changes only rows that exist, and nobody looked.
- **Fix:** The desk refuses such a `replace`, and names the hours. It also refuses any amendment of a time in which the sensor was not listed.
- **Test:** `tests/desk/test_api.py`
