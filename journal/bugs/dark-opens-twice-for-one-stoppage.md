# `dark` opened twice for one stoppage

- **Found by:** The whole simulation, seed 8002 at eeb92a5.
- **How it showed:** With windows of 60 s and an outage of 78 s, a district had two `dark` alerts with one opening.
- **Cause:** The other nodes raised one for the stopped cell. The cell then published the window that had closed while it was away, found it
  unheard, and raised its own. On long windows, one unheard window is enough.
- **Fix:** A builder is told its window's age. The first block after a stop of 45 s or more leaves a new `dark` pending, and the next opens it if the district is still unheard.
  A district that was dark before its cell stopped still has two alerts, with different openings, since those are two faults.
- **Cost:** A district that really falls dark during such a stop is told so one window later.
- **Tests:** `tests/alerts/test_stoppages.py::test_a_returning_cell_opens_no_second_dark_alert_at_the_time_of_its_stoppage`, which now gives the builder that age, and
  `tests/alerts/test_worker.py::test_a_worker_opens_dark_only_if_its_cell_was_running_at_the_close`.
