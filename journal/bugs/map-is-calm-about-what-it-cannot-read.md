# The map said "All clear" over unknown districts, and dropped an outage that it could not read

- **Found by:** Model testers, in Chromium, on 0.4.0.dev2.
- **How it showed:** The headline was "All clear" while 97 of 100 counties were unknown. An open outage vanished when two nodes died.
- **Cause:** A rolling average stays clear through a few unknown windows, and the headline went by it alone. The page ignored `unavailable`.
- **Fix:** The headline counts unknown districts, and gives no all-clear without a window of every cell. An outage stays, greyed, and the
  page says whose outages cannot be read.
- **Cost:** `/v1/alerts` can say `clear` while the headline does not.
- **Test:** `tests/web/test_reassurance.py::test_the_headline_gives_no_all_clear_while_a_district_is_unknown`, and those on outages
- **Script:** None.
