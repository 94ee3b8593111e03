# An added hub got another link port than its twins

- **Found by:** A model tester.
- **How it showed:** The Helm chart then refused the site.
- **Cause:** Hubs' ports were reserved on every machine.
- **Fix:** They are reserved only on their own.
- **Test:** `tests/site/test_groups.py`: `test_an_added_hub_on_a_host_of_its_own…`.
