# The map was blank if it was opened while a cell was lost

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** There was no map, legend or banner after 40 s. A past time that could not be confirmed stayed on "Loading…".
- **Cause:** A cell's shapes were read only after its newest window, and the map waits for all shapes.
- **Fix:** A cell that does not answer still gets its shapes, and is named in the banner.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py::test_a_page_that_is_opened_while_a_cell_is_lost_has_the_rest_of_the_map`
- **Script:** None.
