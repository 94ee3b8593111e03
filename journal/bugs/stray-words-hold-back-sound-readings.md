# Stray words held back sound messages and files

- **Found by:** A model tester.
- **Regression of:** 1750387c and 99a42f77.
- **How it showed:** Celsius waited beside `Kelvin Way`, a lamp's `4000 K`, a firmware `F` or a `created_at` of last year. `import` refused titles such as `Local authority`, a column of seasons, and R's `T` and `F`.
- **Cause:** Any word that a parser knows was a sign, wherever it stood.
- **Fix:** Kelvin is a sign only beside a number that is too high for °C. A version's letter, a flag among other flags, and an event of over 40 days ago are none. An everyday word names a zone only where times are spoken of.
- **Test:** `tests/gateway/test_hints.py::test_what_cannot_change_a_temperature_holds_nothing_back`.
