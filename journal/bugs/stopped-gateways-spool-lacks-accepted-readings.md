# No loss: a stopped gateway's spool lacked accepted readings

- **Found by:** An old bug's script, on starved cores at dca63f0.
- **How it showed:** 7,218 of 60,000 accepted readings were not in the spool.
- **Cause:** A stopping gateway files for 45 s, and the rest waits in its log.
- **Attempt:** A gateway [was stopped while it ran 2% of the time](../checks/eased-checks.md). Its spool lacked 40,602 readings, and none after the next start.
- **Test:** `tests/gateway/test_inputs.py::test_a_confirmed_backlog_that_a_stop_has_no_time_to_file_is_filed_after_the_next_start`.
