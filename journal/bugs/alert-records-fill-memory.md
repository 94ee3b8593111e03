# Past alerts filled the memory of the main and read processes

- **Found by:** `benchmarks/endurance`.
- **How it showed:** After two hours, each process still gained 0.2 to 0.3 MiB a minute. See [the runs](../endurance.md).
- **Cause:** Ended alerts and corrections were cached for 20,000 windows, however many each had. At that site's three a window
  this is 66,000 records, and a large city could have millions. Each edit also left a table of all districts. The rest
  of the growth was of caches that have a size, and were not yet full.
- **Fix:** The cache holds 20,000 records, and 16 such tables. A page now holds the window that it is reading, since a
  full cache could otherwise drop that one while it read ahead, and the page would lack its records.
- **Cost:** A page that walks past more than 20,000 records decodes them each time.
- **Test:** `tests/alerts/test_status.py::test_a_reader_keeps_only_so_many_records_and_its_pages_lack_none`.
- **What is left:** Memory is not flat after two hours. A whole publisher of 36 sensors ran for seven days of five-minute windows, with a day's average, alerts and outages.
  By `tracemalloc` it held 0.71 MB at first, 1.50 after a day, 1.69 after two and 1.80 after seven. The last two days' largest gains were arrays of the estimator that are
  replaced, and its hourly habits, whose number has a limit. So no leak was found to fix: a day's average needs its windows. The main and read processes have still not run until their caches were full.
- **Expected failure:** `tests/alerts/test_growth.py`, whose other case shows the alerts' memory flat on the fourth day.
