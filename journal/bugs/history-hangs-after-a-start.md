# Reads of history hung, and windows were late, after a start

- **Found by:** `vicinal chaos`.
- **How it showed:** On busy cores, a restarted node and its neighbours gave no history in 8 s, or 503. Publishing once took 47.8 s to resume.
  See [the runs](../checks/healing.md).
- **Cause:**
  - Each of a node's four processes imported the same libraries, which took 4.7 core-seconds in all. Nine nodes filled two cores for 27 s with that.
  - Read workers had a niceness of 14, which weighs a twenty-third of a main process. While two nodes started and caught up, all
    the site's read workers together got 2 to 4% of a core.
  - A second read worker started after any long wait, and its imports took what the first had left. A check against this summed the
    first one's processor time over the whole wait, so it always passed in the end.
  - A peer whose worker was starting was given up, and each cell spent up to a second on corrections before its first window.
- **Fix:** On Linux, the node forks its read process and first worker before it has a thread or a database, and the read process
  forks its own first worker. A start then takes 2.7 core-seconds, and the processes hold 153 MiB in place of 265 (one run each, by PSS).
  Read workers have the read process's priority. A second starts only while the first is getting half a core. `/readyz` waits for the first.
  A replica that is passed over goes on, and its answer counts if no other comes. Corrections wait until the model is loaded.
- **Attempts that failed:** Importing at full priority only moved the wait to the other nodes on those cores. Forking without the change of
  priority still left reads of 8 s. A lasting template process was not built: it could hang, and all that it adds is a quicker restart of one child.
- **What is left:** A node that gets less processor time than its work takes is still late. Three nodes with one-second windows
  need 0.7 of a core through a recut, and read its first window 1.5 s after the close. Beside eight busy programs on that core they got 0.3, and had
  not read it after 32 s. With no niceness at all they got 0.4, and took 14.3 s, but readers could then delay votes. That is at the edge: before
  these fixes, the test of this case passed in three runs of four. So `tests/node/test_starved.py` is an expected failure that may pass.
  A strict one with 64 busy programs ended otherwise in one run of two, whose output was not kept.
- **Cost:** Under a flood of history reads on two cores, the weights leave the publishing workers half of what the main process does not use, where
  they had two thirds. That was not measured. The main process and workers now use the system's allocator for Arrow, as the read process did.
- **Test:**
  `tests/node/test_reads.py::test_a_node_loads_its_code_once_and_is_ready_only_with_a_worker_for_history`, `tests/rpc/test_child.py`,
  `tests/api/test_service.py::test_a_second_worker_starts_only_if_the_first_is_getting_a_core`, `::test_a_worker_has_the_priority_of_other_reads` and
  `tests/api/test_borrowing.py::test_a_replica_that_was_passed_over_still_answers_if_no_other_can`.
