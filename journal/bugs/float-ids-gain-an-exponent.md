# Ids that Parquet held as floats gained an exponent

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** `import` named device 12345678901 `1.2345678901e+10`.
- **Cause:** Arrow writes large floats so.
- **Fix:** A column of whole floats is read as integers.
- **Test:** `test_an_id_that_was_saved_as_a_float_keeps_its_digits`
