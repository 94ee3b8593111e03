# A fleet that sent all at once every 7 or 8 minutes never cleared

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It got `data_lost` between its rounds, and no all-clear.
- **Cause:** A slow row lacked data after 450 s, whatever its cadence. Once the last round had left the average, that
  had little but unknown windows. I did not isolate the cause at 7 minutes.
- **Fix:** A row lacks no data while its sensors are not overdue, and their last readings stand in.
- **Test:**
  `tests/alerts/test_fleets.py::test_a_fleet_that_sends_all_at_once_lacks_no_data_and_clears_by_its_second_clean_round`
- **Script:** `fleet-on-an-8-minute-beat-never-clears.py`
