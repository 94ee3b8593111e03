# The map drew a district that lacked data as `under`

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** The API listed it as undecided, and its panel had a green dot.
- **Cause:** The page went by the verdict alone.
- **Fix:** A verdict that lacks data, is stale, or rests on made-up readings at a real site is undecided.
- **Test:** `tests/web/test_truthfulness.py::test_a_district_that_lacks_data_is_not_drawn_as_under`.
