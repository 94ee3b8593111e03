# An edit changed a report's measured figures for the hours before it

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Retiring a sensor took a district's two earlier hours from 52.5 to 30 µg/m³. Adding two left another district with no
  measured hour.
- **Cause:** Districts, roles, periods and sizes were all taken from the newest list among the hours that were asked for.
- **Fix:** Each run of blocks gives what was heard and what was due by its own list, as sums that add (`results/capture.py`). History, SQL
  and reports also merge an hour's tallies in one function, `of_periods`.
- **Cost:** Compacted tables of hours are built again, after a report has first asked for them. That report is slower. Old and new nodes
  replace each other's copies in the archive until all are upgraded.
- **Test:** `tests/report/test_agreement.py::test_measured_hours_are_those_of_the_readings_by_the_list_of_their_time`
- **Script:** `edit-rewrites-earlier-measured-hours.py`
