# One line under `fields` replaced all of a make's fields

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** With `fields.pm25_co2 = "pm25"`, an Ecowitt station's temperature and humidity got 422.
- **Cause:** Only the top level of the table was merged.
- **Fix:** An entry with a kind replaces the make's fields of that kind alone, and one with no kind amends the make's. Adding to the make's fields of that kind was rejected: sites choose one of two probes by naming it, and would have got both.
- **Test:** `tests/gateway/test_makes.py`
