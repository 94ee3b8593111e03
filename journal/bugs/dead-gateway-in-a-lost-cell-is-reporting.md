# The map called a dead gateway in a lost cell reporting

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** "g37 reporting" and "No silent gateways" stood beside "Repair first: g37".
- **Cause:** A gateway that no window listed as silent counted as reporting, even where there was no window.
- **Fix:** It is reporting only by a window of one of its own cells, and otherwise not known. In the past it is silent if an outage says so.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py::test_a_page_that_is_opened_while_a_cell_is_lost_has_the_rest_of_the_map`
- **Script:** None.
