# A second change postponed the first

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A sensor was added, and a second `apply` came before that had begun. Its readings were dropped
  until the second was due.
- **Cause:** A gateway held two lists, and the nodes sent only the newest.
- **Fix:** The gateway's schedule has a term for each configuration, also those that have not begun.
- **Test:** `tests/gateway/test_terms.py::test_a_second_change_does_not_postpone_the_first`.
- **Scripts:** `second-change-drops-added-sensor.py`, `later-change-keeps-added-sensor-from-its-gateway.py`
