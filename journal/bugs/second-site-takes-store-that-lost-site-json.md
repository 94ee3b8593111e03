# A second site took a store that had lost `site.json`

- **Found by:** A model tester.
- **How it showed:** It deleted the only copy of the first site's evicted hour.
- **Cause:** A missing `site.json` meant that the store was free.
- **Fix:** `archive/ownership.py` then asks the progress files and the manifests, which name their site too.
- **Cost:** None.
- **Test:** `tests/archive/test_stores.py::test_another_sites_archive_is_left_alone`.
- **Script:** `second-site-takes-store-that-lost-site-json.py`.
