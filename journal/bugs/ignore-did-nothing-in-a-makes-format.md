# `ignore` did nothing in a make's format

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A stuck probe that was listed under `ignore` still counted, and so did an ignored `dateutc`.
- **Cause:** The make's fields and time were entered as if the operator had named them, and what is named is never ignored.
- **Fix:** They are left out when the table ignores them.
- **Test:** `tests/gateway/test_makes.py`
