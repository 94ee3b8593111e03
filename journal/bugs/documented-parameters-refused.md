# Documented parameters and times were refused

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `format=json` on the NowCast, `kind` on suspects, and RFC 3339 with a small `t` or `z` got 400.
- **Cause:** The routes did not list them, and Python reads only a capital `Z`.
- **Fix:** They are taken.
- **Test:** `tests/api/test_manual.py::test_the_common_parameters_and_times_in_small_letters_are_taken`.
- **Script:** `documented-parameters-refused.py`
