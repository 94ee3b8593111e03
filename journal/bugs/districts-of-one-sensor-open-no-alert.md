# Districts of one sensor opened no alert, though their neighbours agreed

- **Found by:** A model tester, as a lead from a replay. A test then showed it.
- **How it showed:** In 20 districts of one sensor each, smoke on three neighbours opened no alert. 0.4.0.dev3 opened them.
- **Cause:** The fix for one broken device in a silent district doubted such a sensor if it was far from its neighbours' median.
- **Fix:** It is doubted only if none of those neighbours agrees with it.
- **Test:** `tests/alerts/test_makers.py::test_districts_of_one_sensor_open_alerts_if_their_neighbours_agree`.
