# An emptied spare with a slow clock named no missed windows

- **Found by:** A model tester.
- **How it showed:** After an outage, it answered `gaps=refuse` with 200 and 3 of 30 windows.
- **Cause:** It judged its peers' record of when the site had run by its own wall clock, and refused that as lying in the future. So it took its own start for the site's.
- **Fix:** It judges by the time that it has taken from them. Until it has one, it goes by a peer's word on when the site began.
- **Cost:** None.
- **Test:** `tests/node/test_without_cells.py::test_an_emptied_spare_whose_clock_is_behind_knows_when_the_site_began`.
- **Script:** `spare-with-a-slow-clock-names-no-missed-windows.py`.
