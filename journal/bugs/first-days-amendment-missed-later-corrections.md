# An amendment of the first day did not reach later days' corrected air

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** 34 days after a voided first day, an hour was 9.8 (4.3 to 17.1), where a fresh build gave 9.6 (4.7 to 16.8).
- **Cause:** Every change of the oldest day was taken for retention's.
- **Fix:** A stamp holds that day's first hour with results. A change is passed over only if that hour has risen and the amendments are the same. A retraction of the site's very first hours still looks like retention.
- **Cost:** About five small requests in each round, with references.
- **Test:** `tests/validated/test_past_lists.py`
