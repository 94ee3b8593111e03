# Retiring a reference station stopped the validated hours, with no sign

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** After a station was retired, no new hour or void reached the open data, and exports exited 0.
- **Cause:** The table of stations was checked against today's list in every round, and the failure was logged once.
- **Fix:** A station that any list has had is accepted, and corrects its own days. `/healthz` gives 503 once a job has failed for a minute, and readers notice [stale files](dead-desk-gave-stale-hours.md).
- **Test:** `tests/validated/test_past_lists.py`
