# A trial's log fed the real site

- **Found by:** A model tester.
- **How it showed:** Hubs that kept their data folders sent a trial's made-up 500 µg/m³ to the new site, as exact.
- **Cause:** Nothing in a hub's folder named its site.
- **Fix:** An empty file `site-ID` marks the folder, and another site's files go to `other-site-ID/`. The log's checksums cover the id too. A folder of 0.4.0.dev3 names no site, so it is taken for that of the first start.
- **Test:** `tests/hub/test_log.py`: `test_another_sites_files_are_set_aside_and_its_log_gives_nothing_even_if_it_is_put_back`.
- **Script:** `trial-sites-log-feeds-the-real-site.py`.
