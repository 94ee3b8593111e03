# A stop with a long backlog could outlast the service manager's patience

- **Found by:** A model tester, by reading the code of 0.2.0.
- **How it showed:** SIGTERM filed the whole queue first, which can take minutes. A kill meanwhile lost the rest, and
  the open window.
- **Cause:** The queue was only in memory.
- **Fix:** The queue is logged and the open windows are spooled first. Filing goes on for 45 s at most.
- **Test:** `tests/gateway/test_intake.py::test_a_stop_that_runs_out_of_time_leaves_the_rest_to_the_next_start`.
