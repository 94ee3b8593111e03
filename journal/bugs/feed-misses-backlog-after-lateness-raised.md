# An open feed missed late windows after `lateness_days` was raised

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It sent none of five windows that the API served.
- **Cause:** A watcher's reach was fixed when it opened.
- **Fix:** A longer reach ends the stream, and the reader resumes from its cursor on a new watcher. The reach never
  shrinks.
- **Test:** `tests/api/test_changes.py::test_a_stream_ends_when_late_data_may_reach_further_back_than_it_watches`.
- **Script:** `feed-misses-backlog-after-lateness-raised.py`
